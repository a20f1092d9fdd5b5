package dev.lockstep.benchmarks.isolation;

import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Expensive statements that several sessions run for a time.
 *
 * @param tables the tables that must be loaded before
 * @param setup statements that run before the measurement
 * @param statements returns the statement with a serial number; sessions take the numbers in turn
 * @param durationFactor multiplies the benchmark's time for each scenario
 * @param cleanup statements that run at the end of the measurement
 */
public record Scenario(
        String name,
        List<TestTable> tables,
        List<String> setup,
        int sessionCount,
        IntFunction<String> statements,
        Duration statementTimeout,
        int durationFactor,
        List<String> cleanup) {
    static Scenario of(String name, int sessionCount, String statement, TestTable... tables) {
        return of(name, sessionCount, _ -> statement, tables);
    }

    static Scenario of(String name, int sessionCount, IntFunction<String> statements, TestTable... tables) {
        return new Scenario(name, List.of(tables), List.of(), sessionCount, statements, Duration.ZERO, 1, List.of());
    }

    Scenario withSetup(String... newSetup) {
        return new Scenario(
                name, tables, List.of(newSetup), sessionCount, statements, statementTimeout, durationFactor, cleanup);
    }

    Scenario withTiming(Duration newTimeout, int newDurationFactor) {
        return new Scenario(name, tables, setup, sessionCount, statements, newTimeout, newDurationFactor, cleanup);
    }

    Scenario withCleanup(String... newCleanup) {
        return new Scenario(
                name, tables, setup, sessionCount, statements, statementTimeout, durationFactor, List.of(newCleanup));
    }
}
