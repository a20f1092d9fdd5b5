package dev.lockstep.cli;

import dev.lockstep.testing.ReservedPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** A schema registry on a loopback port, which keeps its schemas in memory. */
final class ApicurioRegistry implements AutoCloseable {
    private static final String VERSION = "2.3.1.Final";

    private final int port = ReservedPorts.reservePort();
    private final JavaServer server;

    ApicurioRegistry(Path directory) throws IOException, InterruptedException {
        String name = "apicurio-registry-app-" + VERSION;
        Path archive = Path.of(
                System.getProperty("localRepository"),
                "io/apicurio/apicurio-registry-app",
                VERSION,
                name + "-all.tar.gz");
        LockstepCommand.runProgram(List.of("tar", "-xzf", archive.toString(), "-C", directory.toString()));
        server = new JavaServer(
                directory.resolve("registry.log"),
                "-XX:TieredStopAtLevel=1",
                "-Dquarkus.http.host=127.0.0.1",
                "-Dquarkus.http.port=" + port,
                "-jar",
                directory.resolve(name + "-runner.jar").toString());
    }

    String getConfluentUrl() {
        return "http://127.0.0.1:%d/apis/ccompat/v6".formatted(port);
    }

    void waitForStart() throws InterruptedException {
        Database.waitUntil(() ->
                URI.create(getConfluentUrl() + "/subjects").toURL().openStream().close());
    }

    /** Returns the settings with which Kafka Connect writes keys and values as Avro, in Confluent's wire format. */
    String getConverterSettings() {
        String settings = """
                value.converter=io.apicurio.registry.utils.converter.AvroConverter
                value.converter.apicurio.registry.url=http://127.0.0.1:%d/apis/registry/v2
                value.converter.apicurio.registry.auto-register=true
                value.converter.apicurio.registry.as-confluent=true
                value.converter.apicurio.registry.use-id=contentId
                value.converter.apicurio.registry.headers.enabled=false
                """.formatted(port);
        return settings + settings.replace("value.", "key.");
    }

    @Override
    public void close() {
        server.close();
    }
}
