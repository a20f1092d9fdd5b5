package dev.lockstep.state.memory;

import java.util.BitSet;

/**
 * The content of one spilled huge page: an extent of the {@link SpillFile}, and a checksum for each page of 4 KB. The checksums
 * stay in memory, so they also reveal a write that was lost or misdirected.
 */
final class SpillExtent {
    static final int NO_FRAME = -1;

    private static final int PAGE_COUNT = (int) (Libc.HUGE_PAGE_BYTES / Libc.PAGE_BYTES);
    private static final int[] NO_FRAMES = new int[PAGE_COUNT];

    private final SpillFile file;
    private final FramePool frames;
    private final long fileOffset;
    private final Residency residency;
    private final int[] checksums = new int[PAGE_COUNT];

    /** The other pages are zero, and are never read from the file. */
    private final BitSet writtenPages = new BitSet(PAGE_COUNT);

    /** By page, the index of its frame plus 1, or 0. */
    private int[] frameNumbers = NO_FRAMES;

    private int frameCount;

    SpillExtent(SpillFile file, FramePool frames, long fileOffset, Residency residency) {
        this.file = file;
        this.frames = frames;
        this.fileOffset = fileOffset;
        this.residency = residency;
    }

    static int getPageIndex(long address) {
        return (int) (address & (Libc.HUGE_PAGE_BYTES - 1)) / Libc.PAGE_BYTES;
    }

    long getFileOffset(long address) {
        return fileOffset + (address & (Libc.HUGE_PAGE_BYTES - 1));
    }

    /** See {@link PageTable#translate}. */
    long translate(long address, boolean isWrite) {
        int page = getPageIndex(address);
        int frame = getFrame(page);
        return frames.accessFrame(frame == NO_FRAME ? loadFrame(page) : frame, isWrite)
                + (address & (Libc.PAGE_BYTES - 1));
    }

    /** Returns whether an access to the page would read the file. */
    boolean needsRead(int page) {
        return getFrame(page) == NO_FRAME && writtenPages.get(page);
    }

    /** Gives a page a frame with a copy that was read ahead. A copy that fails the checksum is left to the access to report. */
    void offerPage(int page, long copyAddress) {
        if (needsRead(page) && hasChecksum(page, copyAddress)) {
            RawMemory.copy(copyAddress, frames.accessFrame(frames.takeFrame(this, page, true), false), Libc.PAGE_BYTES);
        }
    }

    /** Writes the whole huge page at {@code address} to the file. */
    void writeAll(long address) {
        for (int page = 0; page < PAGE_COUNT; page++) {
            writePage(page, address + (long) page * Libc.PAGE_BYTES);
        }
    }

    /** Copies the whole content to the huge page at {@code address}, which is not spilled. */
    void readAll(long address) {
        for (int page = 0; page < PAGE_COUNT; page++) {
            long target = address + (long) page * Libc.PAGE_BYTES;
            if (getFrame(page) == NO_FRAME) {
                readPage(page, target);
            } else {
                RawMemory.copy(frames.accessFrame(getFrame(page), false), target, Libc.PAGE_BYTES);
            }
        }
    }

    void writePage(int page, long sourceAddress) {
        checksums[page] = RawMemory.computeChecksum(sourceAddress, Libc.PAGE_BYTES);
        writtenPages.set(page);
        file.writePage(getPageOffset(page), sourceAddress);
    }

    /** Records that a page has got a frame, or with {@link #NO_FRAME} that it has lost it. */
    void setFrame(int page, int frame) {
        frameNumbers = frameCount == 0 ? new int[PAGE_COUNT] : frameNumbers;
        frameNumbers[page] = frame + 1;
        frameCount += frame == NO_FRAME ? -1 : 1;
        frameNumbers = frameCount == 0 ? NO_FRAMES : frameNumbers;
    }

    /** Frees the frames and the disk space. */
    void free() {
        for (int page = 0; frameCount > 0; page++) {
            if (getFrame(page) != NO_FRAME) {
                frames.freeFrame(getFrame(page));
            }
        }
        file.freeExtent(fileOffset);
    }

    private int getFrame(int page) {
        return frameNumbers[page] - 1;
    }

    private int loadFrame(int page) {
        int frame = frames.takeFrame(this, page, residency != Residency.COLD && writtenPages.get(page));
        try {
            readPage(page, frames.accessFrame(frame, false));
        } catch (CorruptStateException corruption) {
            frames.freeFrame(frame);
            throw corruption;
        }
        return frame;
    }

    private void readPage(int page, long targetAddress) {
        if (!writtenPages.get(page)) {
            RawMemory.clear(targetAddress, Libc.PAGE_BYTES);
            return;
        }
        file.readPage(getPageOffset(page), targetAddress);
        if (!hasChecksum(page, targetAddress)) {
            throw new CorruptStateException("checksum mismatch", getPageOffset(page));
        }
    }

    private boolean hasChecksum(int page, long address) {
        return RawMemory.computeChecksum(address, Libc.PAGE_BYTES) == checksums[page];
    }

    private long getPageOffset(int page) {
        return fileOffset + (long) page * Libc.PAGE_BYTES;
    }
}
