package dev.lockstep.simulation;

import dev.lockstep.transport.simulation.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Runs a range of seeds, each on one thread of the common pool. */
public final class SeedRunner {
    private SeedRunner() {}

    /** Returns the failures, in seed order. */
    public static List<AssertionError> runSeeds(
            long firstSeed, long seedCount, Function<Simulation, Workload> workloadFactory) {
        return LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> findFailure(seed, workloadFactory))
                .flatMap(Optional::stream)
                .toList();
    }

    public static Optional<AssertionError> findFailure(long seed, Function<Simulation, Workload> workloadFactory) {
        try {
            Scenario.runSeed(seed, workloadFactory);
            return Optional.empty();
        } catch (AssertionError failure) {
            return Optional.of(failure);
        }
    }
}
