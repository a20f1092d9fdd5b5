package dev.lockstep.transport.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadStackTest {
    /** A frame takes 16 to about 110 bytes, depending on the JIT compiler, so these need over 1 MB and under 16 MB. */
    private static final int FRAME_COUNT = 120_000;

    @Test
    void nodeThreadsHaveStacksForTheDeepestExpressions(@TempDir Path directory) throws IOException {
        try (NodeEnvironment environment = NodeEnvironment.start(
                NodeOptions.forLoopback(0, directory, "secret"), new SimpleMeterRegistry(), _ -> {})) {
            for (Executor executor :
                    List.<Executor>of(environment.getScheduler(), environment.createComputeExecutor("test"))) {
                assertThat(CompletableFuture.supplyAsync(() -> countFrames(FRAME_COUNT), executor)
                                .join())
                        .isEqualTo(FRAME_COUNT);
            }
        }
    }

    private static int countFrames(int remainingCount) {
        return remainingCount == 0 ? 0 : 1 + countFrames(remainingCount - 1);
    }
}
