package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.dataflow.table.TimeRange;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.RetentionRamp;
import dev.lockstep.plan.catalog.RetentionRamp.Point;
import dev.lockstep.plan.catalog.TableRetention;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Computes a {@link RetentionRamp} that deletes a table's rows at an even rate. journal/retention-ramp.md has the measurements. */
final class RampPlanner {
    /** About a fifth of the rate at which a shard deletes the treasury's postings. */
    static final int SHARD_ROWS_PER_MILLI = 250;

    private static final long MIN_DURATION_MILLIS = 400;
    private static final int MAX_POINT_COUNT = 256;
    private static final long MAX_ERROR_MILLIS = 20;

    /** Earlier times count as this one, about the year -300, so that differences cannot overflow. */
    private static final long MIN_MICROS = -(1L << 56);

    /** If a range spans this share of the ramp on average, each timestamp would rewrite about as many rows as there are to delete. */
    private static final double MAX_MEAN_SPAN = 0.5;

    private RampPlanner() {}

    /** Returns a ramp from {@code startTimestamp} on, or nothing if the expired rows should be deleted at once. */
    static Optional<RetentionRamp> planRamp(
            TableRetention retention,
            long previousPeriodMillis,
            List<List<TimeRange>> rangesByShard,
            long startTimestamp) {
        long nowMicros = TimeUnit.MILLISECONDS.toMicros(startTimestamp);
        long periodMillis = retention.period().toMillis();
        List<TimeRange> ranges = rangesByShard.stream()
                .flatMap(List::stream)
                .map(range -> convertToInstants(range, retention.zone(), nowMicros))
                .toList();
        long maxShardRowCount =
                rangesByShard.stream().mapToLong(RampPlanner::sumRows).max().orElse(0);
        if (maxShardRowCount < MIN_DURATION_MILLIS * SHARD_ROWS_PER_MILLI) {
            return Optional.empty();
        }
        double rowsPerMilli = (double) SHARD_ROWS_PER_MILLI * sumRows(ranges) / maxShardRowCount;
        NavigableMap<Long, Long> timestampsByCutoff = computeTimestamps(ranges, startTimestamp, rowsPerMilli);
        // The cutoff passes the rows that are inserted meanwhile at twice the speed of the clock.
        long lastTimestamp = timestampsByCutoff.lastEntry().getValue();
        long lagMillis = lastTimestamp - startTimestamp;
        timestampsByCutoff.putIfAbsent(nowMicros + 1, lastTimestamp);
        timestampsByCutoff.put(nowMicros + TimeUnit.MILLISECONDS.toMicros(2 * lagMillis), lastTimestamp + lagMillis);

        List<Point> points = listPoints(timestampsByCutoff, periodMillis);
        long endTimestamp = points.isEmpty() ? startTimestamp : points.getLast().timestamp();
        long durationMillis = endTimestamp - startTimestamp;
        return durationMillis < MIN_DURATION_MILLIS
                        || computeMeanSpanMillis(ranges, timestampsByCutoff, endTimestamp)
                                > MAX_MEAN_SPAN * durationMillis
                ? Optional.empty()
                : Optional.of(new RetentionRamp(simplifyCurve(points), previousPeriodMillis));
    }

    /** Returns a range with an exclusive maximum. */
    private static TimeRange convertToInstants(TimeRange range, @Nullable SqlTimeZone zone, long nowMicros) {
        long minimum = convertToInstant(range.minimum(), zone, nowMicros);
        return new TimeRange(
                minimum, Math.max(minimum, convertToInstant(range.maximum(), zone, nowMicros)) + 1, range.rowCount());
    }

    private static long convertToInstant(long word, @Nullable SqlTimeZone zone, long nowMicros) {
        long time = Math.clamp(word, MIN_MICROS, -MIN_MICROS);
        return Math.min(nowMicros, zone == null ? time : time - zone.getOffsetMicrosOfLocal(time));
    }

    private static long sumRows(List<TimeRange> ranges) {
        return ranges.stream().mapToLong(TimeRange::rowCount).sum();
    }

    /** Returns when the cutoff reaches each bound of a range, if the rows of a range are distributed uniformly. */
    private static NavigableMap<Long, Long> computeTimestamps(
            List<TimeRange> ranges, long startTimestamp, double rowsPerMilli) {
        // The sum is exact, because the densities of ranges differ by up to 20 orders of magnitude.
        NavigableMap<Long, BigDecimal> densityChanges = new TreeMap<>();
        for (TimeRange range : ranges) {
            BigDecimal density = BigDecimal.valueOf((double) range.rowCount() / (range.maximum() - range.minimum()));
            densityChanges.merge(range.minimum(), density, BigDecimal::add);
            densityChanges.merge(range.maximum(), density.negate(), BigDecimal::add);
        }
        NavigableMap<Long, Long> timestampsByCutoff = new TreeMap<>();
        BigDecimal density = BigDecimal.ZERO;
        double rowCount = 0;
        long previousCutoff = densityChanges.firstKey();
        for (Map.Entry<Long, BigDecimal> change : densityChanges.entrySet()) {
            rowCount += density.doubleValue() * (change.getKey() - previousCutoff);
            previousCutoff = change.getKey();
            density = density.add(change.getValue());
            timestampsByCutoff.put(previousCutoff, startTimestamp + (long) (rowCount / rowsPerMilli));
        }
        return timestampsByCutoff;
    }

    /** Returns the curve up to its intersection with the retention's own cutoff. */
    private static List<Point> listPoints(NavigableMap<Long, Long> timestampsByCutoff, long periodMillis) {
        List<Point> points = new ArrayList<>();
        double previousLag = 0;
        for (Map.Entry<Long, Long> entry : timestampsByCutoff.entrySet()) {
            double lag = (double) TimeUnit.MILLISECONDS.toMicros(entry.getValue() - periodMillis) - entry.getKey();
            if (lag <= 0) {
                if (!points.isEmpty()) {
                    long from = points.getLast().timestamp();
                    long end = from + (long) ((entry.getValue() - from) * previousLag / (previousLag - lag));
                    points.add(new Point(end, TimeUnit.MILLISECONDS.toMicros(end - periodMillis)));
                }
                break;
            }
            points.add(new Point(entry.getValue(), entry.getKey()));
            previousLag = lag;
        }
        return points;
    }

    /** Returns for how long the cutoff is within a range that the ramp reaches, averaged over their rows. */
    private static double computeMeanSpanMillis(
            List<TimeRange> ranges, Map<Long, Long> timestampsByCutoff, long endTimestamp) {
        double weightedSum = 0;
        long rowCount = 0;
        for (TimeRange range : ranges) {
            long from = requireNonNull(timestampsByCutoff.get(range.minimum()));
            long to = Math.min(endTimestamp, requireNonNull(timestampsByCutoff.get(range.maximum())));
            if (from < endTimestamp) {
                weightedSum += (double) range.rowCount() * (to - from);
                rowCount += range.rowCount();
            }
        }
        return weightedSum / rowCount;
    }

    /** Douglas-Peucker: repeatedly selects the point whose timestamp is furthest from the line between its selected neighbors. */
    private static List<Point> simplifyCurve(List<Point> points) {
        BitSet selected = new BitSet();
        selected.set(0);
        for (int worstIndex = points.size() - 1; worstIndex > 0 && selected.cardinality() < MAX_POINT_COUNT; ) {
            selected.set(worstIndex);
            worstIndex = 0;
            double worstError = MAX_ERROR_MILLIS;
            for (int from = 0, to; (to = selected.nextSetBit(from + 1)) >= 0; from = to) {
                for (int index = from + 1; index < to; index++) {
                    double error = computeErrorMillis(points.get(from), points.get(index), points.get(to));
                    if (error > worstError) {
                        worstError = error;
                        worstIndex = index;
                    }
                }
            }
        }
        return selected.stream().mapToObj(points::get).toList();
    }

    private static double computeErrorMillis(Point from, Point point, Point to) {
        double fraction =
                (double) (point.cutoffMicros() - from.cutoffMicros()) / (to.cutoffMicros() - from.cutoffMicros());
        return Math.abs(fraction * (to.timestamp() - from.timestamp()) - (point.timestamp() - from.timestamp()));
    }
}
