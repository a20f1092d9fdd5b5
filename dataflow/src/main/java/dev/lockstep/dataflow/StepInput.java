package dev.lockstep.dataflow;

import dev.lockstep.plan.catalog.Catalog;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One shard's input for one timestamp.
 *
 * @param segments this shard's share of the timestamp's segments; each is given to exactly one shard
 * @param catalog the catalog that is set at this timestamp, before its transactions; the same on all shards
 * @param failedOperators the state names of operators that fail as if they had exceeded a limit; the same on all shards
 */
public record StepInput(
        long timestamp,
        List<InputSegment> segments,
        @Nullable Catalog catalog,
        Set<String> failedOperators) {
    public StepInput(long timestamp, List<InputSegment> segments, @Nullable Catalog catalog) {
        this(timestamp, segments, catalog, Set.of());
    }
}
