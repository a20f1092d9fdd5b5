package dev.lockstep.storage.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Futures;
import dev.lockstep.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ArchiveStoreTest {
    private static final byte[] CONTENT = "a balance that must not be readable".getBytes(UTF_8);

    @TempDir
    private static Path serverDirectory;

    private static S3Server server;

    @TempDir
    private Path directory;

    @AfterAll
    static void stopServer() {
        if (server != null) {
            server.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesListsAndDeletesObjects(boolean usesS3) throws Exception {
        ArchiveStore store = openStore(usesS3);
        assertThat(store.listFileNames("log", "", "9")).isEmpty();
        assertThat(store.readObject("log/1")).isEmpty();
        byte[] largeContent = new byte[3_000_001];
        new Random(1).nextBytes(largeContent);

        for (String name : List.of("log/3", "log/1", "log/2", "logs/4")) {
            assertThat(store.createObject(name, CONTENT)).isTrue();
        }
        store.replaceObject("log/2", largeContent);
        store.deleteObject("log/3");
        store.deleteObject("log/3");

        assertThat(store.readObject("log/1")).contains(CONTENT);
        assertThat(store.readObject("log/2")).contains(largeContent);
        assertThat(store.listFileNames("log", "", "9")).containsExactly("1", "2");
        assertThat(store.listFileNames("log", "1", "9")).containsExactly("2");
        assertThat(store.listFileNames("log", "", "2")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsExactlyOneOfConcurrentCreations(boolean usesS3) throws Exception {
        ArchiveStore store = openStore(usesS3);
        try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
            for (int round = 0; round < 10; round++) {
                String name = "log/" + round;
                List<Future<Boolean>> results = IntStream.range(0, 8)
                        .mapToObj(writer -> executor.submit(() -> store.createObject(name, new byte[] {(byte) writer})))
                        .toList();
                List<Boolean> outcomes =
                        results.stream().map(Futures::getUnchecked).toList();

                assertThat(outcomes).containsOnlyOnce(true);
                assertThat(store.readObject(name)).contains(new byte[] {(byte) outcomes.indexOf(true)});
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "&encryption=AES256", "&encryption=aws:kms&kms_key_id=" + S3Server.KMS_KEY_ID})
    void requestsServerSideEncryption(String parameters) throws Exception {
        ArchiveStore store =
                ArchiveLocation.parseLocation(formatS3Location() + parameters).openStore();
        store.createObject("log/1", CONTENT);

        assertThat(store.readObject("log/1")).contains(CONTENT);
        Path storedFile = server.getDataDirectory().resolve("archives/" + directory.getFileName() + "/log/1/xl.meta");
        assertThat(Bytes.indexOf(Files.readAllBytes(storedFile), CONTENT) >= 0).isEqualTo(parameters.isEmpty());
    }

    @Test
    void distinguishesMissingBucketFromMissingObject() throws Exception {
        ArchiveStore store = ArchiveLocation.parseLocation(formatS3Location().replace("archives", "absent"))
                .openStore();

        assertThatThrownBy(() -> store.readObject("log/1"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("bucket");
    }

    @ParameterizedTest
    @CsvSource({
        "gs://bucket/prefix, must be a directory or s3://",
        "s3:/bucket/prefix, must be a directory or s3://",
        "s3://key:hunter2@bucket/prefix, AWS_SECRET_ACCESS_KEY",
        "s3://bucket/a b?secret=hunter2, malformed at index=13",
        "s3://bucket?secret=hunter2, parameter=secret",
        "s3://bucket?encryption=rot13, encryption=rot13",
        "s3://bucket?kms_key_id=1, requires encryption=aws:kms",
        "s3://bucket?endpoint=localhost:9000, endpoint must be"
    })
    void refusesMalformedLocation(String text, String expectedMessage) {
        assertThatThrownBy(() -> ArchiveLocation.parseLocation(text))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("hunter2");
    }

    private ArchiveStore openStore(boolean usesS3) throws Exception {
        return ArchiveLocation.parseLocation(usesS3 ? formatS3Location() : directory + "/new/archive")
                .openStore();
    }

    private String formatS3Location() throws Exception {
        if (server == null) {
            System.setProperty("aws.accessKeyId", S3Server.ACCESS_KEY_ID);
            System.setProperty("aws.secretAccessKey", S3Server.SECRET_ACCESS_KEY);
            System.setProperty("aws.disableEc2Metadata", "true");
            server = new S3Server(serverDirectory);
        }
        return server.formatLocation(directory.getFileName().toString());
    }
}
