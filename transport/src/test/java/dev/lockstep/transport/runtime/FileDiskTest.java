package dev.lockstep.transport.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.transport.Disk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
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
    void appliesOperationsOnOneFileInCallOrder() {
        byte[] content = runOperation(disk -> {
            disk.write("file", 0, new byte[] {9, 9, 9, 9, 9, 9});
            disk.replace("file", new byte[] {1, 2});
            disk.write("file", 2, new byte[] {3, 4, 5});
            disk.truncate("file", 4);
            disk.sync("file");
            return disk.read("file", 1, 100);
        });

        assertThat(content).containsExactly(2, 3, 4);
    }

    @Test
    void keepsMoreFilesThanItKeepsOpenAcrossRestart() throws IOException {
        byte[] large = new byte[3_000_001];
        new Random(1).nextBytes(large);
        runOperation(disk -> disk.write("large", 0, large));
        for (int index = 0; index < 200; index++) {
            String name = "small-" + index;
            runOperation(disk -> disk.write(name, 0, new byte[1]));
        }
        runOperation(disk -> disk.delete("small-10"));
        closeEnvironment();
        startEnvironment();

        assertThat(this.<byte[]>runOperation(disk -> disk.read("large", 0, Integer.MAX_VALUE)))
                .isEqualTo(large);
        assertThat(this.<List<Disk.FileStatus>>runOperation(disk -> disk.listFiles("small-10")))
                .hasSize(10)
                .startsWith(new Disk.FileStatus("small-100", 1));
    }

    @Test
    void reportsAbsentFile() {
        assertThatThrownBy(() -> runOperation(disk -> disk.read("absent", 0, 1)))
                .hasCauseInstanceOf(NoSuchFileException.class);
    }

    @Test
    void refusesSecondNodeOnTheSameDirectory() {
        assertThatThrownBy(this::startEnvironment).hasMessageContaining("is in use by another node");
    }

    private <T> T runOperation(Function<Disk, CompletableFuture<T>> operation) {
        return environment
                .callOnEventLoop(() -> operation.apply(environment.getDisk()))
                .join()
                .join();
    }
}
