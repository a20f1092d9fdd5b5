package dev.lockstep.cli.bench;

import dev.lockstep.benchmarks.cluster.RunObserver;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.verifier.protocol.HttpConnection;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Prints a run's progress to standard error, measures a local cluster's CPU time and disk writes, and injects the run's faults. */
class ConsoleObserver implements RunObserver {
    private final @Nullable LocalCluster cluster;
    private final List<Fault> faults;
    private final RecoveryTimer recoveryTimer = new RecoveryTimer();
    /** By pid, so that a killed process keeps its last reading. */
    private final Map<Long, Map.Entry<String, Duration>> cpuTimes = new HashMap<>();

    private final Map<Long, Double> diskBytesByPid = new HashMap<>();

    private @Nullable LatencyBreakdown breakdown;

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

    /** Uses the counters of Linux, for the processes that {@link #readServerCpuSeconds} has seen. */
    @Override
    public Map<String, Double> readServerDiskBytes() {
        Map<String, Double> bytesByRole = new TreeMap<>();
        cpuTimes.forEach((pid, time) -> {
            Double writtenBytes = diskBytesByPid.compute(
                    pid, (_, last) -> readWrittenBytes(pid).orElse(last));
            if (writtenBytes != null) {
                bytesByRole.merge(time.getKey(), writtenBytes, Double::sum);
            }
        });
        return bytesByRole;
    }

    private static Optional<Double> readWrittenBytes(long pid) {
        Properties counters = new Properties();
        try (InputStream input = Files.newInputStream(Path.of("/proc", Long.toString(pid), "io"))) {
            counters.load(input);
        } catch (IOException _) {
            return Optional.empty();
        }
        return Optional.ofNullable(counters.getProperty("write_bytes")).map(Double::valueOf);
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
        if (breakdown != null) {
            Thread.startVirtualThread(breakdown::recordStart);
        }
    }

    @Override
    public void handleMeasurementEnd() {
        if (breakdown != null) {
            breakdown.recordEnd();
        }
    }

    /** Reads the metrics once at this point, so that the nodes load that code before the measurement. */
    void enableBreakdown(HttpConnection gateway) {
        breakdown = new LatencyBreakdown(gateway);
        breakdown.recordStart();
    }

    Map<String, Object> getBreakdownFigures() {
        return breakdown == null ? Map.of() : breakdown.getFigures();
    }

    @Override
    public void reportProgress(long elapsedSeconds, long transactionsPerSecond, long visibleLagMillis) {
        readServerCpuSeconds();
        readServerDiskBytes();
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
