package dev.lockstep.dataflow.table;

import dev.lockstep.core.ByteReader;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.BlockHeap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Keeps a timestamp's routed changes until they are applied: the first few megabytes on the heap, and the rest outside the heap. */
final class StepBuffers {
    private static final long MAX_HEAP_BYTES = 4 << 20;

    private final BlockHeap heap;
    private final Allocator allocator;
    private final List<Block> blocks = new ArrayList<>();
    private long retainedBytes;

    private record Block(long address, int sizeBytes) {}

    StepBuffers(StateStore store) {
        this.heap = store.getBufferHeap();
        this.allocator = store.getAllocator();
    }

    /** Counts {@code sizeBytes} more, and returns whether they may stay on the heap. */
    boolean tryRetainOnHeap(int sizeBytes) {
        retainedBytes += sizeBytes;
        return retainedBytes <= MAX_HEAP_BYTES;
    }

    /** Returns a source of the same bytes that is valid until {@link #clear}. */
    Supplier<ByteReader> retainBytes(Supplier<ByteReader> source) {
        ByteReader bytes = source.get();
        if (tryRetainOnHeap(bytes.getRemaining())) {
            // The source's array also holds the changes of other shards.
            byte[] copy = bytes.readRaw(bytes.getRemaining());
            return () -> new ByteReader(copy);
        }
        allocator.addInputBytes(bytes.getRemaining());
        Block block = new Block(
                heap.storeBytes(bytes.getArray(), bytes.getPosition(), bytes.getRemaining()), bytes.getRemaining());
        blocks.add(block);
        return () -> new ByteReader(heap.readBytes(block.address(), block.sizeBytes()));
    }

    void clear() {
        blocks.forEach(block -> heap.free(block.address(), block.sizeBytes()));
        blocks.clear();
        allocator.clearInputBytes();
        retainedBytes = 0;
    }
}
