package dev.lockstep.cli.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures the recovery from the last {@code kill} fault, from the moment at which the nodes are started again. */
final class RecoveryTimer {
    private static final long FRESH_LAG_MILLIS = 1_000;

    private final Map<String, Object> figures = new LinkedHashMap<>();
    private @Nullable Stopwatch sinceRestart;

    synchronized void recordRestart() {
        sinceRestart = Stopwatch.createStarted();
        figures.clear();
    }

    /** Takes a sample of the age of the newest timestamp that a subscriber has received. */
    synchronized void recordVisibleLag(long lagMillis) {
        if (sinceRestart != null
                && lagMillis < Math.min(FRESH_LAG_MILLIS, sinceRestart.elapsed().toMillis())) {
            recordFigure("fresh_after_restart_seconds");
        }
    }

    synchronized void recordWorkersServing() {
        recordFigure("workers_serving_after_restart_seconds");
    }

    synchronized Map<String, Object> getFigures() {
        return new LinkedHashMap<>(figures);
    }

    private void recordFigure(String name) {
        figures.putIfAbsent(
                name, Math.round(requireNonNull(sinceRestart).elapsed().toMillis() / 100.0) / 10.0);
    }
}
