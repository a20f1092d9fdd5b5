package dev.lockstep.state.checkpoint;

import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import java.util.function.Predicate;

/**
 * Reads stored parts on demand. A store that has a source <i>offloads</i> large history: it frees the rows that a complete
 * checkpoint holds, and reads them from that checkpoint's parts. Only the store's thread calls the source.
 */
public interface PartSource {
    long DEFAULT_MIN_OFFLOAD_BYTES = 4 << 20;
    long DEFAULT_MIN_OWN_CHAIN_BYTES = 4 << 20;

    /** The source of a store that keeps all rows in memory. */
    PartSource NONE = new PartSource() {
        @Override
        public long getMinOffloadBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public Read startRead(Part part, int offset, int length, Predicate<byte[]> isValid) {
            throw new IllegalStateException("the store has no part source");
        }
    };

    /** A read in progress. It may be abandoned. */
    interface Read {
        /**
         * Returns the bytes, and blocks until they have arrived.
         *
         * @throws dev.lockstep.state.memory.CorruptStateException if they never will
         */
        byte[] getBytes();

        /** Returns whether {@link #getBytes} would not block. */
        default boolean isDone() {
            return true;
        }
    }

    /** Returns the size in memory from which one shard's chunk log or delta table is offloaded. */
    long getMinOffloadBytes();

    /** Returns the size in memory from which one shard's table has its own chain of parts. */
    default long getMinOwnChainBytes() {
        return DEFAULT_MIN_OWN_CHAIN_BYTES;
    }

    /** Returns whether a read that is being polled has failed for several seconds. */
    default boolean hasFailingPoll() {
        return false;
    }

    /** Starts reading a range of {@code part}. Bytes that fail {@code isValid}, which any thread may call, are never returned. */
    Read startRead(Part part, int offset, int length, Predicate<byte[]> isValid);
}
