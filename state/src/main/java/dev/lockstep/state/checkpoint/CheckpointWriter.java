package dev.lockstep.state.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.state.DeltaCapture;
import dev.lockstep.state.RowCapture;
import dev.lockstep.state.StateCapture;
import dev.lockstep.state.StateCapture.LogCapture;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.run.RunSetWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a store's state at one timestamp in bounded slices, on the store's thread, while later steps run between the
 * slices. Call {@link #writeSlice} and store each returned part until {@link #isComplete}, then {@link #finish}; or
 * {@link #close} to abandon the checkpoint. Either must precede the store's next checkpoint or mark.
 *
 * <p>The content is logical, so the base may have been written by the other replica. The small tables come first, in
 * parts that they share, then the large ones, the offloaded ones and the chunk logs.
 */
public final class CheckpointWriter implements AutoCloseable {
    private static final int SLICE_BYTES = 64 << 10;

    /** A block takes time to copy however well it compresses. */
    private static final int MIN_BLOCK_COST_BYTES = 8 << 10;

    /** The cost of finding that a table has no further block. */
    private static final int TABLE_COST_BYTES = 128;

    private final StateStore store;
    private final ShardRange range;
    private final byte[] metadata;
    private final long reusedTimestamp;
    private final StateCapture capture;
    private final PartBuffer buffer;
    private final ChainPolicy policy;
    private final List<TableWriter> tableWriters = new ArrayList<>();
    private final List<RunSetWriter> runWriters = new ArrayList<>();
    private final List<LogWriter> logWriters = new ArrayList<>();

    /** What follows the tables' chains. Each call writes a slice. */
    private final Queue<Supplier<SliceResult>> laterWriters = new ArrayDeque<>();

    private int tableIndex;
    private boolean isWaiting;
    private int sharedPartCount;
    private boolean isClosed;

    /**
     * Starts a checkpoint between steps.
     *
     * @param newest this shard's last complete checkpoint. A store that has missed its confirmation extends the one that it leases
     *     instead, or else writes all but the runs again. The caller must ensure that {@link #getReusedTimestamp} is still retained.
     */
    public CheckpointWriter(StateStore store, ShardRange range, @Nullable CheckpointManifest newest, byte[] metadata) {
        this.store = store;
        this.range = range;
        this.metadata = metadata;
        CheckpointManifest base = newest != null && newest.range().equals(range) ? selectBase(store, newest) : null;
        reusedTimestamp = base != null ? base.timestamp() : store.getRunTimestamp();
        boolean isIncremental = base != null && base.timestamp() < store.getTimestamp();

        Set<String> offloadedNames = new HashSet<>(store.listTablesToOffload());
        if (newest != null) {
            newest.tables().stream()
                    .filter(table -> table.runs() != null)
                    .forEach(table -> offloadedNames.add(table.name()));
        }
        long rewriteLimitBytes =
                newest == null ? Long.MAX_VALUE : store.getRewriteBackoff().takeLimitBytes(newest.timestamp());
        // After any abandoned attempt all chains are extended, since an increment may fit on disks that a rewrite does
        // not.
        boolean isRetry = newest != null && !store.isMarkedAt(newest.timestamp());
        policy = new ChainPolicy(
                isIncremental ? base : null,
                store.listTableSummaries(),
                isRetry ? 0 : rewriteLimitBytes,
                store.getPartSource().getMinOwnChainBytes());
        capture = store.beginCapture(table -> offloadedNames.contains(table.name()) || policy.needsFullCapture(table));
        store.getRewriteBackoff().recordAttempt(capture.timestamp(), policy.getRewrittenBytes());
        buffer = new PartBuffer(capture.timestamp());
        for (RowCapture table : capture.tables()) {
            if (table instanceof DeltaCapture delta
                    && offloadedNames.contains(table.getSummary().name())) {
                runWriters.add(new RunSetWriter(store, delta, !isRetry, buffer));
                laterWriters.add(runWriters.getLast()::writeSlice);
            } else {
                tableWriters.add(new TableWriter(table, policy, buffer));
            }
        }
        tableWriters.sort(Comparator.comparing(TableWriter::hasOwnChain));
        for (LogCapture log : capture.logs()) {
            // A log in memory holds no lease, so the parts of a checkpoint before the base may be gone.
            List<ChunkRun> runs = base != null || log.log().isOffloaded() ? log.runs() : List.of();
            logWriters.add(new LogWriter(log, runs, capture.timestamp(), !isRetry, buffer));
            laterWriters.add(logWriters.getLast()::writeSlice);
        }
        if (isComplete()) {
            capture.close();
        }
    }

    private static @Nullable CheckpointManifest selectBase(StateStore store, CheckpointManifest newest) {
        return store.confirmCheckpoint(newest) ? newest : store.findLeasedCheckpoint();
    }

    /** Returns the earlier checkpoint whose parts this one may refer to, or {@link ChunkLog#NO_LEASE}. */
    public long getReusedTimestamp() {
        return reusedTimestamp;
    }

    /** Returns whether the last slice found a read still in progress, so that the next should follow after a delay. */
    public boolean isWaiting() {
        return isWaiting;
    }

    public boolean isComplete() {
        return tableIndex == tableWriters.size() && laterWriters.isEmpty();
    }

    /** Does about half a millisecond of work, and returns the parts, of about 1 MB each, that it completed. */
    public List<byte[]> writeSlice() {
        checkState(
                !isClosed && store.isMarkedAt(capture.timestamp()),
                "the checkpoint at timestamp=%s was closed or superseded",
                capture.timestamp());
        if (tableIndex < tableWriters.size()) {
            writeRowBlocks();
        } else if (!laterWriters.isEmpty()) {
            SliceResult result = laterWriters.element().get();
            isWaiting = result == SliceResult.WAITING;
            if (result == SliceResult.COMPLETE) {
                laterWriters.remove();
            }
        }
        if (isComplete()) {
            close();
        }
        return buffer.takeSealedParts();
    }

    /** Returns the manifest, given a locator for each part in the order written. Any thread may call it. */
    public CheckpointManifest finish(List<byte[]> locators) {
        checkState(isComplete(), "the checkpoint at timestamp=%s is incomplete", capture.timestamp());
        checkArgument(
                locators.size() == buffer.getPartCount(),
                "locator count=%s differs from part count=%s",
                locators.size(),
                buffer.getPartCount());
        List<Part> rowParts = new ArrayList<>(policy.getSharedParts());
        rowParts.addAll(buffer.describeParts(0, sharedPartCount, locators));
        return new CheckpointManifest(
                capture.timestamp(),
                range,
                Stream.concat(
                                tableWriters.stream().map(writer -> writer.describe(capture.timestamp(), locators)),
                                runWriters.stream().map(writer -> writer.describeTable(capture.timestamp(), locators)))
                        .toList(),
                rowParts,
                logWriters.stream().map(writer -> writer.describe(locators)).toList(),
                metadata);
    }

    /** Stops copying rows on write. A complete checkpoint closes itself. */
    @Override
    public void close() {
        isClosed = true;
        runWriters.forEach(RunSetWriter::close);
        capture.close();
    }

    private void writeRowBlocks() {
        for (int writtenBytes = 0; writtenBytes < SLICE_BYTES && tableIndex < tableWriters.size(); ) {
            TableWriter table = tableWriters.get(tableIndex);
            int sizeBytes = table.writeBlock();
            writtenBytes += sizeBytes < 0 ? TABLE_COST_BYTES : Math.max(MIN_BLOCK_COST_BYTES, sizeBytes);
            tableIndex += sizeBytes < 0 ? 1 : 0;
            if (!table.hasOwnChain()) {
                sharedPartCount = buffer.getPartCount() + (buffer.isEmpty() ? 0 : 1);
            }
        }
        if (tableIndex == tableWriters.size()) {
            buffer.seal();
        }
    }
}
