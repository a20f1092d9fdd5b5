package dev.lockstep.state;

/**
 * A table at a checkpoint mark.
 *
 * @param isDeltaTable whether its rows are appended, as in a {@link DeltaTable}, rather than overwritten
 */
public record TableSummary(String name, TableLayout layout, boolean isDeltaTable, int rowCount, int groupCount) {}
