package dev.lockstep.verifier.model;

/** An order-independent summary of a Z-set. It is linear: the digest of a sum is the sum of the digests. */
public record Digest(long hash, long rowCount) {
    public static final Digest EMPTY = new Digest(0, 0);

    public Digest add(Row row, long weight) {
        return new Digest(hash + row.hash() * weight, rowCount + weight);
    }

    public Digest add(Digest other) {
        return new Digest(hash + other.hash, rowCount + other.rowCount);
    }
}
