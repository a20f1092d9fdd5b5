package dev.lockstep.transport;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A node's data directory, accessed asynchronously. Call it on the event loop; futures complete there, never inline.
 *
 * <p>Names are flat (no directories). Operations on one file take effect in call order; operations on different files
 * are independent, so syncing a large file does not delay a small one. After a crash, each write since the file's last
 * {@link #sync} may be absent, torn or complete, and a file that was never synced may be absent. Stored bytes may be
 * corrupt: formats carry checksums. Failures, such as a full disk, are {@link java.io.IOException}s; an absent file is a
 * {@link java.nio.file.NoSuchFileException}. Arrays passed in must not be modified afterwards.
 */
public interface Disk {
    /** A file's name and length. */
    record FileStatus(String name, long sizeBytes) {}

    /** Writes {@code data} at {@code offset}, creating the file if it is absent. */
    CompletableFuture<Void> write(String name, long offset, byte[] data);

    /** Makes the file's existence, length and earlier writes durable. */
    CompletableFuture<Void> sync(String name);

    /** Reads up to {@code length} bytes at {@code offset}; the result is shorter only at the end of the file. */
    CompletableFuture<byte[]> read(String name, long offset, int length);

    /** Shortens the file to {@code sizeBytes}; durable after the next {@link #sync}. */
    CompletableFuture<Void> truncate(String name, long sizeBytes);

    /** Creates or replaces the file atomically and durably: after a crash it has either the old or the new content. */
    CompletableFuture<Void> replace(String name, byte[] data);

    /** Deletes the file durably, if it exists. */
    CompletableFuture<Void> delete(String name);

    /** Lists the files whose names start with {@code prefix}, in name order. */
    CompletableFuture<List<FileStatus>> listFiles(String prefix);

    /** Returns a recent estimate of the free space without blocking. */
    long getFreeBytes();
}
