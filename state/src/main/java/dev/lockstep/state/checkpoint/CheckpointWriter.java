package dev.lockstep.state.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.state.DeltaCapture;
import dev.lockstep.state.RowCapture;
import dev.lockstep.state.StateCapture;
import dev.lockstep.state.StateCapture.LogCapture;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.run.RunSetWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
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
    private final StateCapture capture;
    private final PartBuffer buffer;
    private final ChainPolicy policy;
    private final List<Part> droppedParts;
    private final List<TableWriter> tableWriters = new ArrayList<>();
    private final List<RunSetWriter> runWriters = new ArrayList<>();
    private final List<LogWriter> logWriters = new ArrayList<>();

    /** What follows the tables' chains. Each writes a slice and returns whether it is complete. */
    private final Queue<BooleanSupplier> laterWriters = new ArrayDeque<>();

    private int tableIndex;

    private int sharedPartCount;
    private boolean isClosed;

    /**
     * Starts a checkpoint between steps.
     *
     * @param base the last complete checkpoint, after a rescaling any shard's; everything is written again if it is null, or if the store
     *     has not tracked the changes since
     */
    public CheckpointWriter(StateStore store, ShardRange range, @Nullable CheckpointManifest base, byte[] metadata) {
        this.store = store;
        this.range = range;
        this.metadata = metadata;
        boolean isIncremental = base != null
                && base.range().equals(range)
                && store.confirmCheckpoint(base)
                && base.timestamp() < store.getTimestamp();
        Set<String> offloadedNames = new HashSet<>(store.listTablesToOffload());
        if (base != null) {
            base.tables().stream()
                    .filter(table -> table.runs() != null)
                    .forEach(table -> offloadedNames.add(table.name()));
        }
        policy = new ChainPolicy(isIncremental ? base : null);
        capture = store.beginCapture(table -> offloadedNames.contains(table.name()) || policy.needsFullCapture(table));
        buffer = new PartBuffer(capture.timestamp());
        // Only the base checkpoint's parts are retained. After a rescaling, other shards' manifests list them.
        Set<ByteBuffer> basePartKeys = base == null ? Set.of() : base.collectPartKeys();
        boolean usesBaseRuns = base != null && base.timestamp() == store.getRunTimestamp();
        Predicate<Part> isRetained = part -> usesBaseRuns || basePartKeys.contains(part.getKey());
        droppedParts = store.listDroppedParts().stream()
                .filter(part -> basePartKeys.contains(part.getKey()))
                .toList();
        for (RowCapture table : capture.tables()) {
            if (table instanceof DeltaCapture delta
                    && offloadedNames.contains(table.getSummary().name())) {
                RunSetWriter writer = new RunSetWriter(store, delta, isRetained, buffer);
                runWriters.add(writer);
                laterWriters.add(writer::writeSlice);
            } else {
                tableWriters.add(new TableWriter(table, policy, buffer));
            }
        }
        tableWriters.sort(Comparator.comparing(TableWriter::hasOwnChain));
        for (LogCapture log : capture.logs()) {
            LogWriter writer = new LogWriter(log, isRetained, capture.timestamp(), buffer);
            logWriters.add(writer);
            laterWriters.add(writer::writeSlice);
        }
        if (isComplete()) {
            capture.close();
        }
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
        } else if (!laterWriters.isEmpty() && laterWriters.element().getAsBoolean()) {
            laterWriters.remove();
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
                droppedParts,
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
