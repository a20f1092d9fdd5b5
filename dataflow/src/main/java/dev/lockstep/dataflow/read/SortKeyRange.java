package dev.lockstep.dataflow.read;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.Arrays;

/** The sort keys of the first and the last of some sorted rows. A sort key has one number for each key column. */
@SuppressWarnings("ArrayRecordComponent")
public record SortKeyRange(long[] firstKey, long[] lastKey) {
    /** Returns the number by which {@code word} sorts. Inline words keep their order, so that rows which were inserted in key order stay together. */
    static long toSortValue(long word, ValuePool pool) {
        return Words.isHandle(word) ? pool.hash(word) : word;
    }

    boolean containsPrefix(long[] prefix) {
        return Arrays.compare(firstKey, 0, prefix.length, prefix, 0, prefix.length) <= 0
                && Arrays.compare(lastKey, 0, prefix.length, prefix, 0, prefix.length) >= 0;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(firstKey.length);
        for (int index = 0; index < firstKey.length; index++) {
            writer.writeSignedVarint(firstKey[index]).writeSignedVarint(lastKey[index]);
        }
    }

    static SortKeyRange readFrom(ByteReader reader) {
        long[] firstKey = new long[reader.readCount()];
        long[] lastKey = new long[firstKey.length];
        for (int index = 0; index < firstKey.length; index++) {
            firstKey[index] = reader.readSignedVarint();
            lastKey[index] = reader.readSignedVarint();
        }
        return new SortKeyRange(firstKey, lastKey);
    }
}
