package dev.lockstep.cli;

import dev.lockstep.testing.PostgresServer;
import dev.lockstep.testing.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Starts Kafka Connect with Debezium's connector for PostgreSQL. */
final class DebeziumWorker {
    private DebeziumWorker() {}

    /** Runs a connector of the database {@code postgres} for each topic prefix, with its further settings. */
    static JavaServer startWorker(
            Path directory, KafkaBroker broker, PostgresServer postgres, Map<String, String> settingsByPrefix)
            throws IOException {
        List<String> arguments =
                new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "org.apache.kafka.connect.cli.ConnectStandalone"));
        arguments.add(Files.writeString(directory.resolve("worker.properties"), """
                bootstrap.servers=%s
                listeners=http://127.0.0.1:%d
                offset.storage.file.filename=%s/offsets
                offset.flush.interval.ms=2000
                plugin.discovery=service_load
                producer.compression.type=lz4
                producer.batch.size=262144
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter.replace.null.with.default=false
                """.formatted(
                                broker.getAddress(), ReservedPorts.reservePort(), directory))
                .toString());
        for (String prefix : settingsByPrefix.keySet()) {
            arguments.add(Files.writeString(directory.resolve(prefix + ".properties"), """
                    name=%1$s
                    topic.prefix=%1$s
                    slot.name=%1$s
                    connector.class=io.debezium.connector.postgresql.PostgresConnector
                    plugin.name=pgoutput
                    publication.autocreate.mode=disabled
                    database.hostname=127.0.0.1
                    database.port=%2$d
                    database.user=postgres
                    database.dbname=postgres
                    provide.transaction.metadata=true
                    skipped.operations=none
                    interval.handling.mode=string
                    %3$s
                    """.formatted(
                                    prefix, postgres.getPort(), settingsByPrefix.get(prefix)))
                    .toString());
        }
        return new JavaServer(directory.resolve("connect.log"), arguments.toArray(String[]::new));
    }
}
