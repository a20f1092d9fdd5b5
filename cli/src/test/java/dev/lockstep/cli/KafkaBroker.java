package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;

import dev.lockstep.testing.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** One Kafka broker and controller in a process of its own, on reserved loopback ports. One of them requires SASL. */
final class KafkaBroker {
    static final String PASSWORD = "broker \"password\"";

    private final Path directory;
    private final Path configurationFile;
    private final int port;
    private final int saslPort = ReservedPorts.reservePort();
    private Process process;

    KafkaBroker(Path directory) throws Exception {
        this(directory, ReservedPorts.reservePort(), ReservedPorts.reservePort());
    }

    /** Starts a broker on {@code directory}, which it formats unless that holds a broker's data. */
    KafkaBroker(Path directory, int port, int controllerPort) throws Exception {
        this.port = port;
        this.directory = directory;
        configurationFile = Files.writeString(directory.resolve("server.properties"), """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@127.0.0.1:%2$d
                listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d,SASL_PLAINTEXT://127.0.0.1:%3$d
                controller.listener.names=CONTROLLER
                listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT
                sasl.enabled.mechanisms=PLAIN
                listener.name.sasl_plaintext.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_reader='%5$s';
                log.dirs=%4$s
                log.cleaner.backoff.ms=200
                broker.session.timeout.ms=3000
                broker.heartbeat.interval.ms=500
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                """.formatted(
                        port, controllerPort, saslPort, directory, PASSWORD));
        if (!Files.exists(directory.resolve("meta.properties"))) {
            LockstepCommand.runProgram(createCommand(
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id=" + Uuid.randomUuid(),
                    "--config=" + configurationFile));
        }
        startProcess();
    }

    String getAddress() {
        return "127.0.0.1:" + port;
    }

    String getSaslAddress() {
        return "127.0.0.1:" + saslPort;
    }

    void startProcess() throws IOException {
        process = new ProcessBuilder(createCommand("kafka.Kafka", configurationFile.toString()))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("broker.log").toFile())
                .start();
    }

    void killProcess() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }

    Path getDirectory() {
        return directory;
    }

    Admin createAdmin() {
        return Admin.create(Map.of("bootstrap.servers", getAddress()));
    }

    void createTopic(String name, int partitionCount) throws Exception {
        try (Admin admin = createAdmin()) {
            waitUntil(() -> admin.describeCluster().nodes().get().iterator().next());
            admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1)))
                    .all()
                    .get();
        }
    }

    Producer<String, String> createProducer(Map<String, Object> settings) {
        Map<String, Object> allSettings = new HashMap<>(settings);
        allSettings.put("bootstrap.servers", getAddress());
        return new KafkaProducer<>(allSettings, new StringSerializer(), new StringSerializer());
    }

    /** Returns a consumer of committed records, from the first. */
    Consumer<String, String> createConsumer() {
        return new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        getAddress(),
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
    }

    private static List<String> createCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of(arguments));
        return command;
    }
}
