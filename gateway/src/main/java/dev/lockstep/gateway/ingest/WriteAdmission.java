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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the transactions for which the workers have neither memory nor spill space, unless they only delete. It polls the
 * workers' accounts, and adds what this gateway has admitted too recently to be in them. Confined to the event loop.
 */
public final class WriteAdmission {
    /** The limit on the values that one SQL transaction computes, which all views wait for. */
    private static final long MAX_COMPUTED_BYTES = IngestStream.MAX_TRANSACTION_BYTES;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final Environment environment;
    private volatile WriteCapacity capacity = WriteCapacity.UNKNOWN;
    private volatile boolean hasColdStorageOutage;
    private long bytesSinceLastPoll;
    private long bytesBeforeLastPoll;

    /** See {@link WriteCapacity#outageShareBytes}. */
    private @Nullable Long outageShareBytes;

    WriteAdmission(Environment environment) {
        this.environment = environment;
    }

    /** Polls {@code source} from now on, with the bytes that it has admitted since the last poll. */
    public void pollCapacity(LongFunction<CompletableFuture<WriteCapacity>> source) {
        Runnable scheduleNext = () -> environment.getScheduler().schedule(POLL_INTERVAL, () -> pollCapacity(source));
        long admittedBytes = bytesSinceLastPoll;
        environment.whenComplete(
                source.apply(admittedBytes),
                reported -> {
                    hasColdStorageOutage = reported.hasColdStorageOutage();
                    outageShareBytes = reported.outageShareBytes();
                    if (reported.worker() != null && (outageShareBytes == null || capacity.worker() == null)) {
                        capacity = reported;
                    }
                    bytesBeforeLastPoll = admittedBytes;
                    bytesSinceLastPoll -= admittedBytes;
                    scheduleNext.run();
                },
                _ -> scheduleNext.run());
    }

    /** See {@link WriteCapacity#shardHeapBytes}. Thread-safe. */
    public long getShardHeapBytes() {
        return capacity.shardHeapBytes();
    }

    /** See {@link WriteCapacity#hasColdStorageOutage}. Thread-safe. */
    public boolean hasColdStorageOutage() {
        return hasColdStorageOutage;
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
                Objects.requireNonNullElse(outageShareBytes, capacity.getHeadroomBytes() - bytesBeforeLastPoll);
        long headroomBytes = Math.max(0, shareBytes - bytesSinceLastPoll);
        if (entryBytes <= headroomBytes) {
            bytesSinceLastPoll += isLast ? entryBytes : 0;
            return null;
        }
        MemoryStatus memory = capacity.memory();
        if (hasOnlyDeletes(segment)) {
            return null;
        }
        return outageShareBytes != null
                ? LockstepException.format(
                        ErrorCode.OVERLOADED,
                        "a write of %d bytes exceeds the workers' headroom of %d bytes for the input of an outage; retry once they have caught up",
                        entryBytes,
                        headroomBytes)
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
