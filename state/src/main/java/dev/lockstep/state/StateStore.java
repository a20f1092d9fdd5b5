package dev.lockstep.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WordArray;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.PartSource;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.chunk.ChunkPartCache;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.BlockHeap;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.state.memory.MemoryUse;
import dev.lockstep.state.memory.NativePoolMemory;
import dev.lockstep.state.memory.Residency;
import dev.lockstep.state.run.BlockIndexCache;
import dev.lockstep.state.run.HashRange;
import dev.lockstep.state.run.RunReader;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All durable state of one shard: named {@link RowTable}s, {@link DeltaTable}s and {@link ChunkLog}s. Names must be the
 * same on every shard and replica, and a name is never reused for other content while its table exists. One thread owns
 * a store, and calls {@link #beginStep} before the writes of each timestamp. Reads at earlier timestamps and
 * checkpoints run between steps.
 */
public final class StateStore implements AutoCloseable {
    /** How far back reads can go: the promised 60 s, plus the lead of a worker over the published timestamp. */
    public static final long HISTORY_MILLIS = 65_000;

    private static final long RECLAIM_INTERVAL_MILLIS = 1000;
    private static final long NO_MARK = -1;
    private static final Cleaner CLEANER = Cleaner.create();

    private final ValuePool pool;
    private final Allocator allocator;
    private final Cleaner.Cleanable cleanable;
    private final boolean ownsPool;
    private final NativePoolMemory poolMemory;
    private final BlockHeap undoHeap;
    private final BlockHeap bufferHeap;
    private final BlockHeap indexHeap;
    private final List<RowIndex> rowIndexes = new ArrayList<>();
    private final PartSource partSource;
    private final HashRange hashes;
    private final ChunkPartCache chunkParts;
    private final BlockIndexCache blockIndexes;
    private final ProbeBuffers probeBuffers = new ProbeBuffers();
    private final Map<String, RowTable> tables = new LinkedHashMap<>();
    private final Map<String, DeltaTable> deltaTables = new LinkedHashMap<>();
    private final Map<String, ChunkLog> logs = new LinkedHashMap<>();
    private final List<RowTable> versionedTables = new ArrayList<>();
    private final List<DeferredFree> deferredFrees = new ArrayList<>();
    private final List<ChunkLog> droppedLogs = new ArrayList<>();
    private final List<Pin> pins = new ArrayList<>();
    private final HistoryClock clock = new HistoryClock();
    private final RewriteBackoff rewriteBackoff = new RewriteBackoff();
    private long timestamp;
    private long horizon;
    private long dropHorizon;
    private long markTimestamp = NO_MARK;

    /** The checkpoint of the last mark that is known to be complete. */
    private @Nullable CheckpointManifest confirmedManifest;

    /** The checkpoint from whose runs tables or logs are read, or {@link ChunkLog#NO_LEASE}. */
    private long runTimestamp = ChunkLog.NO_LEASE;

    private @Nullable Pin capturePin;
    private SharedValueSize sharedValueSize = SharedValueSize.ZERO;

    /** Keeps a timestamp readable until it is closed. */
    public final class Pin implements AutoCloseable {
        private final long pinnedTimestamp;

        private Pin(long pinnedTimestamp) {
            this.pinnedTimestamp = pinnedTimestamp;
        }

        @Override
        public void close() {
            pins.remove(this);
        }
    }

    /** Frees a dropped table or log, once {@link #getDropHorizon} has passed {@code timestamp}, by slices until one returns true. */
    private record DeferredFree(long timestamp, BooleanSupplier slice) {}

    /** Creates an empty store with a pool under the budget. Its memory is freed by {@link #close}, or else when it becomes unreachable. */
    public StateStore(MemoryBudget budget) {
        this(null, budget);
    }

    /** Creates an empty store whose values are in {@code sharedPool}, if that is given. */
    public StateStore(@Nullable ValuePool sharedPool, MemoryBudget budget) {
        this(sharedPool, budget, PartSource.NONE, HashRange.ALL);
    }

    /** Creates an empty store for the rows with {@code hashes}, which offloads its history and reads it from {@code partSource}. */
    public StateStore(@Nullable ValuePool sharedPool, MemoryBudget budget, PartSource partSource, HashRange hashes) {
        this.hashes = hashes;
        this.partSource = partSource;

        this.blockIndexes = new BlockIndexCache(partSource);
        this.chunkParts = new ChunkPartCache(partSource, blockIndexes);
        this.allocator = new Allocator(budget);
        this.ownsPool = sharedPool == null;
        this.poolMemory = new NativePoolMemory(allocator);
        this.pool = sharedPool == null ? new ValuePool(poolMemory) : sharedPool;
        this.indexHeap = new BlockHeap(allocator, MemoryUse.INDEXES, Residency.WARM);
        this.undoHeap = new BlockHeap(allocator, MemoryUse.UNDO_LOGS, Residency.WARM);
        this.bufferHeap = new BlockHeap(allocator, MemoryUse.BUFFERS, Residency.COLD);
        // Every table refers to the pool and the probe buffers, so they are reachable for as long as any of the memory
        // is.
        this.cleanable = CLEANER.register(ownsPool ? pool : probeBuffers, countOpenStore(allocator));
    }

    /** Counts a store in its budget, and returns the action that closes it. */
    private static Runnable countOpenStore(Allocator allocator) {
        allocator.getBudget().addStoreCount(1);
        return () -> {
            allocator.close();
            allocator.getBudget().addStoreCount(-1);
        };
    }

    /** Returns an empty array under the budget, for derived state that no checkpoint holds. */
    public WordArray createWordArray() {
        return new WordArray(poolMemory);
    }

    /** Returns the memory for bytes that are written once and read soon, and may be too many for the Java heap. */
    public BlockHeap getBufferHeap() {
        return bufferHeap;
    }

    public PartSource getPartSource() {
        return partSource;
    }

    /** Returns the oldest checkpoint whose parts the store may read, or {@link ChunkLog#NO_LEASE}. */
    public long getLeasedTimestamp() {
        long leasedTimestamp = runTimestamp;
        for (ChunkLog log : Iterables.concat(logs.values(), droppedLogs)) {
            leasedTimestamp = Math.min(leasedTimestamp, log.getLeasedTimestamp());
        }
        return leasedTimestamp;
    }

    HashRange getHashes() {
        return hashes;
    }

    /** See {@link BlockIndexCache#getDecodedBlockCount}. */
    public long getDecodedBlockCount() {
        return blockIndexes.getDecodedBlockCount();
    }

    public RunReader createRunReader(TableLayout layout) {
        return new RunReader(layout, pool, blockIndexes);
    }

    public ValuePool getPool() {
        return pool;
    }

    /** Returns the timestamp of the current or last step. */
    public long getTimestamp() {
        return timestamp;
    }

    /** Returns the reading at a readable timestamp of the clock that measures the history, which leaves out the cluster's outages. */
    public long getClockMillis(long readableTimestamp) {
        return clock.getMillisAt(readableTimestamp);
    }

    /** Returns the oldest timestamp that can be read or pinned. */
    public long getHorizon() {
        return horizon;
    }

    /** Returns a recent measurement. */
    public SharedValueSize getSharedValueSize() {
        return sharedValueSize;
    }

    /** Returns the oldest pinned timestamp, or {@link Long#MAX_VALUE}. */
    public long getPinnedTimestamp() {
        long oldestTimestamp = Long.MAX_VALUE;
        for (Pin pin : pins) {
            oldestTimestamp = Math.min(oldestTimestamp, pin.pinnedTimestamp);
        }
        return oldestTimestamp;
    }

    /** Returns the timestamp before which a dropped table is no longer readable. It is at least the horizon. */
    public long getDropHorizon() {
        return Math.max(horizon, dropHorizon);
    }

    /** Lets later steps free the tables that were dropped before {@code newDropHorizon}. */
    public void advanceDropHorizon(long newDropHorizon) {
        dropHorizon = Math.max(dropHorizon, newDropHorizon);
    }

    /** Starts a timestamp that is not catching up with the sequencers' clock. */
    public void beginStep(long newTimestamp) {
        beginStep(newTimestamp, 0);
    }

    /**
     * Starts the writes of a timestamp, and frees the history that has become too old.
     *
     * @param catchUpMillis the sequencers' clock if the timestamp is catching up with it, and otherwise 0
     */
    public void beginStep(long newTimestamp, long catchUpMillis) {
        checkArgument(newTimestamp >= timestamp, "timestamp=%s is below the last one, %s", newTimestamp, timestamp);
        long newHorizon = Math.min(timestamp, clock.advanceTo(newTimestamp, catchUpMillis, HISTORY_MILLIS));
        horizon = Math.max(horizon, Math.min(newHorizon, getPinnedTimestamp()));
        if (timestamp / RECLAIM_INTERVAL_MILLIS != newTimestamp / RECLAIM_INTERVAL_MILLIS) {
            reclaimRemovedRows();
            sharedValueSize = tables.values().stream()
                    .map(table -> table.getTracker().getSharedValueBytes())
                    .map(cellBytes ->
                            new SharedValueSize(Math.min(cellBytes, getPool().getSizeBytes()), cellBytes))
                    .reduce(SharedValueSize.ZERO, SharedValueSize::addSize);
        }
        long elapsedMillis = newTimestamp - timestamp;
        timestamp = newTimestamp;
        allocator.rebalance();
        chunkParts.beginStep(timestamp);
        deltaTables.values().forEach(table -> table.beginStep(elapsedMillis));
        for (RowTable table : versionedTables) {
            table.getStorage().continueWidening();
            beginUndoStep(table);
        }
        logs.values().forEach(log -> log.beginStep(timestamp, horizon));
        deferredFrees.removeIf(
                free -> free.timestamp() < getDropHorizon() && free.slice().getAsBoolean());
    }

    /** Returns whether the memory budget has room for {@code sizeBytes} more. */
    public boolean hasMemoryRoom(long sizeBytes) {
        return allocator.hasRoom(sizeBytes);
    }

    /** See {@link Allocator#rebalance}; {@link #beginStep} does this too. */
    public void rebalanceMemory() {
        allocator.rebalance();
    }

    /** Makes restored content the state at {@code restoredTimestamp}, with no history before it. */
    public void resetHistory(long restoredTimestamp) {
        horizon = restoredTimestamp;
        updateRunTimestamp(restoredTimestamp);
        beginStep(restoredTimestamp);
    }

    public Pin pin(long pinnedTimestamp) {
        checkArgument(pinnedTimestamp >= horizon, "timestamp=%s is below horizon=%s", pinnedTimestamp, horizon);
        Pin pin = new Pin(pinnedTimestamp);
        pins.add(pin);
        return pin;
    }

    /**
     * Returns the table with this name, creating it if needed. The layout of an existing table must be equal, except
     * that versioning can be turned on; the table is then readable from the end of the current step.
     */
    public RowTable openTable(String name, TableLayout layout) {
        RowTable table = tables.computeIfAbsent(name, _ -> new RowTable(this, name, layout));
        checkArgument(
                table.getLayout().withVersioning(false).equals(layout.withVersioning(false)),
                "table=%s has layout=%s, not %s",
                name,
                table.getLayout(),
                layout);
        if (layout.isVersioned() && table.getUndoLog() == null) {
            table.setUndoLog(new UndoLog(undoHeap, pool));
            versionedTables.add(table);
            beginUndoStep(table);
        }
        return table;
    }

    /** Returns a new, empty index of a versioned table, whose key words have {@code orders}. The step's writes must be complete. */
    public RowIndex createRowIndex(RowTable table, List<LongComparator> orders, RowIndex.KeyReader keyReader) {
        rowIndexes.add(new RowIndex(this, indexHeap, table, orders, keyReader));
        return rowIndexes.getLast();
    }

    public List<RowIndex> listRowIndexes() {
        return List.copyOf(rowIndexes);
    }

    /** Lets later steps free an index. */
    public void dropRowIndex(RowIndex index) {
        rowIndexes.remove(index);
        deferredFrees.add(new DeferredFree(Long.MIN_VALUE, index::freeSlice));
    }

    /** Returns an empty table that no checkpoint holds. */
    public RowTable createTemporaryTable(TableLayout layout) {
        return new RowTable(this, "temporary", layout);
    }

    /** Lets later steps free a result of {@link #createTemporaryTable}. */
    public void dropTemporaryTable(RowTable table) {
        deferredFrees.add(new DeferredFree(Long.MIN_VALUE, table::freeSlice));
    }

    public @Nullable RowTable findTable(String name) {
        return tables.get(name);
    }

    public Collection<RowTable> getTables() {
        return Collections.unmodifiableCollection(tables.values());
    }

    /** Describes the row tables and the delta tables. */
    public List<TableSummary> listTableSummaries() {
        return Stream.concat(
                        tables.values().stream().map(RowTable::getSummary),
                        deltaTables.values().stream().map(DeltaTable::getSummary))
                .toList();
    }

    /** Removes a table if it exists; later steps free it. A versioned table stays readable at the timestamps so far. */
    public void dropTable(String name) {
        RowTable table = tables.remove(name);
        if (table != null) {
            long lastReadableTimestamp = versionedTables.remove(table) ? timestamp : Long.MIN_VALUE;
            deferredFrees.add(new DeferredFree(
                    lastReadableTimestamp, () -> !table.getTracker().isCapturing() && table.freeSlice()));
        }
    }

    /** Removes and frees a table before the first step. */
    public void discardTable(String name) {
        dropTable(name);
        while (!deferredFrees.isEmpty()) {
            deferredFrees.removeIf(free -> free.slice().getAsBoolean());
        }
    }

    /** Returns the delta table with this name, creating it if needed. Its layout must have a group width. */
    public DeltaTable openDeltaTable(String name, TableLayout layout) {
        DeltaTable table = deltaTables.computeIfAbsent(name, _ -> new DeltaTable(this, name, layout));
        checkArgument(
                table.getLayout().equals(layout), "table=%s has layout=%s, not %s", name, table.getLayout(), layout);
        return table;
    }

    /** Removes a delta table if it exists; later steps free it. */
    public void dropDeltaTable(String name) {
        DeltaTable table = deltaTables.remove(name);
        if (table != null) {
            deferredFrees.add(new DeferredFree(Long.MIN_VALUE, table::freeSlice));
        }
    }

    /** Returns the chunk log with this name, creating it if needed. The name of a dropped log is not reused. */
    public ChunkLog openLog(String name) {
        return logs.computeIfAbsent(
                name, _ -> new ChunkLog(allocator, this::createWordArray, chunkParts, name, timestamp));
    }

    /** Removes a chunk log if it exists, and frees it once no checkpoint can still be reading it. */
    public void dropLog(String name) {
        ChunkLog log = logs.remove(name);
        if (log != null) {
            long dropTimestamp = timestamp;
            droppedLogs.add(log);
            deferredFrees.add(new DeferredFree(timestamp, () -> {
                if (dropTimestamp >= horizon) {
                    return false;
                }
                log.free();
                droppedLogs.remove(log);
                return true;
            }));
        }
    }

    /** Returns the native memory of all tables and logs. */
    public long getSizeBytes() {
        return tables.values().stream().mapToLong(RowTable::getSizeBytes).sum()
                + deltaTables.values().stream()
                        .mapToLong(DeltaTable::getMemoryBytes)
                        .sum()
                + rowIndexes.stream().mapToLong(RowIndex::getSizeBytes).sum()
                + logs.values().stream()
                        .mapToLong(
                                log -> log.getMemoryBytes() + log.getIndexes().getMemoryBytes())
                        .sum();
    }

    public RewriteBackoff getRewriteBackoff() {
        return rewriteBackoff;
    }

    /** Returns whether the last mark is at {@code checkpointTimestamp}. */
    public boolean isMarkedAt(long checkpointTimestamp) {
        return markTimestamp == checkpointTimestamp;
    }

    /**
     * Sets a mark at the current timestamp without writing a checkpoint: the other replica writes this one, and this
     * replica can then write the next as an increment to it. Any open capture must be closed first.
     */
    public void markCheckpoint() {
        tables.values().forEach(table -> table.getTracker().mark());
        deltaTables.values().forEach(DeltaTable::mark);
        logs.values().forEach(ChunkLog::mark);
        capturePin = null;
        markTimestamp = timestamp;
    }

    /**
     * Notes that a checkpoint is complete, and returns whether the next capture is relative to it. The changes before
     * a mark are kept until it is confirmed, so an abandoned checkpoint only makes the next increment longer. An
     * open capture still needs those changes, so the call has no effect then.
     */
    public boolean confirmCheckpoint(CheckpointManifest manifest) {
        if (manifest.timestamp() == markTimestamp && !isConfirmed(markTimestamp) && !pins.contains(capturePin)) {
            tables.values().forEach(table -> table.getTracker().confirmMark());
            Map<String, CheckpointManifest.Table> entries =
                    Maps.uniqueIndex(manifest.tables(), CheckpointManifest.Table::name);
            deltaTables.forEach((name, table) -> {
                CheckpointManifest.Table entry = entries.get(name);
                table.confirmMark(entry == null ? null : entry.runs());
            });
            for (CheckpointManifest.Log entry : manifest.logs()) {
                ChunkLog log = logs.get(entry.name());
                if (log != null) {
                    log.confirmMark(entry, markTimestamp);
                }
            }
            blockIndexes.retainParts(manifest.getParts());
            confirmedManifest = manifest;
            updateRunTimestamp(markTimestamp);
        }
        return isConfirmed(manifest.timestamp());
    }

    private boolean isConfirmed(long checkpointTimestamp) {
        return confirmedManifest != null && confirmedManifest.timestamp() == checkpointTimestamp;
    }

    /** Returns the checkpoint from whose runs tables or logs are read, or {@link ChunkLog#NO_LEASE}. */
    public long getRunTimestamp() {
        return runTimestamp;
    }

    /** Returns the last confirmed checkpoint if the store reads its runs, and therefore holds a lease on it. */
    public @Nullable CheckpointManifest findLeasedCheckpoint() {
        return isConfirmed(runTimestamp) ? confirmedManifest : null;
    }

    private void updateRunTimestamp(long checkpointTimestamp) {
        boolean readsRuns = deltaTables.values().stream().anyMatch(DeltaTable::isOffloaded)
                || logs.values().stream().anyMatch(ChunkLog::isOffloaded);
        runTimestamp = readsRuns ? checkpointTimestamp : ChunkLog.NO_LEASE;
    }

    /** Returns the names of the delta tables that the next checkpoint is to hold as runs. */
    public List<String> listTablesToOffload() {
        return deltaTables.values().stream()
                .filter(DeltaTable::needsRuns)
                .map(DeltaTable::getName)
                .toList();
    }

    /** Sets a mark, and returns the changes since the confirmed checkpoint, or all rows of the tables that need it. */
    public StateCapture beginCapture(Predicate<TableSummary> needsFullCapture) {
        BlockBuffer.Encoder encoder = new BlockBuffer.Encoder(this);
        List<RowCapture> tableCaptures = new ArrayList<>();
        for (RowTable table : tables.values()) {
            // Local rows are merged by addition when they are restored, which an increment cannot express.
            boolean isFull = table.getLayout().partitioning().equals(Partitioning.LOCAL)
                    || needsFullCapture.test(table.getSummary());
            tableCaptures.add(table.getTracker().beginCapture(table, encoder, isFull));
        }
        for (DeltaTable table : deltaTables.values()) {
            tableCaptures.add(table.beginCapture(encoder, needsFullCapture.test(table.getSummary())));
        }
        List<StateCapture.LogCapture> logCaptures = new ArrayList<>();
        for (ChunkLog log : logs.values()) {
            logCaptures.add(new StateCapture.LogCapture(
                    log, log.getSequenceLimit(), log.getRowCount(), log.listRuns(), log.mark()));
        }
        markTimestamp = timestamp;
        capturePin = pin(timestamp);
        return new StateCapture(timestamp, tableCaptures, logCaptures, capturePin);
    }

    /** Frees all native memory without reading it, as it may be corrupt. The store's tables and logs must not be used afterward. */
    @Override
    public void close() {
        versionedTables.forEach(table -> table.setUndoLog(null));
        tables.values().forEach(RowTable::freeMemory);
        tables.clear();
        deltaTables.values().forEach(DeltaTable::freeMemory);
        deltaTables.clear();
        versionedTables.clear();
        logs.values().forEach(ChunkLog::freeChunks);
        logs.clear();
        deferredFrees.clear();
        if (ownsPool) {
            pool.detachMemory();
        }
        cleanable.clean();
    }

    public Allocator getAllocator() {
        return allocator;
    }

    ProbeBuffers getProbeBuffers() {
        return probeBuffers;
    }

    private void reclaimRemovedRows() {
        long reusableBytes = poolMemory.getReusableBytes();
        for (RowTable table : tables.values()) {
            table.shrinkIfEmpty();
            reusableBytes += table.getReusableBytes();
        }
        allocator.setReusableBytes(reusableBytes);
    }

    private void beginUndoStep(RowTable table) {
        UndoLog undoLog = table.getUndoLog();
        if (undoLog != null) {
            undoLog.beginStep(timestamp, table.getStorage().getRowLimit(), horizon);
        }
    }
}
