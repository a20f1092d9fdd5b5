package dev.lockstep.state.run;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.Partitioning;

/** The partitioning hashes whose top 32 bits are at least {@code fromPrefix} and below {@code toPrefix}. */
public record HashRange(long fromPrefix, long toPrefix) {
    public static final HashRange ALL = new HashRange(0, 1L << Integer.SIZE);

    public long getLength() {
        return toPrefix - fromPrefix;
    }

    /** Returns the common hashes. The length is not positive if there are none. */
    public HashRange intersect(HashRange other) {
        return new HashRange(Math.max(fromPrefix, other.fromPrefix), Math.min(toPrefix, other.toPrefix));
    }

    /** Returns whether the range has the hash of row number {@code row} of {@code columns}. */
    public boolean containsRow(long[][] columns, int row, Partitioning partitioning, ValuePool pool) {
        long hash = Hashing.SEED;
        for (int column : partitioning.columns()) {
            hash = Hashing.combine(hash, pool.hash(columns[column][row]));
        }
        long prefix = hash >>> Integer.SIZE;
        return prefix >= fromPrefix && prefix < toPrefix;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(fromPrefix).writeVarint(toPrefix);
    }

    static HashRange readFrom(ByteReader reader) {
        return new HashRange(reader.readVarint(), reader.readVarint());
    }
}
