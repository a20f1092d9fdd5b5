package dev.lockstep.worker.storage;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Bytes;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's access to the blob store. It retries until it is closed, and runs no callback after that. */
public final class BlobAccess implements AutoCloseable {
    /** The size of each blob but the last of {@link #writePieces}. Stored offsets depend on it. */
    public static final int PIECE_BYTES = 8 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(BlobAccess.class);
    private static final long MIN_RETRY_DELAY_MILLIS = 20;
    private static final long MAX_RETRY_DELAY_MILLIS = 1_000;
    private static final long FAILING_MILLIS = 3_000;

    /** Follows the writes of one access. */
    public interface WriteObserver {
        /** Runs before the first copy of {@code blob} is sent, since a write that fails or is in flight also takes space. */
        void handleWrite(BlobId blob);

        /** Runs when a write that has failed for several seconds is refused for lack of space. */
        void handleFullDisks();
    }

    private final Environment environment;
    private final LogClient log;
    private @Nullable WriteObserver writeObserver;
    private int failingReadCount;
    private long writeStartNanos;
    private boolean isClosed;

    public BlobAccess(Environment environment, LogClient log) {
        this.environment = environment;
        this.log = log;
        this.writeStartNanos = environment.getClock().getNanos();
    }

    /** Returns an access to the same store that is closed independently, with the same deferral of writes. */
    public BlobAccess createSibling() {
        BlobAccess sibling = new BlobAccess(environment, log);
        sibling.writeStartNanos = writeStartNanos;
        return sibling;
    }

    public void setWriteObserver(WriteObserver observer) {
        writeObserver = observer;
    }

    /** Lets the writes that are requested during {@code delay} wait for its end. */
    public void deferWrites(Duration delay) {
        writeStartNanos = environment.getClock().getNanos() + delay.toNanos();
    }

    /** Returns the clock's value before which no write starts. */
    public long getWriteStartNanos() {
        return writeStartNanos;
    }

    /** Returns whether a read has failed for several seconds, as it does if its blob has been deleted. */
    public boolean hasFailingRead() {
        return failingReadCount > 0;
    }

    /** Reads once, on the bulk lane. */
    public CompletableFuture<byte[]> read(BlobSlice slice) {
        return log.read(slice, Lane.BULK);
    }

    /** Reads a whole blob once, on the bulk lane. */
    public CompletableFuture<byte[]> read(BlobId blob) {
        return log.read(blob, Lane.BULK);
    }

    public void readUntilDone(BlobSlice slice, Lane lane, Consumer<byte[]> receiver) {
        readUntilDone(() -> log.read(slice, lane), receiver);
    }

    /** Repeats {@code read} until it succeeds. */
    public <T> void readUntilDone(Supplier<CompletableFuture<T>> read, Consumer<T> receiver) {
        new Retry<>(read, receiver, true).startAttempt();
    }

    /** Reads whole blobs once, on the bulk lane, and returns their concatenation. */
    public CompletableFuture<byte[]> readPieces(List<BlobId> pieces) {
        List<byte[]> arrays = new ArrayList<>();
        CompletableFuture<?> progress = CompletableFuture.allOf();
        for (BlobId piece : pieces) {
            progress = progress.thenCompose(_ -> read(piece)).thenAccept(arrays::add);
        }
        return progress.thenApply(
                _ -> arrays.size() == 1 ? arrays.getFirst() : Bytes.concat(arrays.toArray(byte[][]::new)));
    }

    /** Writes bytes of any size as one blob after the other, and passes on their ids. */
    public void writePieces(byte[] bytes, BlobKind kind, Consumer<List<BlobId>> receiver) {
        writeNextPiece(bytes, kind, new ArrayList<>(), receiver);
    }

    private void writeNextPiece(byte[] bytes, BlobKind kind, List<BlobId> pieces, Consumer<List<BlobId>> receiver) {
        int offset = pieces.size() * PIECE_BYTES;
        int end = offset + Math.min(bytes.length - offset, PIECE_BYTES);
        writeUntilDone(bytes.length <= PIECE_BYTES ? bytes : Arrays.copyOfRange(bytes, offset, end), kind, blob -> {
            pieces.add(blob);
            if (end == bytes.length) {
                receiver.accept(pieces);
            } else {
                writeNextPiece(bytes, kind, pieces, receiver);
            }
        });
    }

    private void writeUntilDone(byte[] bytes, BlobKind kind, Consumer<BlobId> receiver) {
        Supplier<BlobId> idFactory = Suppliers.memoize(() -> {
            BlobId blob = log.createBlobId();
            if (writeObserver != null) {
                writeObserver.handleWrite(blob);
            }
            return blob;
        });
        Retry<BlobId> retry = new Retry<>(() -> log.write(bytes, kind, idFactory), receiver, false);
        long delayNanos = writeStartNanos - environment.getClock().getNanos();
        if (delayNanos > 0) {
            environment.getScheduler().schedule(Duration.ofNanos(delayNanos), retry::startAttempt);
        } else {
            retry.startAttempt();
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private final class Retry<T> {
        private final Supplier<CompletableFuture<T>> operation;
        private final Consumer<T> receiver;
        private final boolean isRead;
        private final long startMillis = environment.getClock().getMonotonicMillis();
        private long delayMillis = MIN_RETRY_DELAY_MILLIS;
        private boolean isFailing;

        Retry(Supplier<CompletableFuture<T>> operation, Consumer<T> receiver, boolean isRead) {
            this.operation = operation;
            this.receiver = receiver;
            this.isRead = isRead;
        }

        void startAttempt() {
            if (!isClosed) {
                environment.whenComplete(operation.get(), this::handleResult, this::handleFailure);
            }
        }

        private void handleResult(T result) {
            if (isRead && isFailing) {
                failingReadCount--;
            }
            if (!isClosed) {
                receiver.accept(result);
            }
        }

        private void handleFailure(Throwable failure) {
            environment.getScheduler().schedule(Duration.ofMillis(delayMillis), this::startAttempt);
            if (!isFailing && environment.getClock().getMonotonicMillis() - startMillis >= FAILING_MILLIS) {
                isFailing = true;
                LOGGER.warn("Retrying a blob operation that keeps failing: {}", failure.getMessage());
                failingReadCount += isRead ? 1 : 0;
            }
            if (isFailing
                    && !isClosed
                    && writeObserver != null
                    && LockstepException.from(failure).getCode() == ErrorCode.DISK_FULL) {
                writeObserver.handleFullDisks();
            }
            delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
        }
    }
}
