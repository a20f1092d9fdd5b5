package dev.lockstep.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.kafka.format.JsonDecoder;
import dev.lockstep.connectors.kafka.format.RecordFuzzer;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class DebeziumEventTest {
    private final JsonDecoder decoder = new JsonDecoder(true);

    @Test
    void parsesOrRefusesMutatedCommits() {
        byte[] record = """
                {"status":"END","id":"7:900","event_count":2,"ts_ms":5,"data_collections":[{"data_collection":"public.é $x","event_count":2}]}""".getBytes(UTF_8);

        assertThat(DebeziumEvent.parseBoundary(decoder.decodeBytes(record), "bank.", 0))
                .isEqualTo(new DebeziumEvent.Commit(7, 900, 5, Map.of("bank.public.___x", 2L), 0));
        RecordFuzzer.mutateRecord(record, bytes -> DebeziumEvent.parseBoundary(decoder.decodeBytes(bytes), "bank.", 0));
    }

    @Test
    void parsesOrRefusesMutatedChanges() {
        byte[] record = """
                {"op":"c","after":{"id":1},"transaction":{"id":"7:800","data_collection_order":1},
                 "source":{"connector":"postgresql","schema":"s","table":"t","lsn":800,"sequence":"[\\"700\\",\\"800\\"]"}}""".getBytes(UTF_8);

        assertThatThrownBy(() -> DebeziumEvent.parseChange(
                        decoder.decodeBytes(record),
                        new SourceRecord(0, null, null, false, false),
                        "bank.",
                        "bank.s.routed"))
                .hasMessageContaining("default topic names");
        RecordFuzzer.mutateRecord(
                record,
                bytes -> DebeziumEvent.parseChange(
                        decoder.decodeBytes(bytes),
                        new SourceRecord(0, null, null, false, false),
                        "bank.",
                        "bank.s.t"));
    }
}
