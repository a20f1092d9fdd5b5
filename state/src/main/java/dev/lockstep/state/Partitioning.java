package dev.lockstep.state;

import java.util.Arrays;
import java.util.List;

/**
 * How a table's rows are spread over shards. Only restoring a checkpoint into another shard count depends on it.
 *
 * @param columns for {@link Kind#HASHED}, the key columns whose hash selects the shard
 */
public record Partitioning(Kind kind, List<Integer> columns) {
    /** Every shard holds the same rows. */
    public static final Partitioning REPLICATED = new Partitioning(Kind.REPLICATED, List.of());

    /** A row may be on any shard, and its values are counters: rows with equal keys are merged by addition. */
    public static final Partitioning LOCAL = new Partitioning(Kind.LOCAL, List.of());

    public enum Kind {
        HASHED,
        REPLICATED,
        LOCAL
    }

    public Partitioning {
        columns = List.copyOf(columns);
    }

    /** A row is on the shard that an exchange on these key columns sends it to; no columns means a single shard. */
    public static Partitioning byColumns(int... columns) {
        return new Partitioning(Kind.HASHED, Arrays.stream(columns).boxed().toList());
    }
}
