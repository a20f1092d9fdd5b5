package dev.lockstep.state.chunk;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.WordArray;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * By sequence number, the address of the newest version of each chunk that a {@link ChunkLog} has in memory, or 0. The recently
 * appended chunks, the tail, are in a native array, and the few before them in a map.
 */
final class ChunkAddresses {
    private final WordArray tail;
    private final Long2LongOpenHashMap sparseAddresses = new Long2LongOpenHashMap(0);

    /** The sequence number of the array's first word, which precedes the tail until the array is compacted. */
    private long arrayStart;

    private long tailStart;
    private long sequenceLimit;

    ChunkAddresses(WordArray tail) {
        this.tail = tail;
    }

    long getTailStart() {
        return tailStart;
    }

    long getSequenceLimit() {
        return sequenceLimit;
    }

    long getEntryCount() {
        return sparseAddresses.size() + sequenceLimit - tailStart;
    }

    long getAddress(long sequence) {
        return sequence < tailStart ? sparseAddresses.get(sequence) : tail.getWord(getIndex(sequence));
    }

    void setAddress(long sequence, long address) {
        if (sequence >= tailStart) {
            tail.setWord(getIndex(sequence), address);
        } else if (address == 0) {
            sparseAddresses.remove(sequence);
        } else {
            sparseAddresses.put(sequence, address);
        }
    }

    void appendAddress(long address) {
        tail.ensureCapacity(++sequenceLimit - arrayStart);
        setAddress(sequenceLimit - 1, address);
    }

    /** Moves the empty tail to {@code sequence}. */
    void skipTo(long sequence) {
        checkState(tailStart == sequenceLimit, "the tail from sequence=%s is not empty", tailStart);
        arrayStart = sequence;
        tailStart = sequence;
        sequenceLimit = sequence;
    }

    /** Moves the addresses below {@code sequence} to the map. */
    void shortenTail(long sequence) {
        while (tailStart < sequence) {
            long address = getAddress(tailStart);
            setAddress(tailStart++, address);
        }
        if (tailStart - arrayStart > sequenceLimit - tailStart) {
            for (long index = 0; index < sequenceLimit - tailStart; index++) {
                tail.setWord(index, getAddress(tailStart + index));
            }
            arrayStart = tailStart;
        }
    }

    LongArrayList listSparseSequences() {
        return new LongArrayList(sparseAddresses.keySet());
    }

    /** Visits the sequence numbers that have an address. */
    void forEachSequence(LongConsumer visitor) {
        sparseAddresses.keySet().forEach(visitor);
        LongStream.range(tailStart, sequenceLimit)
                .filter(sequence -> getAddress(sequence) != 0)
                .forEach(visitor);
    }

    void free() {
        tail.free();
        sparseAddresses.clear();
        tailStart = sequenceLimit;
    }

    private long getIndex(long sequence) {
        return Objects.checkIndex(sequence, sequenceLimit) - arrayStart;
    }
}
