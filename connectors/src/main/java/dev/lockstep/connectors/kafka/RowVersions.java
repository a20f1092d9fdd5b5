package dev.lockstep.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The last record of each recently written row, which an earlier record from another partition must not overwrite. */
final class RowVersions {
    static final int MAX_ROW_COUNT = 1 << 17;

    /**
     * A record of a row.
     *
     * @param createdMicros orders the records of one millisecond, or is 0
     * @param unchangedColumns those that the record leaves as an earlier one has set them
     */
    record Version(int partitionIndex, long recordMillis, long createdMicros, BitSet unchangedColumns) {
        private boolean supersedes(Version other) {
            return partitionIndex != other.partitionIndex
                    && (recordMillis == other.recordMillis
                            ? other.createdMicros != 0 && createdMicros > other.createdMicros
                            : recordMillis > other.recordMillis);
        }
    }

    private final SequencedMap<Long, Version> versionsByKeyHash = new LinkedHashMap<>();

    /** Returns null unless a later record of the row is applied, and else the columns that version may still set. */
    @Nullable
    BitSet findOpenColumns(List<String> key, Version version) {
        Version last = versionsByKeyHash.get(hashKey(key));
        return last != null && last.supersedes(version) ? last.unchangedColumns : null;
    }

    /** Notes an applied record. It may modify the unchanged columns of version. */
    void addVersion(List<String> key, Version version) {
        long hash = hashKey(key);
        Version last = versionsByKeyHash.get(hash);
        if (last != null && last.supersedes(version)) {
            return;
        }
        if (last != null && last.partitionIndex == version.partitionIndex) {
            version.unchangedColumns.and(last.unchangedColumns);
        }
        versionsByKeyHash.putLast(hash, version);
        if (versionsByKeyHash.size() > MAX_ROW_COUNT) {
            versionsByKeyHash.pollFirstEntry();
        }
    }

    private static long hashKey(List<String> key) {
        return Hashing.murmur3_128().hashString(String.join("\0", key), UTF_8).asLong();
    }
}
