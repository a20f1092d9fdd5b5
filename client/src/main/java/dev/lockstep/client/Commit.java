package dev.lockstep.client;

/** A saved transaction. Transactions apply in the order of (timestamp, index). */
public record Commit(long sequence, long timestamp, int index) {}
