package dev.lockstep.state;

/**
 * A table at a checkpoint mark.
 *
 * @param isDeltaTable whether its rows are appended, as in a {@link DeltaTable}, rather than overwritten
 * @param sharedValueBytes the size of the {@link SharedValues} in its cells, each occurrence counted; 0 for a delta table
 * @param baseSharedValueBytes the same at the last confirmed mark
 */
public record TableSummary(
        String name,
        TableLayout layout,
        boolean isDeltaTable,
        int rowCount,
        long sharedValueBytes,
        long baseSharedValueBytes) {}
