package dev.lockstep.state.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.state.StateCapture;
import dev.lockstep.state.StateCapture.LogCapture;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a store's state at one timestamp in bounded slices, on the store's thread, while later steps run between the
 * slices. Call {@link #writeSlice} and store each returned part until {@link #isComplete}, then {@link #finish}; or
 * {@link #close} to abandon the checkpoint. Either must precede the store's next checkpoint or mark.
 *
 * <p>The content is logical, so the base may have been written by the other replica. The small tables come first, in
 * parts that they share, then the large ones and then the chunk logs.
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
    private final StateCapture capture;
    private final PartBuffer buffer;
    private final ChainPolicy policy;
    private final List<TableWriter> tableWriters = new ArrayList<>();
    private final List<LogWriter> logWriters = new ArrayList<>();
    private int tableIndex;
    private int logIndex;
    private int sharedPartCount;
    private boolean isClosed;

    /**
     * Starts a checkpoint between steps.
     *
     * @param base this shard's last complete checkpoint; everything is written again if it is null, or if the store
     *     has not tracked the changes since
     */
    public CheckpointWriter(StateStore store, ShardRange range, @Nullable CheckpointManifest base, byte[] metadata) {
        this.store = store;
        this.range = range;
        this.metadata = metadata;
        Map<String, List<ChunkRun>> baseRuns = new HashMap<>();
        boolean isIncremental = base != null && base.range().equals(range) && store.confirmCheckpoint(base.timestamp());
        if (base != null && isIncremental) {
            base.logs().forEach(log -> baseRuns.put(log.name(), log.runs()));
            isIncremental = base.timestamp() < store.getTimestamp();
        }
        long rewriteLimitBytes =
                base == null ? Long.MAX_VALUE : store.getRewriteBackoff().takeLimitBytes(base.timestamp());
        // After any abandoned attempt all chains are extended, since an increment may fit on disks that a rewrite does
        // not.
        boolean isRetry = base != null && !store.isMarkedAt(base.timestamp());
        policy = new ChainPolicy(
                isIncremental ? base : null, store.listTableSummaries(), isRetry ? 0 : rewriteLimitBytes);
        capture = store.beginCapture(policy::needsFullCapture);
        store.getRewriteBackoff().recordAttempt(capture.timestamp(), policy.getRewrittenBytes());
        buffer = new PartBuffer(capture.timestamp());
        capture.tables().forEach(table -> tableWriters.add(new TableWriter(table, policy, buffer)));
        tableWriters.sort(Comparator.comparing(TableWriter::hasOwnChain));
        for (LogCapture log : capture.logs()) {
            List<ChunkRun> runs = baseRuns.getOrDefault(log.log().getName(), List.of());
            logWriters.add(new LogWriter(log, runs, capture.timestamp(), buffer));
        }
    }

    /** Returns whether {@link #writeSlice} must wait for the deferred parts of a restore, because the base does not cover them. */
    public boolean needsDeferredParts() {
        return logWriters.stream().anyMatch(LogWriter::needsMissingChunks);
    }

    public boolean isComplete() {
        return tableIndex == tableWriters.size() && logIndex == logWriters.size();
    }

    /** Does about half a millisecond of work, and returns the parts, of about 1 MB each, that it completed. */
    public List<byte[]> writeSlice() {
        checkState(
                !isClosed && store.isMarkedAt(capture.timestamp()),
                "the checkpoint at timestamp=%s was closed or superseded",
                capture.timestamp());
        if (tableIndex < tableWriters.size()) {
            writeRowBlocks();
        } else if (logIndex < logWriters.size() && logWriters.get(logIndex).writeSlice()) {
            logIndex++;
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
                tableWriters.stream()
                        .map(writer -> writer.describe(capture.timestamp(), locators))
                        .toList(),
                rowParts,
                logWriters.stream().map(writer -> writer.describe(locators)).toList(),
                metadata);
    }

    /** Stops copying rows on write. A complete checkpoint closes itself. */
    @Override
    public void close() {
        isClosed = true;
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
