package dev.lockstep.state.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.state.RowCapture;
import dev.lockstep.state.StateCapture;
import dev.lockstep.state.StateCapture.LogCapture;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableCapture;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a store's state at one timestamp in bounded slices, on the store's thread, while later steps run between the
 * slices. Call {@link #writeSlice} and store each returned part until {@link #isComplete}, then {@link #finish}; or
 * {@link #close} to abandon the checkpoint. Either must precede the store's next checkpoint or mark.
 *
 * <p>The content is logical, so the base may have been written by the other replica. A row part is a sequence of
 *
 * <pre>
 * | table name | is removal | block bytes |
 * </pre>
 */
public final class CheckpointWriter implements AutoCloseable {
    private static final int MAX_CHAIN_LENGTH = 256;
    private static final int SLICE_BYTES = 96 << 10;

    private final StateStore store;
    private final ShardRange range;
    private final byte[] metadata;
    private final StateCapture capture;
    private final PartBuffer buffer;
    private final List<Part> baseRowParts;
    private final Map<String, Long> baseFullTimestamps = new HashMap<>();
    private final List<LogWriter> logWriters = new ArrayList<>();
    private int tableIndex;
    private int logIndex;
    private int rowPartCount;
    private boolean isClosed;

    /**
     * Starts a checkpoint between steps.
     *
     * @param base this shard's last complete checkpoint; everything is written again if it is null, or is not the
     *     store's previous mark
     */
    public CheckpointWriter(StateStore store, ShardRange range, @Nullable CheckpointManifest base, byte[] metadata) {
        this.store = store;
        this.range = range;
        this.metadata = metadata;
        Map<String, List<ChunkRun>> baseRuns = new HashMap<>();
        boolean isIncremental = false;
        if (base != null && base.range().equals(range) && store.isMarkedAt(base.timestamp())) {
            base.logs().forEach(log -> baseRuns.put(log.name(), log.runs()));
            base.tables().forEach(table -> baseFullTimestamps.put(table.name(), table.fullTimestamp()));
            isIncremental = base.timestamp() < store.getTimestamp() && canExtendChain(base.rowParts());
        }
        baseRowParts = isIncremental && base != null ? base.rowParts() : List.of();
        capture = store.beginCapture(!isIncremental);
        buffer = new PartBuffer(capture.timestamp());
        for (LogCapture log : capture.logs()) {
            List<ChunkRun> runs = baseRuns.getOrDefault(log.log().getName(), List.of());
            logWriters.add(new LogWriter(log, runs, capture.timestamp(), buffer));
        }
    }

    public boolean isComplete() {
        return tableIndex == capture.tables().size() && logIndex == logWriters.size();
    }

    /** Does about half a millisecond of work, and returns the parts, of about 1 MB each, that it completed. */
    public List<byte[]> writeSlice() {
        checkState(
                !isClosed && store.isMarkedAt(capture.timestamp()),
                "the checkpoint at timestamp=%s was closed or superseded",
                capture.timestamp());
        if (tableIndex < capture.tables().size()) {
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
        List<Part> rowParts = new ArrayList<>(baseRowParts);
        for (int partIndex = 0; partIndex < rowPartCount; partIndex++) {
            rowParts.add(buffer.describePart(partIndex, locators));
        }
        return new CheckpointManifest(
                capture.timestamp(),
                range,
                capture.tables().stream()
                        .map(RowCapture::getSummary)
                        .map(this::describeTable)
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
        for (int writtenBytes = 0;
                writtenBytes < SLICE_BYTES && tableIndex < capture.tables().size(); ) {
            RowCapture table = capture.tables().get(tableIndex);
            TableCapture.Block block = table.readBlock();
            if (block == null) {
                table.close();
                tableIndex++;
            } else {
                buffer.getWriter()
                        .writeString(table.getSummary().name())
                        .writeBoolean(block.isRemoval())
                        .writeBytes(block.bytes());
                writtenBytes += block.bytes().length;
            }
        }
        if (buffer.isFull() || tableIndex == capture.tables().size()) {
            buffer.seal();
            rowPartCount = buffer.getPartCount();
        }
    }

    private CheckpointManifest.Table describeTable(RowCapture.Summary table) {
        long fullTimestamp = table.isFull() ? capture.timestamp() : baseFullTimestamps.getOrDefault(table.name(), 0L);
        return new CheckpointManifest.Table(
                table.name(), table.layout(), table.isDeltaTable(), fullTimestamp, table.rowCount());
    }

    /** Bounds a restore to {@link #MAX_CHAIN_LENGTH} checkpoints and about twice the bytes of a full one. */
    private static boolean canExtendChain(List<Part> parts) {
        long balanceBytes = 0;
        for (Part part : parts) {
            balanceBytes += part.timestamp() == parts.getFirst().timestamp() ? part.sizeBytes() : -part.sizeBytes();
        }
        return balanceBytes > 0
                && parts.stream().mapToLong(Part::timestamp).distinct().count() < MAX_CHAIN_LENGTH;
    }
}
