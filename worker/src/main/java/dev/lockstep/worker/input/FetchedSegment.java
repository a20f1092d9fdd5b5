package dev.lockstep.worker.input;

/** The encoded change segment at position {@code order} of a timestamp, as a range of {@code bytes}. */
public record FetchedSegment(int shardIndex, int order, int skipCount, byte[] bytes, int offset, int length) {}
