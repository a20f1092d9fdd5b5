package dev.lockstep.worker.exchange;

import dev.lockstep.core.Hashing;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's temporary files for exchange messages that exceed the heap's share. The checksums stay in memory, and no file is
 * read after a restart.
 */
public final class ExchangeSpool {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeSpool.class);
    private static final String FILE_PREFIX = "exchange-";
    private static final long MAX_UNWRITTEN_BYTES = 64 << 20;

    /** The files may take one part in this many of the space that would be free without them. */
    private static final int DISK_SHARE_DIVISOR = 4;

    /** A file, which may be read or deleted before {@code write} has completed. */
    record SpoolFile(String name, int sizeBytes, int checksum, CompletableFuture<Void> write) {}

    private final Environment environment;
    private final CompletableFuture<Void> cleanup;
    private long nextFileNumber;
    private long storedBytes;
    private long unwrittenBytes;

    /** Deletes the files of earlier processes. */
    public ExchangeSpool(Environment environment) {
        this.environment = environment;
        this.cleanup = environment
                .getDisk()
                .listFiles(FILE_PREFIX)
                .thenCompose(files -> CompletableFuture.allOf(files.stream()
                        .map(file -> environment.getDisk().delete(file.name()))
                        .toArray(CompletableFuture<?>[]::new)))
                .exceptionally(failure -> {
                    logDeleteFailure(failure);
                    return null;
                });
    }

    public long getStoredBytes() {
        return storedBytes;
    }

    /** Returns whether the disk has the space for {@code sizeBytes} more, and keeps up with the writes. */
    boolean hasCapacity(long sizeBytes) {
        long limitBytes = environment.getDisk().getFreeBytes() / (DISK_SHARE_DIVISOR - 1);
        return unwrittenBytes + sizeBytes <= MAX_UNWRITTEN_BYTES && storedBytes + sizeBytes <= limitBytes;
    }

    /** Starts writing {@code bytes} to a new file. {@link #readFile} reports a failure of the write. */
    SpoolFile writeFile(byte[] bytes) {
        String name = FILE_PREFIX + nextFileNumber++;
        int sizeBytes = bytes.length;
        storedBytes += sizeBytes;
        unwrittenBytes += sizeBytes;
        return new SpoolFile(
                name,
                sizeBytes,
                Hashing.computeChecksum(bytes, 0, sizeBytes),
                cleanup.thenCompose(
                                _ -> environment.getDisk().replace(name, List.of(ByteBuffer.wrap(bytes)), Lane.BULK))
                        .whenComplete((_, _) -> unwrittenBytes -= sizeBytes));
    }

    /** Passes the verified content of {@code file} to {@code receiver}, or runs {@code failureListener}; neither inline. */
    void readFile(SpoolFile file, Consumer<byte[]> receiver, Runnable failureListener) {
        Consumer<Object> failureHandler = cause -> {
            LOGGER.warn("Cannot read the exchange messages in file={}: {}", file.name, cause.toString());
            environment.getScheduler().execute(failureListener);
        };
        environment.whenComplete(
                file.write.thenCompose(_ -> environment.getDisk().read(file.name, 0, file.sizeBytes, Lane.BULK)),
                bytes -> {
                    if (bytes.length == file.sizeBytes
                            && Hashing.computeChecksum(bytes, 0, bytes.length) == file.checksum) {
                        receiver.accept(bytes);
                    } else {
                        failureHandler.accept("wrong size or checksum");
                    }
                },
                failureHandler::accept);
    }

    void deleteFile(SpoolFile file) {
        storedBytes -= file.sizeBytes;
        environment.whenComplete(
                file.write.handle((_, _) -> file.name).thenCompose(environment.getDisk()::delete),
                _ -> {},
                ExchangeSpool::logDeleteFailure);
    }

    private static void logDeleteFailure(Throwable failure) {
        LOGGER.warn("Cannot delete a file of exchange messages: {}", failure.toString());
    }
}
