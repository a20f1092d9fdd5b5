package dev.lockstep.benchmarks.cluster;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.Rows;
import dev.lockstep.core.Column;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An alerting service: records when each timestamp arrives, and checks the invariants at each. */
final class AlertRecorder implements Consumer<ChangeEvent> {
    private final List<String> invariantViewNames;
    private final List<String[]> constantColumns;
    private final RunClock clock;
    private final Failures failures;
    private final LongArrayList timestamps = new LongArrayList();
    private final LongArrayList receiptNanos = new LongArrayList();

    AlertRecorder(List<String> invariantViewNames, List<String> constantColumns, RunClock clock, Failures failures) {
        this.invariantViewNames = invariantViewNames;
        this.constantColumns =
                constantColumns.stream().map(name -> name.split("\\.", 2)).toList();
        this.clock = clock;
        this.failures = failures;
    }

    @Override
    public synchronized void accept(ChangeEvent event) {
        timestamps.add(event.getTimestamp());
        receiptNanos.add(clock.getNanos());
        for (String viewName : invariantViewNames) {
            Rows rows = event.getChanges(viewName);
            if (rows.getRowCount() > 0) {
                failures.addFailure(
                        "%s has the row %s at timestamp=%d", viewName, rows.getRow(0), event.getTimestamp());
            }
        }
        for (String[] column : constantColumns) {
            if (!event.isSnapshot() && hasChangedValue(event.getChanges(column[0]), column[1])) {
                failures.addFailure("%s.%s changed at timestamp=%d", column[0], column[1], event.getTimestamp());
            }
        }
    }

    /** Returns when the timestamp arrived, or -1 if it did not. */
    synchronized long findReceiptNanos(long timestamp) {
        int index = Arrays.binarySearch(timestamps.elements(), 0, timestamps.size(), timestamp);
        return index < 0 ? -1 : receiptNanos.getLong(index);
    }

    synchronized boolean hasPassed(long timestamp) {
        return !timestamps.isEmpty() && timestamps.topLong() > timestamp;
    }

    /** Returns the longest time without an event between two instants. */
    synchronized long getMaxStallNanos(long startNanos, long endNanos) {
        long previousNanos = startNanos;
        long maxStallNanos = 0;
        for (int index = 0; index < receiptNanos.size(); index++) {
            long nanos = Math.clamp(receiptNanos.getLong(index), startNanos, endNanos);
            maxStallNanos = Math.max(maxStallNanos, nanos - previousNanos);
            previousNanos = nanos;
        }
        return Math.max(maxStallNanos, endNanos - previousNanos);
    }

    private static boolean hasChangedValue(Rows delta, String columnName) {
        if (delta.getRowCount() == 0) {
            return false;
        }
        int columnIndex = delta.getColumns().stream().map(Column::name).toList().indexOf(columnName);
        Map<@Nullable Object, Long> weights = new HashMap<>();
        for (int row = 0; row < delta.getRowCount(); row++) {
            weights.merge(delta.getValue(row, columnIndex), delta.getWeight(row), Long::sum);
        }
        return weights.values().stream().anyMatch(weight -> weight != 0);
    }
}
