package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An unlinked temporary file, divided into extents of one huge page, that backs the memory beyond a budget. It holds
 * nothing durable: checkpoints do. Thread-safe.
 */
final class SpillFile implements AutoCloseable {
    private final Path directory;
    private final int fileDescriptor;
    private final int directFileDescriptor;
    private final LongArrayList freeOffsets = new LongArrayList();
    private long sizeBytes;
    private volatile boolean isClosed;

    SpillFile(Path directory) {
        this.directory = directory;
        try {
            Path path = Files.createTempFile(Files.createDirectories(directory), "state-", ".spill");
            fileDescriptor = Libc.openFile(path);
            directFileDescriptor = Libc.openFileForDirectReads(path);
            Files.delete(path);
            if (fileDescriptor < 0) {
                throw new IOException("open failed for path=" + path);
            }
            LibcFiles.disableReadAhead(fileDescriptor);
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot create a spill file in directory=" + directory, cause);
        }
    }

    /** Returns the offset of an extent whose disk blocks are allocated, or -1 if the disk is full. */
    long tryAllocateExtent() {
        long offset = takeOffset();
        if (LibcFiles.tryAllocate(getDescriptor(), offset, Libc.HUGE_PAGE_BYTES)) {
            return offset;
        }
        freeExtent(offset);
        return -1;
    }

    /**
     * Replaces the memory of the huge page at {@code address} by a mapping of an extent. The mapping serves only to start reads
     * and to query the page cache: data that came through it would be unverified.
     */
    void mapExtent(long address, long offset) {
        Libc.mapFile(address, Libc.HUGE_PAGE_BYTES, getDescriptor(), offset);
    }

    /** Returns an extent's disk blocks to the file system. */
    void freeExtent(long offset) {
        LibcFiles.deallocate(getDescriptor(), offset, Libc.HUGE_PAGE_BYTES);
        synchronized (this) {
            freeOffsets.add(offset);
        }
    }

    void readPage(long offset, long targetAddress) {
        if (LibcFiles.read(getDescriptor(), targetAddress, Libc.PAGE_BYTES, offset) != Libc.PAGE_BYTES) {
            throw new CorruptStateException("read failed", offset);
        }
    }

    /** Writes one page. Larger writes would enlarge the page cache's unit of eviction and write-back. */
    void writePage(long offset, long sourceAddress) {
        if (LibcFiles.write(getDescriptor(), sourceAddress, Libc.PAGE_BYTES, offset) != Libc.PAGE_BYTES) {
            throw new CorruptStateException("write failed", offset);
        }
    }

    /** Returns the free space of the file's disk. */
    long getUsableBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Nullable
    DirectReader tryCreateReader() {
        return DirectReader.tryCreate(directFileDescriptor);
    }

    @Override
    public void close() {
        isClosed = true;
        Libc.closeFile(fileDescriptor);
        Libc.closeFile(directFileDescriptor);
    }

    /** Returns the descriptor, or an invalid one after {@link #close}, when its number may belong to another file. */
    private int getDescriptor() {
        return isClosed ? -1 : fileDescriptor;
    }

    private synchronized long takeOffset() {
        if (!freeOffsets.isEmpty()) {
            return freeOffsets.popLong();
        }
        sizeBytes += Libc.HUGE_PAGE_BYTES;
        return sizeBytes - Libc.HUGE_PAGE_BYTES;
    }
}
