package dev.lockstep.log;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import dev.lockstep.transport.rpc.Messenger;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Writes and reads immutable blobs on the log nodes. There is no leader, so one slow node delays neither.
 *
 * <p>Call it on the event loop, where its futures also complete. Failures are retryable {@link LockstepException}s. The
 * caller bounds the bytes that it has in flight, well below {@link Network#MAX_QUEUED_BYTES} for each lane.
 */
public final class LogClient {
    /** The largest blob. */
    public static final int MAX_BLOB_BYTES = 64 << 20;

    /** A log node refuses a large blob of a checkpoint that would leave less free space than this. */
    public static final long BULK_RESERVED_BYTES = 32 << 20;

    private final Messenger messenger;
    private final LogPeers livePeers;
    private final LogPeers bulkPeers;
    private Placement placement = new Placement(LogView.EMPTY);
    private long uptimeMillis;

    public LogClient(Messenger messenger) {
        this.messenger = messenger;
        this.livePeers = new LogPeers(messenger, Lane.LIVE, this::getPlacement);
        this.bulkPeers = new LogPeers(messenger, Lane.BULK, this::getPlacement);
    }

    /** Adopts {@code view} unless a newer one is known. */
    public void updateView(LogView view) {
        if (view.version() > placement.getView().version()) {
            placement = new Placement(view);
        }
    }

    /** Advances the cluster uptime with which new blobs are stamped. */
    public void updateUptime(long newUptimeMillis) {
        uptimeMillis = Math.max(uptimeMillis, newUptimeMillis);
    }

    public Placement getPlacement() {
        return placement;
    }

    /**
     * Stores {@code data} under a new id. A write of input completes once a majority of the copies is fsynced;
     * any other also waits for the other copies, unless their nodes are unresponsive. The blob is
     * garbage collected unless it is sequenced within the retention period.
     */
    public CompletableFuture<BlobId> write(byte[] data, BlobKind kind) {
        return write(data, kind, this::createBlobId);
    }

    /** Stores {@code data} under an id from {@link #createBlobId}. A retry with the same id reuses the copies of the failed write. */
    public CompletableFuture<BlobId> write(byte[] data, BlobKind kind, Supplier<BlobId> idFactory) {
        checkArgument(data.length <= MAX_BLOB_BYTES, "sizeBytes=%s exceeds limit=%s", data.length, MAX_BLOB_BYTES);
        return new BlobWrite(getPeers(kind.getLane()), idFactory, kind, data).start();
    }

    public long getUptimeMillis() {
        return uptimeMillis;
    }

    /** The id factory of a write runs once the cluster uptime is known. */
    private BlobId createBlobId() {
        return new BlobId(uptimeMillis, messenger.getEnvironment().getRandom().nextLong());
    }

    /** Reads {@code slice} from the first node that answers with verified bytes; fails after trying each node once. */
    public CompletableFuture<byte[]> read(BlobSlice slice, Lane lane) {
        return new BlobRead(getPeers(lane), slice).start();
    }

    /** Reads a whole blob, like {@link #read(BlobSlice, Lane)}. */
    public CompletableFuture<byte[]> read(BlobId blob, Lane lane) {
        return read(new BlobSlice(blob, 0, MAX_BLOB_BYTES), lane);
    }

    private LogPeers getPeers(Lane lane) {
        return lane == Lane.LIVE ? livePeers : bulkPeers;
    }
}
