package dev.lockstep.dataflow;

import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.plan.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's input for one timestamp.
 *
 * @param segments this shard's share of the timestamp's segments; each is given to exactly one shard
 * @param catalog the catalog that is set at this timestamp, before its transactions; the same on all shards
 * @param control the log's decisions at this timestamp; the same on all shards
 * @param partCount the number of parts in which the input is routed, of which {@code segments} is the first
 * @param catchUpMillis the sequencers' clock if the timestamp is catching up with it, and otherwise 0
 * @param computesViews false if the step changes only the tables, whose deltas then wait for the next step that computes the views
 */
public record StepInput(
        long timestamp,
        List<InputSegment> segments,
        @Nullable Catalog catalog,
        ControlRecord control,
        int partCount,
        long catchUpMillis,
        boolean computesViews) {
    public StepInput(long timestamp, List<InputSegment> segments, @Nullable Catalog catalog, ControlRecord control) {
        this(timestamp, segments, catalog, control, 1, 0, true);
    }

    public StepInput(long timestamp, List<InputSegment> segments, @Nullable Catalog catalog) {
        this(timestamp, segments, catalog, ControlRecord.NONE);
    }
}
