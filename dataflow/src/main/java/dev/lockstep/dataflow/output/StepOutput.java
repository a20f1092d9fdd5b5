package dev.lockstep.dataflow.output;

import java.util.List;

/**
 * What one shard publishes for one timestamp. A view has no delta at the
 * timestamp at which it becomes active: its feed starts with a snapshot at that timestamp.
 *
 * @param activeCatalogVersion the catalog whose views are readable at this timestamp; equal on all shards
 * @param latestCatalogVersion the newest catalog that was committed at or before this timestamp
 * @param backfillProgress the fraction of this shard's backfill that is done, or 1 if none is running
 * @param deltas one entry per changed view, also while the view is in error; no row contains an error value
 * @param errors this shard's nonzero error counts at this timestamp, changed or not
 */
public record StepOutput(
        long timestamp,
        long activeCatalogVersion,
        long latestCatalogVersion,
        double backfillProgress,
        List<ViewDelta> deltas,
        List<ViewError> errors,
        OutputChecksum checksum) {}
