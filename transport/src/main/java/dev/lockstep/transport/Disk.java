package dev.lockstep.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A node's data directory, accessed asynchronously. Call it on the event loop; futures complete there, never inline.
 *
 * <p>Names are flat (no directories). Each {@link Lane} has its own queues, and a live operation never waits for more
 * than one small transfer of a bulk one. The modifications of a file that use one lane take effect in call order; a
 * read sees those that have completed. After a crash, each write since the file's last {@link #sync} may be absent,
 * torn or complete, and a file that was never synced may be absent. Stored bytes may be corrupt: formats carry
 * checksums. Failures, such as a full disk, are {@link java.io.IOException}s; an absent file is a {@link
 * java.nio.file.NoSuchFileException}. Data passed in must not be modified afterwards.
 */
public interface Disk {
    /** A file's name and length. */
    record FileStatus(String name, long sizeBytes) {}

    /**
     * Writes {@code pieces} at {@code offset}, the end of the file's data, creating the file if it is absent. The file
     * may end with zeros after them, which the next append overwrites.
     */
    CompletableFuture<Void> append(String name, long offset, List<ByteBuffer> pieces, Lane lane);

    /** Makes the file's existence, length and earlier writes durable. */
    CompletableFuture<Void> sync(String name, Lane lane);

    /** Reads up to {@code length} bytes at {@code offset}; the result is shorter only at the end of the file. */
    CompletableFuture<byte[]> read(String name, long offset, int length, Lane lane);

    /**
     * Like {@link #read}, but through the page cache and on the calling thread, which must not be the event loop. It is for small
     * reads of files that are likely to be cached, and may fail if the range exceeds the file.
     */
    byte[] readBuffered(String name, long offset, int length) throws IOException;

    /** Creates or replaces the file atomically and durably: after a crash it has either the old or the new content. */
    CompletableFuture<Void> replace(String name, List<ByteBuffer> pieces, Lane lane);

    /** Deletes the file durably, if it exists, on the bulk lane. Its space becomes free gradually. */
    CompletableFuture<Void> delete(String name);

    /** Lists the files whose names start with {@code prefix}, in name order. */
    CompletableFuture<List<FileStatus>> listFiles(String prefix);

    /** Returns a recent estimate of the free space without blocking. */
    long getFreeBytes();
}
