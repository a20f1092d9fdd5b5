package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;

import dev.lockstep.testing.DelayingProxy;
import dev.lockstep.testing.ReservedPorts;
import dev.lockstep.transport.tls.ClusterCertificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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

/** One Kafka broker and controller in a process of its own, on reserved loopback ports. One requires SASL, one a client certificate, and one is behind a proxy. */
final class KafkaBroker {
    static final String PASSWORD = "broker \"password\"";

    private final Path directory;
    private final Path configurationFile;
    private final int port;
    private final int saslPort = ReservedPorts.reservePort();
    private final int tlsPort = ReservedPorts.reservePort();
    private final int proxiedPort = ReservedPorts.reservePort();
    private final int proxyPort = ReservedPorts.reservePort();
    private final Path certificateDirectory =
            Files.createTempDirectory(Path.of("target").toAbsolutePath(), "kafka-tls");
    private final JavaServer server;

    KafkaBroker(Path directory) throws Exception {
        this(directory, ReservedPorts.reservePort(), ReservedPorts.reservePort());
    }

    /** Starts a broker on {@code directory}, which it formats unless that holds a broker's data. */
    KafkaBroker(Path directory, int port, int controllerPort) throws Exception {
        this.port = port;
        this.directory = directory;
        ClusterCertificates.create(certificateDirectory, List.of());
        Files.writeString(
                certificateDirectory.resolve("keystore.pem"),
                Files.readString(certificateDirectory.resolve(ClusterCertificates.KEY_FILE))
                        + Files.readString(certificateDirectory.resolve(ClusterCertificates.CERTIFICATE_FILE)));
        configurationFile = Files.writeString(directory.resolve("server.properties"), """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@127.0.0.1:%2$d
                listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d,SASL_PLAINTEXT://127.0.0.1:%3$d,SSL://127.0.0.1:%6$d,PROXIED://127.0.0.1:%7$d
                advertised.listeners=PLAINTEXT://127.0.0.1:%1$d,SASL_PLAINTEXT://127.0.0.1:%3$d,SSL://127.0.0.1:%6$d,PROXIED://127.0.0.1:%8$d
                ssl.client.auth=required
                ssl.keystore.type=PEM
                ssl.keystore.location=%9$s/keystore.pem
                ssl.truststore.type=PEM
                ssl.truststore.location=%9$s/%10$s
                controller.listener.names=CONTROLLER
                listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,SSL:SSL,PROXIED:PLAINTEXT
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
                        port,
                        controllerPort,
                        saslPort,
                        directory,
                        PASSWORD,
                        tlsPort,
                        proxiedPort,
                        proxyPort,
                        certificateDirectory,
                        ClusterCertificates.AUTHORITY_FILE));
        if (!Files.exists(directory.resolve("meta.properties"))) {
            LockstepCommand.runProgram(JavaServer.createCommand(
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id=" + Uuid.randomUuid(),
                    "--config=" + configurationFile));
        }
        server = new JavaServer(directory.resolve("broker.log"), "kafka.Kafka", configurationFile.toString());
    }

    String getAddress() {
        return "127.0.0.1:" + port;
    }

    String getSaslAddress() {
        return "127.0.0.1:" + saslPort;
    }

    /** Returns a connector's options for the port that requires a client certificate, without one. */
    String getTlsOptions() {
        return "bootstrap_servers = '127.0.0.1:%d', sslrootcert = '%s'"
                .formatted(tlsPort, certificateDirectory.resolve(ClusterCertificates.AUTHORITY_FILE));
    }

    String getClientCertificateOptions() {
        return "sslcert = '%s', sslkey = '%s'"
                .formatted(
                        certificateDirectory.resolve(ClusterCertificates.CERTIFICATE_FILE),
                        certificateDirectory.resolve(ClusterCertificates.KEY_FILE));
    }

    /** Starts a proxy whose address the broker advertises to the proxy's clients. */
    DelayingProxy startProxy(Duration roundTripTime) throws IOException {
        return new DelayingProxy(proxyPort, proxiedPort, roundTripTime);
    }

    void startProcess() throws IOException {
        server.startProcess();
    }

    void killProcess() {
        server.killProcess();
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
}
