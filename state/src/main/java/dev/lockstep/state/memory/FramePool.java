package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's write-back cache of spilled pages of 4 KB, with clock eviction. It starts with one huge page of frames, and grows
 * within its share of the budget when pages are read again.
 */
final class FramePool {
    private static final int SLAB_SHIFT = 9;
    private static final int SLAB_FRAME_COUNT = 1 << SLAB_SHIFT;
    private static final byte REFERENCED = 1;
    private static final byte DIRTY = 2;

    private final MemoryBudget budget;
    private final LongConsumer sizeListener;
    private final IntArrayList freeFrames = new IntArrayList();
    private long[] slabAddresses = new long[0];
    private @Nullable SpillExtent[] extents = new SpillExtent[0];
    private short[] pages = new short[0];
    private byte[] flags = new byte[0];
    private int clockHand;

    /** Is never evicted, because a copy holds its address while it translates another. */
    private int lastFrame;

    FramePool(MemoryBudget budget, LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
        this.budget = budget;
    }

    /** Marks a frame as used, and returns its address. */
    long accessFrame(int frame, boolean isWrite) {
        flags[frame] = (byte) (flags[frame] | (isWrite ? REFERENCED | DIRTY : REFERENCED));
        lastFrame = frame;
        return getAddress(frame);
    }

    /** Assigns an uninitialized frame to a page. */
    int takeFrame(SpillExtent extent, int page, boolean mayGrow) {
        if (freeFrames.isEmpty()) {
            if (slabAddresses.length == 0 || (mayGrow && budget.hasFrameRoom())) {
                addSlab();
            } else {
                evictFrame();
            }
        }
        int frame = freeFrames.popInt();
        extents[frame] = extent;
        pages[frame] = (short) page;
        extent.setFrame(page, frame);
        return frame;
    }

    /** Takes a frame from its page without writing it back. */
    void freeFrame(int frame) {
        Objects.requireNonNull(extents[frame]).setFrame(pages[frame], SpillExtent.NO_FRAME);
        extents[frame] = null;
        flags[frame] = 0;
        freeFrames.add(frame);
    }

    /** Frees the memory. No frame may be in use. */
    void freeSlabs() {
        for (long address : slabAddresses) {
            AddressSpace.freeRange(address, Libc.HUGE_PAGE_BYTES, false);
            budget.addFrameBytes(-Libc.HUGE_PAGE_BYTES);
            sizeListener.accept(-Libc.HUGE_PAGE_BYTES);
        }
        slabAddresses = new long[0];
        freeFrames.clear();
    }

    private long getAddress(int frame) {
        return slabAddresses[frame >>> SLAB_SHIFT] + (long) (frame & (SLAB_FRAME_COUNT - 1)) * Libc.PAGE_BYTES;
    }

    private void evictFrame() {
        boolean isReferenced;
        do {
            clockHand = (clockHand + 1) % (slabAddresses.length * SLAB_FRAME_COUNT);
            isReferenced = (flags[clockHand] & REFERENCED) != 0;
            flags[clockHand] &= DIRTY;
        } while (isReferenced || clockHand == lastFrame);
        if (flags[clockHand] == DIRTY) {
            Objects.requireNonNull(extents[clockHand]).writePage(pages[clockHand], getAddress(clockHand));
        }
        freeFrame(clockHand);
    }

    private void addSlab() {
        slabAddresses = Arrays.copyOf(slabAddresses, slabAddresses.length + 1);
        slabAddresses[slabAddresses.length - 1] = HugePagePool.takePage();
        sizeListener.accept(Libc.HUGE_PAGE_BYTES);
        budget.addFrameBytes(Libc.HUGE_PAGE_BYTES);
        int frameCount = slabAddresses.length * SLAB_FRAME_COUNT;
        if (frameCount > flags.length) {
            extents = Arrays.copyOf(extents, 2 * frameCount);
            pages = Arrays.copyOf(pages, 2 * frameCount);
            flags = Arrays.copyOf(flags, 2 * frameCount);
        }
        for (int frame = frameCount - 1; frame >= frameCount - SLAB_FRAME_COUNT; frame--) {
            freeFrames.add(frame);
        }
    }
}
