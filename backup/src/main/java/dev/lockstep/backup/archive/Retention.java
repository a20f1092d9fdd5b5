package dev.lockstep.backup.archive;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What the writers of a location have promised to keep. Each base inherits it from its predecessor, so neither the continuous archive nor
 * a backup deletes what the other retains.
 *
 * @param continuousMillis the retention of the continuous archive, or 0
 * @param backups by the number of its base, the last segment of each backup that has not expired
 */
public record Retention(long continuousMillis, Map<Long, Long> backups) {
    public static final Retention NONE = new Retention(0, Map.of());

    public Retention withContinuousMillis(long millis) {
        return new Retention(millis, backups);
    }

    /** Adds a backup, and removes those whose bases precede {@code firstBaseNumber}. The previous backup continues to its end if their logs meet. */
    public Retention withBackup(Base base, long lastSegmentNumber, long firstBaseNumber) {
        NavigableMap<Long, Long> next = new TreeMap<>(backups);
        if (!next.isEmpty() && next.lastEntry().getValue() + 1 >= base.firstSegmentNumber()) {
            next.put(next.lastKey(), lastSegmentNumber);
        }
        next.put(base.number(), lastSegmentNumber);
        return new Retention(continuousMillis, next.tailMap(firstBaseNumber, true));
    }
}
