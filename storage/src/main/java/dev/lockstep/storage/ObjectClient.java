package dev.lockstep.storage;

import static java.util.Objects.requireNonNull;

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

/** Reads and writes the objects of an {@link ObjectStore}. It retries until it is closed, and runs no callback after that. */
public final class ObjectClient implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObjectClient.class);
    private static final long MIN_RETRY_DELAY_MILLIS = 20;
    private static final long MAX_RETRY_DELAY_MILLIS = 1_000;
    private static final long FAILING_MILLIS = 3_000;

    private static final String DEFAULT_STREAM_NAME = "default";

    private final Environment environment;
    private final ObjectStore store;
    private final @Nullable WriteLease lease;
    private final String streamName;
    private final List<BlobId> writtenBlobs = new ArrayList<>();
    private Runnable fullDisksListener = () -> {};
    private int failingReadCount;
    private long writeStartNanos;
    private boolean isClosed;

    /** Creates a client that only reads from the log nodes. */
    public ObjectClient(Environment environment, LogClient log) {
        this(environment, new LogObjectStore(log), null);
    }

    /** Creates a client that writes under {@code lease}, or only reads if that is null. */
    public ObjectClient(Environment environment, ObjectStore store, @Nullable WriteLease lease) {
        this(environment, store, lease, DEFAULT_STREAM_NAME);
    }

    private ObjectClient(Environment environment, ObjectStore store, @Nullable WriteLease lease, String streamName) {
        this.environment = environment;
        this.store = store;
        this.lease = lease;
        this.streamName = streamName;
        this.writeStartNanos = environment.getClock().getNanos();
    }

    /**
     * Returns a client with the same store, lease and deferral of writes, which is closed and released independently. Use one of a few
     * values of {@code streamName} for blobs that are released in the order of their writes, since that keeps {@link BlobRanges} small.
     */
    public ObjectClient createSibling(String streamName) {
        ObjectClient sibling = new ObjectClient(environment, store, lease, streamName);
        sibling.writeStartNanos = writeStartNanos;
        return sibling;
    }

    public ObjectStore getStore() {
        return store;
    }

    /** Sets what runs when a write that has failed for several seconds is refused for lack of space. */
    public void setFullDisksListener(Runnable listener) {
        fullDisksListener = listener;
    }

    /** Returns the blobs of this client's writes, including those that have failed or are in flight. */
    public BlobRanges getWrittenBlobs() {
        return BlobRanges.of(writtenBlobs);
    }

    /** Closes this client, and lets its blobs be deleted unless another lease reaches them. */
    public void releaseWrites() {
        close();
        requireNonNull(lease).releaseBlobs(getWrittenBlobs());
        writtenBlobs.clear();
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

    /** Reads a whole blob once, on the bulk lane. */
    public CompletableFuture<byte[]> readBlob(BlobId blob) {
        return store.readBlob(blob);
    }

    /** Reads a slice once. */
    public CompletableFuture<byte[]> readSlice(BlobSlice slice, Lane lane) {
        return store.readSlice(slice, lane);
    }

    public void readUntilDone(BlobSlice slice, Lane lane, Consumer<byte[]> receiver) {
        readUntilDone(() -> store.readSlice(slice, lane), receiver);
    }

    /** Repeats {@code read} until it succeeds. */
    public <T> void readUntilDone(Supplier<CompletableFuture<T>> read, Consumer<T> receiver) {
        new Retry<>(read, receiver, true).startAttempt();
    }

    /** Reads a whole object once, on the bulk lane. */
    public CompletableFuture<byte[]> readObject(ObjectLocator object) {
        return readSlices(
                object.blobs().stream()
                        .map(blob -> new BlobSlice(blob, 0, LogClient.MAX_BLOB_BYTES))
                        .toList(),
                Lane.BULK);
    }

    /** Reads the {@code length} bytes at {@code offset} of {@code object} once. */
    public CompletableFuture<byte[]> readRange(ObjectLocator object, long offset, int length, Lane lane) {
        return readSlices(object.listSlices(offset, length), lane);
    }

    private CompletableFuture<byte[]> readSlices(List<BlobSlice> slices, Lane lane) {
        List<byte[]> arrays = new ArrayList<>();
        CompletableFuture<?> progress = CompletableFuture.allOf();
        for (BlobSlice slice : slices) {
            progress = progress.thenCompose(_ -> store.readSlice(slice, lane)).thenAccept(arrays::add);
        }
        return progress.thenApply(
                _ -> arrays.size() == 1 ? arrays.getFirst() : Bytes.concat(arrays.toArray(byte[][]::new)));
    }

    /** Writes an object of any size, one blob after the other. */
    public void writeObject(byte[] bytes, BlobKind kind, Consumer<ObjectLocator> receiver) {
        writeNextBlob(bytes, kind, new ArrayList<>(), receiver);
    }

    private void writeNextBlob(byte[] bytes, BlobKind kind, List<BlobId> blobs, Consumer<ObjectLocator> receiver) {
        int offset = blobs.size() * ObjectLocator.BLOB_BYTES;
        int end = offset + Math.min(bytes.length - offset, ObjectLocator.BLOB_BYTES);
        writeUntilDone(end - offset == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, end), kind, blob -> {
            blobs.add(blob);
            if (end == bytes.length) {
                receiver.accept(new ObjectLocator(blobs));
            } else {
                writeNextBlob(bytes, kind, blobs, receiver);
            }
        });
    }

    private void writeUntilDone(byte[] bytes, BlobKind kind, Consumer<BlobId> receiver) {
        WriteLease writeLease = requireNonNull(lease, "a client without a write lease cannot write");
        Supplier<BlobId> idFactory = Suppliers.memoize(() -> {
            BlobId blob = writeLease.createBlobId(streamName);
            writtenBlobs.add(blob);
            return blob;
        });
        Retry<BlobId> retry = new Retry<>(
                () -> store.writeBlob(idFactory.get(), bytes, kind).thenApply(_ -> idFactory.get()), receiver, false);
        long delayNanos = writeStartNanos - environment.getClock().getNanos();
        if (delayNanos > 0) {
            environment
                    .getScheduler()
                    .schedule(Duration.ofNanos(delayNanos), () -> writeLease.runWhenGranted(retry::startAttempt));
        } else {
            writeLease.runWhenGranted(retry::startAttempt);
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
            if (isFailing && !isClosed && LockstepException.from(failure).getCode() == ErrorCode.DISK_FULL) {

                fullDisksListener.run();
            }
            delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
        }
    }
}
