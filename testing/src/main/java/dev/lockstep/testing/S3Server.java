package dev.lockstep.testing;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;

/** A temporary MinIO server on loopback, with one bucket. */
public final class S3Server implements AutoCloseable {
    public static final String ACCESS_KEY_ID = "lockstep-test";
    public static final String SECRET_ACCESS_KEY = "lockstep-test-secret";
    public static final String KMS_KEY_ID = "test-key";

    /** The environment in which the AWS SDK has this server's credentials, and asks no instance metadata service. */
    public static final Map<String, String> CLIENT_ENVIRONMENT = Map.of(
            "AWS_ACCESS_KEY_ID", ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY,
            "AWS_EC2_METADATA_DISABLED", "true");

    private static final String BUCKET = "archives";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final Path directory;
    private final String address;
    private final Process process;

    /** Starts the server in the empty {@code directory}. Skips the test unless {@code MINIO_BIN} names the directory of its binary. */
    public S3Server(Path directory) throws IOException, InterruptedException {
        String binaryDirectory = System.getenv("MINIO_BIN");
        Assumptions.assumeTrue(binaryDirectory != null, "MINIO_BIN is not set");
        this.directory = directory;
        this.address = "127.0.0.1:" + ReservedPorts.reservePort();
        Files.createDirectories(getDataDirectory().resolve(BUCKET));
        ProcessBuilder builder = new ProcessBuilder(
                        binaryDirectory + "/minio",
                        "server",
                        "--quiet",
                        "--address=" + address,
                        "--certs-dir=" + directory.resolve("certificates"),
                        getDataDirectory().toString())
                .redirectErrorStream(true)
                .redirectOutput(getLogFile().toFile());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        ACCESS_KEY_ID,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_ACCESS_KEY,
                        "MINIO_KMS_SECRET_KEY",
                        KMS_KEY_ID + ":" + Base64.getEncoder().encodeToString(new byte[32]),
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_CALLHOME_ENABLE",
                        "off"));
        this.process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        waitUntilReady();
    }

    /** Returns the archive location of {@code prefix}, with this server's endpoint and a region. */
    public String formatLocation(String prefix) {
        return "s3://%s/%s?endpoint=http://%s&region=us-east-1".formatted(BUCKET, prefix, address);
    }

    public Path getDataDirectory() {
        return directory.resolve("data");
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private Path getLogFile() {
        return directory.resolve("server.log");
    }

    private void waitUntilReady() throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + "/minio/health/cluster"))
                .timeout(START_TIMEOUT)
                .build();
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        try (HttpClient client = HttpClient.newHttpClient()) {
            while (!client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                    .handle((response, failure) -> failure == null && response.statusCode() == 200)
                    .join()) {
                if (!process.isAlive() || Instant.now().isAfter(deadline)) {
                    close();
                    throw new IOException("the S3 server has not started: " + Files.readString(getLogFile()));
                }
                Thread.sleep(100);
            }
        }
    }
}
