package dev.lockstep.dataflow.index;

/**
 * The state of one index on one shard.
 *
 * @param isBuilding whether the shard is indexing rows in the background
 * @param isComplete false also while older runs wait for checkpoints to index them
 */
public record IndexStatistics(long sizeBytes, boolean isBuilding, boolean isComplete) {}
