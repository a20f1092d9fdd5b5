package dev.lockstep.verifier.oracle;

import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.model.ZSet;
import java.util.Map;
import java.util.Optional;

/**
 * The state at one timestamp.
 *
 * @param tables the rows by table name, from the acknowledged transactions; an overflowed cell is 0
 * @param overflowedTables the rows of the tables that have such a cell, with its exact sum
 * @param views the rows that the cluster published; empty for a view in error
 */
public record Sample(
        long timestamp,
        Map<String, ZSet> tables,
        Map<String, ZSet> overflowedTables,
        Map<View, Optional<ZSet>> views) {}
