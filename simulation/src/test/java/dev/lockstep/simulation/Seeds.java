package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.fail;

import dev.lockstep.transport.simulation.Simulation;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Runs a test's fixed seeds, or the range that the properties {@code lockstep.firstSeed} and {@code lockstep.seedCount} give. */
final class Seeds {
    private Seeds() {}

    static void assertSeedsPass(long defaultSeedCount, Function<Simulation, Workload> workloadFactory) {
        assertSeedsPass(
                Long.getLong("lockstep.firstSeed", 0),
                Long.getLong("lockstep.seedCount", defaultSeedCount),
                workloadFactory);
    }

    static void assertSeedsPass(long firstSeed, long seedCount, Function<Simulation, Workload> workloadFactory) {
        List<AssertionError> failures = SeedRunner.runSeeds(firstSeed, seedCount, workloadFactory);
        if (!failures.isEmpty()) {
            String summary = failures.stream()
                    .map(failure -> failure.getMessage().lines().findFirst().orElseThrow())
                    .collect(Collectors.joining("\n"));
            fail("%d of %d seeds failed:\n%s".formatted(failures.size(), seedCount, summary), failures.getFirst());
        }
    }
}
