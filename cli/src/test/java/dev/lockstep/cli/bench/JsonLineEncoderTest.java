package dev.lockstep.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.json.JsonTransactionReader;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonLineEncoderTest {
    private static final String LINES = """
            {"changes":[{"op":"insert","table":"notes","row":{"id":1,"text":"a \\"b\\"","count":null}},{"op":"delete","table":"notes","key":{"id":2}}]}
            {"changes":[{"op":"update","table":"notes","key":{"id":1},"set":{"text":"c"},"add":{"count":-3}}]}
            """;

    @Test
    void writesTheLinesThatASegmentWasParsedFrom() throws IOException {
        TableDefinition table = new TableDefinition(
                1,
                "notes",
                List.of(
                        new Column("id", DataType.BIGINT, false),
                        new Column("text", DataType.TEXT, true),
                        new Column("count", DataType.BIGINT, true)),
                List.of(0));
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        JsonTransactionReader reader =
                new JsonTransactionReader(builder, _ -> new TargetTable(table, List.of()), () -> {});
        for (String line : LINES.lines().toList()) {
            reader.readTransaction(new ByteArrayInputStream(line.getBytes(UTF_8)));
            builder.commitTransaction();
        }
        ByteWriter writer = new ByteWriter();

        new JsonLineEncoder(_ -> table).writeLines(List.of(builder.buildSegment()), writer);

        assertThat(new String(writer.toByteArray(), UTF_8)).isEqualTo(LINES);
    }
}
