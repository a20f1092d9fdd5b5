package dev.lockstep.plan.physical;

import java.util.List;

/**
 * Which shard emits each row of a stream.
 *
 * @param hashed whether it is the shard that owns the hash of {@code columns}; otherwise it may be any shard
 * @param columns value columns in hashing order; if hashed and empty, all rows are on one shard
 */
public record Distribution(boolean hashed, List<Integer> columns) {
    /** Rows are on any shard. */
    public static final Distribution ARBITRARY = new Distribution(false, List.of());

    /** All rows are on the shard that owns the empty key. */
    public static final Distribution SINGLE = hashedOn(List.of());

    /** Returns the distribution by the hash of {@code columns}. */
    public static Distribution hashedOn(List<Integer> columns) {
        return new Distribution(true, List.copyOf(columns));
    }

    /** Returns the distribution after a projection whose column i is the input column {@code sourceColumns.get(i)}. */
    public Distribution project(List<Integer> sourceColumns) {
        return isHashedWithin(sourceColumns)
                ? hashedOn(columns.stream().map(sourceColumns::indexOf).toList())
                : ARBITRARY;
    }

    /** Returns whether rows that agree on {@code keyColumns} are on one shard. */
    public boolean isHashedWithin(List<Integer> keyColumns) {
        return hashed && keyColumns.containsAll(columns);
    }
}
