package dev.lockstep.gateway.read;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Bounds the age of timestamps by this gateway's monotonic clock: if a probe returns a strict timestamp, every greater
 * one was committed after the probe was sent. Confined to the event loop.
 */
final class TimestampAges {
    private static final int MAX_PROBE_COUNT = 6000;

    private final NavigableMap<Long, Long> timestampsBySentMillis = new TreeMap<>();

    void addProbe(long sentMillis, long strictTimestamp) {
        timestampsBySentMillis.put(sentMillis, strictTimestamp);
        if (timestampsBySentMillis.size() > MAX_PROBE_COUNT) {
            timestampsBySentMillis.pollFirstEntry();
        }
    }

    /**
     * Returns the least timestamp that is known to be at most maxAgeMillis old. Before the oldest retained probe,
     * timestamps are taken to advance at the rate of real time. They do not after an outage, so the wall clock limits the result too.
     */
    long getMinTimestamp(long monotonicMillis, long wallMillis, long maxAgeMillis) {
        long cutoffMillis = LongMath.saturatedSubtract(monotonicMillis, maxAgeMillis);
        Map.Entry<Long, Long> probe = timestampsBySentMillis.ceilingEntry(cutoffMillis);
        if (probe == null) {
            return Long.MAX_VALUE;
        }
        boolean isOldest = probe.getKey().equals(timestampsBySentMillis.firstKey());
        return Longs.max(
                1,
                LongMath.saturatedSubtract(wallMillis, maxAgeMillis),
                probe.getValue() + 1 - (isOldest ? LongMath.saturatedSubtract(probe.getKey(), cutoffMillis) : 0));
    }
}
