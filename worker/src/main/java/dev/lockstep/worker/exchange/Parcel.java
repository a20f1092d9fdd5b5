package dev.lockstep.worker.exchange;

/** A stage's payload on its way to a shard, {@code remainingDistance} groups further around the ring. */
public record Parcel(int destinationShard, int remainingDistance, byte[] payload) {}
