package dev.lockstep.gateway.feed;

import com.google.common.primitives.Longs;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead for subscribers that merge timestamps: the workers sum the deltas of several consecutive ranges at once. No
 * range spans a cursor. Confined to the lane's thread.
 */
final class MergedHistory {
    private static final long MIN_RANGE_MILLIS = 500;
    private static final long MAX_RANGE_MILLIS = 4000;
    private static final int MAX_SHORT_RANGE_COUNT = 16;
    private static final int MAX_PARALLEL_RANGE_COUNT = 4;

    /** A read of the timestamps up to throughTimestamp. */
    record Range(long throughTimestamp, CompletableFuture<List<CompletedTimestamp>> timestamps) {}

    private final FeedSource source;
    private final int maxRangeBytes;
    private final NavigableSet<Long> cursors = new TreeSet<>();
    private final Deque<Range> ranges = new ArrayDeque<>();
    private long minStartTimestamp;

    MergedHistory(FeedSource source, List<Subscriber> subscribers, int maxRangeBytes) {
        this.source = source;
        this.maxRangeBytes = maxRangeBytes;
        for (Subscriber subscriber : subscribers) {
            Arrays.stream(subscriber.viewCursors).forEach(cursors::add);
            minStartTimestamp = subscriber.request.isMerged() ? minStartTimestamp : Long.MAX_VALUE;
        }
    }

    /** Returns the range that follows position, or null if the next timestamps must be read one by one. */
    @Nullable
    Range takeRange(ViewSelection selection, long position, long livePosition) {
        while (position >= minStartTimestamp && ranges.size() < MAX_PARALLEL_RANGE_COUNT) {
            long start = ranges.isEmpty() ? position : ranges.getLast().throughTimestamp;
            long end = Longs.min(
                    start + MAX_RANGE_MILLIS,
                    livePosition,
                    Objects.requireNonNullElse(cursors.higher(start), livePosition));
            if (end - start < (end < livePosition && cursors.size() <= MAX_SHORT_RANGE_COUNT ? 1 : MIN_RANGE_MILLIS)) {
                break;
            }
            ranges.add(new Range(end, source.readMergedHistory(selection, start, end, maxRangeBytes)));
        }
        return ranges.poll();
    }

    boolean isReading() {
        return !ranges.isEmpty();
    }

    /** Discards the reads in progress, and starts none before timestamp. */
    void skipTo(long timestamp) {
        ranges.clear();
        minStartTimestamp = Math.max(minStartTimestamp, timestamp);
    }

    /** Returns whether a range's result can replace its deltas, which it cannot if a view enters or leaves an error in it. */
    static boolean isUsable(List<CompletedTimestamp> timestamps) {
        return timestamps.stream().map(CompletedTimestamp::errors).distinct().count() == 1;
    }
}
