package dev.lockstep.transport.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreeSpaceTest {
    /** Runs no timer, so the free space is measured only once. */
    private static final class UntimedScheduler implements Scheduler {
        @Override
        public void execute(Runnable task) {
            ForkJoinPool.commonPool().execute(task);
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
            return () -> {};
        }

        @Override
        public Cancellable scheduleRepeating(Duration interval, Runnable task) {
            return () -> {};
        }
    }

    @Test
    void subtractsTheAppendsSinceTheLastMeasurement(@TempDir Path directory) throws IOException {
        try (FileDisk disk = new FileDisk(directory, new UntimedScheduler())) {
            long freeBytes = disk.getFreeBytes();

            CompletableFuture.allOf(
                            disk.append("file", 0, List.of(ByteBuffer.allocate(1000)), Lane.BULK),
                            disk.sync("file", Lane.BULK))
                    .join();

            assertThat(disk.getFreeBytes()).isEqualTo(freeBytes - 1000);
        }
    }
}
