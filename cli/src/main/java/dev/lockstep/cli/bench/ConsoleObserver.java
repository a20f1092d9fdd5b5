package dev.lockstep.cli.bench;

import dev.lockstep.benchmarks.cluster.RunObserver;
import dev.lockstep.server.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Prints a run's progress to standard error, measures a local cluster's CPU time and injects the run's faults. */
class ConsoleObserver implements RunObserver {
    private final @Nullable LocalCluster cluster;
    private final List<Fault> faults;
    private final RecoveryTimer recoveryTimer = new RecoveryTimer();
    /** By pid, so that a killed process keeps its last reading. */
    private final Map<Long, Map.Entry<String, Duration>> cpuTimes = new HashMap<>();

    ConsoleObserver(@Nullable LocalCluster cluster, List<Fault> faults) {
        this.cluster = cluster;
        this.faults = faults;
    }

    @Override
    public Map<String, Double> readServerCpuSeconds() {
        if (cluster != null) {
            try {
                cpuTimes.putAll(cluster.readCpuTimes());
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        Map<String, Double> secondsByRole = new TreeMap<>();
        cpuTimes.values()
                .forEach(time ->
                        secondsByRole.merge(time.getKey(), time.getValue().toMillis() / 1000.0, Double::sum));
        return secondsByRole;
    }

    @Override
    public List<Duration> getFaultOffsets() {
        return faults.stream().map(Fault::offset).sorted().toList();
    }

    @Override
    public void reportPhase(String description) {
        System.err.println(description + "...");
    }

    @Override
    public void handleMeasurementStart() {
        if (cluster != null) {
            faults.forEach(fault -> fault.schedule(cluster, recoveryTimer));
        }
    }

    @Override
    public void reportProgress(long elapsedSeconds, long transactionsPerSecond, long visibleLagMillis) {
        readServerCpuSeconds();
        recoveryTimer.recordVisibleLag(visibleLagMillis);
        System.err.printf(
                "%4d s  %,9d transactions/s  lag %4d ms%s%n",
                elapsedSeconds, transactionsPerSecond, visibleLagMillis, describeState());
    }

    Map<String, Object> getRecoveryFigures() {
        return recoveryTimer.getFigures();
    }

    /** Returns text for the end of each progress line. */
    String describeState() {
        return "";
    }
}
