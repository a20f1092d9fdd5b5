package dev.lockstep.state.chunk;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.WordArray;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * By sequence number, the address of the newest version of each chunk that a {@link ChunkLog} has in memory, or 0. The recently
 * appended chunks, the tail, are in a native array, and those before them in a map.
 */
final class ChunkAddresses {
    private final WordArray tail;
    private final SparseAddresses sparseAddresses;

    /** The sequence number of the array's first word, which precedes the tail until the array is compacted. */
    private long arrayStart;

    private long tailStart;
    private long sequenceLimit;

    ChunkAddresses(Supplier<WordArray> arrayFactory) {
        this.tail = arrayFactory.get();
        this.sparseAddresses = new SparseAddresses(arrayFactory.get());
    }

    long getTailStart() {
        return tailStart;
    }

    long getSequenceLimit() {
        return sequenceLimit;
    }

    long getEntryCount() {
        return sparseAddresses.getEntryCount() + sequenceLimit - tailStart;
    }

    long getAddress(long sequence) {
        return sequence < tailStart ? sparseAddresses.getAddress(sequence) : tail.getWord(getIndex(sequence));
    }

    void setAddress(long sequence, long address) {
        if (sequence >= tailStart) {
            tail.setWord(getIndex(sequence), address);
        } else {
            sparseAddresses.setAddress(sequence, address);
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

    /** Visits the sequence numbers before the tail that have an address. {@code visitor} may reset that. */
    void forEachSparseSequence(LongConsumer visitor) {
        sparseAddresses.forEachSequence(visitor);
    }

    /** Visits the sequence numbers that have an address. */
    void forEachSequence(LongConsumer visitor) {
        forEachSparseSequence(visitor);
        LongStream.range(tailStart, sequenceLimit)
                .filter(sequence -> getAddress(sequence) != 0)
                .forEach(visitor);
    }

    void free() {
        tail.free();
        sparseAddresses.free();
        tailStart = sequenceLimit;
    }

    private long getIndex(long sequence) {
        return Objects.checkIndex(sequence, sequenceLimit) - arrayStart;
    }
}
