package dev.lockstep.worker.topology;

/**
 * The checkpoint that a rescaling began with, once the former layout has written a newer one. Every replica of {@code generation} restores it
 * until that layout has a checkpoint of its own, because a restore into another shard count restarts a backfill at the checkpoint's timestamp.
 */
public record RescalingBase(long generation, Checkpoint checkpoint) {}
