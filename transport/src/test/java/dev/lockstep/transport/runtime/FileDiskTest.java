package dev.lockstep.transport.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Lane;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @TempDir
    Path directory;

    private NodeEnvironment environment;

    @BeforeEach
    void startEnvironment() throws IOException {
        environment = NodeEnvironment.start(
                NodeOptions.forLoopback(0, directory, "secret"), new SimpleMeterRegistry(), _ -> {});
    }

    @AfterEach
    void closeEnvironment() throws IOException {
        environment.close();
    }

    @Test
    void appliesModificationsOfOneFileInCallOrder() {
        runOperation(disk -> {
            appendBytes(disk, "file", 0, new byte[] {9, 9, 9, 9, 9, 9});
            disk.replace("file", List.of(ByteBuffer.wrap(new byte[] {1, 2})), Lane.LIVE);
            appendBytes(disk, "file", 2, new byte[] {3, 4, 5});
            return disk.sync("file", Lane.LIVE);
        });

        assertThat(readBytes("file", 1, 4)).containsExactly(2, 3, 4, 5);
    }

    @Test
    void readsUnalignedAppendsAcrossRestarts() throws IOException {
        Random random = new Random(1);
        byte[] content = new byte[3_000_001];
        random.nextBytes(content);
        int[] boundaries = {0, 1, 4_095, 4_096, 4_096, 8_192, 270_336, 270_337, 1_000_000, content.length};
        for (int index = 1; index < boundaries.length; index++) {
            int offset = boundaries[index - 1];
            byte[] data = Arrays.copyOfRange(content, offset, boundaries[index]);
            runOperation(disk -> appendBytes(disk, "large", offset, data));
            if (index % 2 == 0) {
                closeEnvironment();
                startEnvironment();
            }
        }

        byte[] stored = readBytes("large", 0, Integer.MAX_VALUE);
        assertThat(stored).isEqualTo(Arrays.copyOf(content, Math.max(content.length, stored.length)));
        for (int offset : boundaries) {
            int length = random.nextInt(content.length - offset + 1);
            assertThat(readBytes("large", offset, length))
                    .isEqualTo(Arrays.copyOfRange(content, offset, offset + length));
        }
    }

    @Test
    void keepsMoreFilesThanItKeepsOpenAcrossRestart() throws IOException {
        int fileCount = 200;
        for (int offset = 0; offset < 2; offset++) {
            for (int index = 0; index < fileCount; index++) {
                String name = "small-" + index;
                byte[] data = {(byte) (index + offset)};
                long position = offset;
                runOperation(disk -> appendBytes(disk, name, position, data));
            }
        }
        closeEnvironment();
        startEnvironment();

        for (int index = 0; index < fileCount; index++) {
            assertThat(readBytes("small-" + index, 0, 2)).containsExactly(index, index + 1);
        }
    }

    @Test
    void listsReplacedFilesWithTheirExactSizeAndOmitsDeletedOnes() {
        runOperation(disk -> disk.replace("file-1", List.of(ByteBuffer.allocate(9_000_000)), Lane.BULK));
        runOperation(disk -> disk.replace("file-2", List.of(ByteBuffer.allocate(9_000_000)), Lane.BULK));
        runOperation(disk -> disk.replace("file-2", List.of(ByteBuffer.allocate(5)), Lane.BULK));
        runOperation(disk -> disk.replace("file-3", List.of(), Lane.BULK));
        runOperation(disk -> disk.delete("file-1"));
        runOperation(disk -> disk.delete("file-4"));

        assertThat(this.<List<Disk.FileStatus>>runOperation(disk -> disk.listFiles("file-")))
                .containsExactly(new Disk.FileStatus("file-2", 5), new Disk.FileStatus("file-3", 0));
    }

    @Test
    void keepsTheContentOfOtherHardLinksToDeletedAndReplacedFiles(@TempDir Path backupDirectory) throws IOException {
        int sizeBytes = 9_000_000;
        for (String name : List.of("deleted", "replaced")) {
            runOperation(disk -> disk.replace(name, List.of(ByteBuffer.allocate(sizeBytes)), Lane.BULK));
            Files.createLink(backupDirectory.resolve(name), directory.resolve(name));
        }

        runOperation(disk -> disk.delete("deleted"));
        runOperation(disk -> disk.replace("replaced", List.of(), Lane.BULK));
        closeEnvironment();
        startEnvironment();

        assertThat(backupDirectory.resolve("deleted")).hasSize(sizeBytes);
        assertThat(backupDirectory.resolve("replaced")).hasSize(sizeBytes);
    }

    @Test
    void reportsAbsentFile() {
        assertThatThrownBy(() -> readBytes("absent", 0, 1)).hasCauseInstanceOf(NoSuchFileException.class);
    }

    @Test
    void refusesSecondNodeOnTheSameDirectory() {
        assertThatThrownBy(this::startEnvironment).hasMessageContaining("is in use by another node");
    }

    private static CompletableFuture<Void> appendBytes(Disk disk, String name, long offset, byte[] data) {
        int half = data.length / 2;
        return disk.append(
                name,
                offset,
                List.of(ByteBuffer.wrap(data, 0, half), ByteBuffer.wrap(data, half, data.length - half)),
                Lane.LIVE);
    }

    private byte[] readBytes(String name, long offset, int length) {
        return runOperation(disk -> disk.read(name, offset, length, Lane.BULK));
    }

    private <T> T runOperation(Function<Disk, CompletableFuture<T>> operation) {
        return environment
                .callOnEventLoop(() -> operation.apply(environment.getDisk()))
                .join()
                .join();
    }
}
