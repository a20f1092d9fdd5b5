package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * An unlinked temporary file, divided into extents of one huge page, that backs the memory beyond a budget. It holds
 * nothing durable: checkpoints do. Thread-safe.
 */
final class SpillFile implements AutoCloseable {
    /** Writes of one page keep the page cache's unit of eviction and write-back at one page. */
    private static final int WRITE_BYTES = 4096;

    private final FileChannel channel;
    private final int fileDescriptor;
    private final int directFileDescriptor;
    private final LongArrayList freeOffsets = new LongArrayList();
    private long sizeBytes;

    SpillFile(Path directory) {
        try {
            Path path = Files.createTempFile(Files.createDirectories(directory), "state-", ".spill");
            channel = FileChannel.open(path, StandardOpenOption.WRITE);
            fileDescriptor = Libc.openFile(path);
            directFileDescriptor = Libc.openFileForDirectReads(path);
            Files.delete(path);
            if (fileDescriptor < 0) {
                throw new IOException("open failed for path=" + path);
            }
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot create a spill file in directory=" + directory, cause);
        }
    }

    /**
     * Backs the huge page at {@code address} with an extent, zeroed or with the page's content, and returns the
     * extent's offset.
     */
    long mapExtent(long address, boolean hasContent) {
        long offset = takeOffset();
        writeExtent(offset, address, hasContent);
        Libc.mapFile(address, Libc.HUGE_PAGE_BYTES, fileDescriptor, offset);
        return offset;
    }

    @Nullable
    DirectReader tryCreateReader() {
        return DirectReader.tryCreate(directFileDescriptor);
    }

    synchronized void freeExtent(long offset) {
        freeOffsets.add(offset);
    }

    private synchronized long takeOffset() {
        if (!freeOffsets.isEmpty()) {
            return freeOffsets.popLong();
        }
        sizeBytes += Libc.HUGE_PAGE_BYTES;
        return sizeBytes - Libc.HUGE_PAGE_BYTES;
    }

    /** Allocates the disk blocks, so that a full disk is an exception here rather than a signal at a later store. */
    private void writeExtent(long offset, long address, boolean hasContent) {
        byte[] zeros = new byte[WRITE_BYTES];
        try {
            for (long start = 0; start < Libc.HUGE_PAGE_BYTES; start += WRITE_BYTES) {
                ByteBuffer page = ByteBuffer.wrap(hasContent ? Memory.getBytes(address + start, WRITE_BYTES) : zeros);
                while (page.hasRemaining()) {
                    channel.write(page, offset + start + page.position());
                }
            }
        } catch (IOException cause) {
            freeExtent(offset);
            throw new UncheckedIOException("cannot extend the spill file at offset=" + offset + ": " + cause, cause);
        }
    }

    @Override
    public void close() {
        Libc.closeFile(fileDescriptor);
        Libc.closeFile(directFileDescriptor);
        try {
            channel.close();
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
