package dev.lockstep.state.run;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WordArray;
import dev.lockstep.state.SharedValues;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.PartBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Stores each long value once among the rows that one checkpoint adds to a run. It retains the values until they are released. */
final class LongValueWriter {
    private final ValuePool pool;
    private final PartBuffer buffer;
    private final List<Part> earlierParts;
    private final SharedValues values;

    /** By value number, the four fields of its reference in two words. */
    private final WordArray references;

    private final ByteWriter part = new ByteWriter();
    private final IntArrayList partIndexes = new IntArrayList();
    private int valueCount;

    LongValueWriter(StateStore store, PartBuffer buffer, List<Part> earlierParts) {
        this.pool = store.getPool();
        this.buffer = buffer;
        this.earlierParts = earlierParts;
        this.values = new SharedValues(store);
        this.references = store.createWordArray();
    }

    ValueReference writeValue(long handle) {
        long index = 2L * values.findOrAddValue(handle);
        if (index == 2L * valueCount) {
            int offset = part.getSize();
            ColumnCodec.writeWord(handle, pool, part);
            int length = part.getSize() - offset;
            references.ensureCapacity(2L * ++valueCount);
            references.setWord(index, (long) (earlierParts.size() + partIndexes.size()) << Integer.SIZE | offset);
            references.setWord(
                    index + 1,
                    (long) Hashing.computeChecksum(part.getArray(), offset, length) << Integer.SIZE | length);
            if (part.getSize() >= PartBuffer.TARGET_PART_BYTES) {
                endPart();
            }
        }
        long location = references.getWord(index);
        long content = references.getWord(index + 1);
        return new ValueReference(
                (int) (location >>> Integer.SIZE), (int) location, (int) content, (int) (content >>> Integer.SIZE));
    }

    /** After the last value, does a bounded part of the work of {@link #close}, and returns whether that is quick now. */
    boolean finishValues() {
        endPart();
        return values.releaseValues();
    }

    void close() {
        values.clear();
        references.free();
    }

    List<Part> describeParts(List<byte[]> locators) {
        return Stream.concat(
                        earlierParts.stream(),
                        partIndexes.intStream().mapToObj(index -> buffer.describePart(index, locators)))
                .toList();
    }

    private void endPart() {
        if (part.getSize() > 0) {
            partIndexes.add(buffer.getPartCount());
            buffer.sealPart(part);
        }
    }
}
