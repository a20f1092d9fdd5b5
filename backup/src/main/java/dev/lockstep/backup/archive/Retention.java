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

    /** Adds a backup, and removes those whose bases precede {@code firstBaseNumber}. */
    public Retention withBackup(long baseNumber, long lastSegmentNumber, long firstBaseNumber) {
        NavigableMap<Long, Long> next = new TreeMap<>(backups);
        next.put(baseNumber, lastSegmentNumber);
        return new Retention(continuousMillis, next.tailMap(firstBaseNumber, true));
    }
}
