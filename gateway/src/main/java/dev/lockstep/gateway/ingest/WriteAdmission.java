package dev.lockstep.gateway.ingest;

import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.coordinator.WriteCapacity;
import dev.lockstep.worker.status.MemoryStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the transactions for which the workers have neither memory nor spill space, unless they only delete. It polls the
 * workers' accounts, and adds what this gateway has admitted too recently to be in them. Confined to the event loop.
 */
public final class WriteAdmission {
    /** The limit on the values that one SQL transaction computes, which all views wait for. */
    private static final long MAX_COMPUTED_BYTES = IngestStream.MAX_TRANSACTION_BYTES;

    /** Buffered input may use one part in this many of the headroom. The rest is for views' state, which is not predicted. */
    private static final long STALE_HEADROOM_DIVISOR = 2;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final Environment environment;
    private volatile WriteCapacity capacity = WriteCapacity.UNKNOWN;
    private long bytesSinceLastPoll;
    private long bytesBeforeLastPoll;

    /** Whether no poll reflects what the other gateways admit, so that each may use only its share of the headroom. */
    private boolean isCapacityStale;

    WriteAdmission(Environment environment) {
        this.environment = environment;
    }

    /** Polls {@code source} from now on. While no worker reports or the log buffers input, the last known capacity applies. */
    public void pollCapacity(Supplier<CompletableFuture<WriteCapacity>> source) {
        Runnable scheduleNext = () -> environment.getScheduler().schedule(POLL_INTERVAL, () -> pollCapacity(source));
        environment.whenComplete(
                source.get(),
                reported -> {
                    isCapacityStale = reported.worker() == null || reported.hasBufferedInput();
                    if (reported.worker() != null && (!isCapacityStale || capacity.worker() == null)) {
                        capacity = reported;
                        bytesBeforeLastPoll = bytesSinceLastPoll;
                        bytesSinceLastPoll = 0;
                    }
                    scheduleNext.run();
                },
                _ -> scheduleNext.run());
    }

    /** See {@link WriteCapacity#shardHeapBytes}. Thread-safe. */
    public long getShardHeapBytes() {
        return capacity.shardHeapBytes();
    }

    /** Returns the bytes of values that a SQL transaction may compute. Thread-safe. */
    public long getComputedBytesLimit() {
        return Math.min(MAX_COMPUTED_BYTES, capacity.getHeadroomBytes());
    }

    /**
     * Returns why a valid segment is refused, or null.
     *
     * @param entryBytes the estimated state of the segment together with the earlier chunks of its transaction
     */
    @Nullable
    LockstepException admitSegment(byte[] segment, long entryBytes, boolean isLast) {
        long shareBytes =
                capacity.getHeadroomBytes() / (isCapacityStale ? STALE_HEADROOM_DIVISOR * capacity.gatewayCount() : 1);
        long headroomBytes = Math.max(0, shareBytes - bytesBeforeLastPoll - bytesSinceLastPoll);
        if (entryBytes <= headroomBytes) {
            bytesSinceLastPoll += isLast ? entryBytes : 0;
            return null;
        }
        MemoryStatus memory = capacity.memory();
        return hasOnlyDeletes(segment)
                ? null
                : LockstepException.format(
                        ErrorCode.OVERLOADED,
                        "a write of %d bytes exceeds the workers' headroom of %d bytes: worker=%s holds state_bytes=%d of memory-budget=%d plus spill-limit=%d; delete data or add workers, and retry",
                        entryBytes,
                        headroomBytes,
                        capacity.worker(),
                        memory.stateBytes(),
                        memory.budgetBytes(),
                        memory.spillLimitBytes());
    }

    private static boolean hasOnlyDeletes(byte[] segment) {
        ChangeList changes = new ChangeList();
        ChangeSegment.wrap(segment).appendTo(changes, new ColumnCodec(), new ValuePool());
        return changes.getGroups().stream()
                .allMatch(group ->
                        group.words().isEmpty() || group.shape().getKind().isDelete());
    }
}
