package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.WorkBudget;
import dev.lockstep.query.budget.QueryResources;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Time slices that end on a stack above half a G1 region, which needs a JVM with small regions. */
@Timeout(120)
class DeepStackTest {
    private static final int FRAME_COUNT = 20_000;

    /** A small {@code coreCount} makes the statement sleep, and a large one makes it yield. */
    @ParameterizedTest
    @CsvSource({"0.5, 3, completed", "1000, 3, completed", "1000, 1000, StackOverflowError"})
    void keepsItsCarrierForABoundedNumberOfSlices(String coreCount, String sliceCount, String expected)
            throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-Xss16m",
                        "-Xint",
                        "-XX:+UseG1GC",
                        "-XX:G1HeapRegionSize=1m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DeepStackTest.class.getName(),
                        coreCount,
                        sliceCount)
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains(expected);
        } finally {
            process.destroyForcibly().waitFor(1, TimeUnit.MINUTES);
        }
    }

    public static void main(String[] arguments) {
        AtomicInteger remainingSlices = new AtomicInteger(Integer.parseInt(arguments[1]));
        QueryResources resources = QueryResources.create(1 << 20, 1 << 20, Double.parseDouble(arguments[0]));
        Waiter waiter = new Waiter(resources, "reader", remainingSlices::decrementAndGet);
        System.out.println(CompletableFuture.supplyAsync(
                        () -> waiter.runStatement(() -> computeAtDepth(FRAME_COUNT, remainingSlices)),
                        Thread::startVirtualThread)
                .exceptionally(Throwable::toString)
                .join());
    }

    private static String computeAtDepth(int depth, AtomicInteger remainingSlices) {
        if (depth > 0) {
            return computeAtDepth(depth - 1, remainingSlices);
        }
        while (remainingSlices.get() > 0) {
            WorkBudget.chargeCurrent(1000);
        }
        return "completed";
    }
}
