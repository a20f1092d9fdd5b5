package dev.lockstep.state;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.index.KeyIndex;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.index.RowStorage;
import dev.lockstep.state.memory.CorruptStateException;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.state.run.HashRange;
import dev.lockstep.state.run.RowList;
import dev.lockstep.state.run.RowPositions;
import dev.lockstep.state.run.RunReader;
import dev.lockstep.state.run.RunSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap multimap for state that is written far more often than it is read. Its content is the sum of the appended
 * rows: value columns add up by key, and a key whose sums are 0 is absent. Replicas agree only on that sum.
 *
 * <p>A row is appended to the bucket of its group key, which costs one cache miss and no comparison. A bucket is
 * consolidated each time that it has about doubled, or sooner if lookups find its rows often, and is split while it is large. A lookup scans the bucket, so a bucket
 * that is looked up often is split further. An incremental checkpoint is the rows appended since the last one.
 *
 * <p>A large table is offloaded: its checkpoints are runs, and the buckets keep only the rows since the last one. While its {@link
 * LookupRate} is high and memory is free, the buckets also cache the ranges of the runs that lookups hit.
 */
public final class DeltaTable {
    /** A bucket that is scanned more often than this between two rewrites is split. */
    private static final int LOOKUPS_PER_SPLIT = 4;

    private static final int PREFETCHED_GROUP_COUNT = 32;
    private static final int FREE_SLICE_ROW_COUNT = 1 << 15;
    private static final int MIN_EVICTED_ROW_COUNT = 4096;
    private static final int EVICTED_ROWS_PER_APPENDED_ROW = 4;

    /** After a burst, the pages are compacted once their memory is this many times what a checkpoint interval needs. */
    private static final int COMPACTION_RATIO = 3;

    /** Compaction happens within one step, so it copies at most this much. */
    private static final long MAX_COMPACTED_BYTES = 32 << 20;

    /** The heap of a leaf with few pages, its parent, and its entries in the directory and the marks. */
    private static final int BUCKET_BYTES = 350;

    /** Runs are cached only while one part in this many of the memory budget is free. */
    private static final int FREE_MEMORY_DIVISOR = 8;

    private final String name;
    private final TableLayout layout;
    private final int width;
    private final ValuePool pool;
    private final ProbeBuffers buffers;
    private final HashRange ownHashes;
    private final BucketTrie trie;
    private final BucketPages pages;
    private final BucketMarks marks = new BucketMarks();
    private final List<Bucket> fullBuckets = new ArrayList<>();
    private final StateStore store;
    private final LookupRate lookupRate = new LookupRate();
    private final RowList runRows;
    private final BucketRewriter rewriter;

    /** Copies of the offloaded or consolidated rows that lookups have found. Their ids are the complements of their indexes. */
    private final RowStorage foundRows;

    private @Nullable DeltaCapture capture;
    private @Nullable OffloadedRows offloaded;

    /** The leaves below this index may have obsolete rows. */
    private int evictionLimit;

    private int stepRowCount;
    private int chargedBucketCount;
    private boolean isCompactionDue;

    /** Adds up rows with equal keys. The owner supplies it, because only the owner knows how values add. */
    public interface Consolidator {
        /**
         * Consolidates in place the rows that lie back to back in {@code words[from..to)}, keeps the reference counts of
         * their handles right, and returns the new end.
         */
        int consolidateRows(long[] words, int from, int to);
    }

    DeltaTable(StateStore store, String name, TableLayout layout) {
        this.name = name;
        this.layout = layout;
        this.width = layout.getWidth();
        this.pool = store.getPool();
        this.buffers = store.getProbeBuffers();
        this.pages = new BucketPages(store, width);
        this.store = store;
        this.ownHashes = RowPositions.isPartitionedByGroup(layout) ? store.getHashes() : HashRange.ALL;
        this.trie = new BucketTrie(ownHashes);
        this.runRows = new RowList(layout, pool);
        this.rewriter = new BucketRewriter(store, layout, trie, pages, marks);
        this.foundRows = new RowStorage(store.getAllocator(), width);
    }

    public String getName() {
        return name;
    }

    public TableLayout getLayout() {
        return layout;
    }

    /** Returns the number of stored rows, which depends on when buckets were last consolidated. */
    public long getRowCount() {
        return pages.getRowCount() + (offloaded == null ? 0 : offloaded.getRowCount());
    }

    /** Returns the bytes in memory and in runs. */
    public long getSizeBytes() {
        return getMemoryBytes() + (offloaded == null ? 0 : offloaded.getSizeBytes());
    }

    public long getMemoryBytes() {
        return pages.getSizeBytes();
    }

    /** Until this is called, as during a restore, buckets are split but not consolidated. */
    public void setConsolidator(Consolidator newConsolidator) {
        rewriter.setConsolidator(newConsolidator);
    }

    /** Prepares a table that is still empty for a restore of {@code rowCount} rows. */
    public void reserveRows(int rowCount) {
        if (pages.getRowCount() == 0) {
            rewriter.reserveRows(rowCount);
        }
    }

    /** Adds the rows of a checkpoint's runs by reference, before the first mark. */
    public void restoreRuns(RunSet runs) {
        setRuns(
                offloaded == null
                        ? runs
                        : new RunSet(
                                Stream.concat(getRuns().listRuns().stream(), runs.listRuns().stream())
                                        .toList(),
                                List.of()));
    }

    /** Appends {@code count} rows, given as one array per key and value column. */
    public void appendRows(long[][] columns, int count) {
        lookupRate.addAppendedRows(count);
        stepRowCount += count;
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            appendBlock(columns, from, Math.min(KeyIndex.BLOCK_SIZE, count - from));
            for (int index = 0; index < fullBuckets.size(); index++) {

                rewriter.rewriteBucket(fullBuckets.get(index));
            }
            fullBuckets.clear();
        }
        chargeBuckets(trie.getLeafCount());
    }

    /** Invalidates the ids that {@link #findRows} has listed, and reuses the memory of their rows. */
    public void clearFoundRows() {
        if (foundRows.getRowLimit() > 0) {
            foundRows.clear();
        }
    }

    /** Returns the number of rows that lookups have copied since {@link #clearFoundRows}. */
    public int getFoundRowCount() {
        return foundRows.getRowLimit();
    }

    /**
     * Passes the ids of the rows with this group key to {@code visitor}, one range of positions at a time, so that the heap does not
     * grow with the group. All rows with equal keys are in one range. The ids are valid until the next split or append, which the
     * visitor must not cause.
     *
     * @param rowBuffer is overwritten for each range
     */
    public void findRows(long[] groupKey, IntArrayList rowBuffer, Consumer<IntArrayList> visitor) {
        lookupRate.addLookup();
        trie.forEachLeaf(hashGroupKey(groupKey), leaf -> {
            rowBuffer.clear();
            scanBucket(leaf, groupKey, rowBuffer);
            if (leaf.isOffloaded) {
                findOffloadedRows(leaf, groupKey, rowBuffer, visitor);
            } else {
                lookupRate.addFoundRows(rowBuffer.size());
                scheduleRewrite(leaf, rowBuffer.size());
                visitor.accept(rowBuffer);
            }
        });
    }

    /** Has the leaf's next page consolidate it, once its unconsolidated rows have cost the lookups more than that would. */
    private void scheduleRewrite(Bucket leaf, int foundCount) {
        if (foundCount >= BucketRewriter.MIN_BUCKET_ROWS && leaf.rewriteCount > 0) {
            int rowCount = pages.getRowCount(leaf);
            leaf.foundAppendedCount += (int) ((long) foundCount * (rowCount - leaf.rewrittenRowCount) / rowCount);
            leaf.rewriteCount = leaf.foundAppendedCount > rowCount ? 0 : leaf.rewriteCount;
        }
    }

    /** Visits the group's rows of the runs in the range of {@code leaf}, together with the leaf's own, which {@code rowBuffer} has. */
    private void findOffloadedRows(
            Bucket leaf, long[] groupKey, IntArrayList rowBuffer, Consumer<IntArrayList> visitor) {
        int[] leafRows = rowBuffer.toIntArray();
        long[] positions =
                Arrays.stream(leafRows).mapToLong(this::computePosition).toArray();
        int groupHash = hashGroupKey(groupKey);
        OffloadedRows runs = requireNonNull(offloaded);
        runs.countLookup(groupHash);
        long groupStart = RowPositions.getGroupStart(groupHash);
        long end = Math.min(leaf.getPositionLimit(), groupStart + RowPositions.GROUP_SPAN);
        for (long from = Math.max(leaf.fromPosition, groupStart), to; from < end; from = to) {
            RunReader.RangeRead read = runs.openPrefix(from, end);
            to = read.getToPosition();
            rowBuffer.clear();
            for (int index = 0; index < leafRows.length; index++) {
                if (positions[index] >= from && positions[index] < to) {
                    rowBuffer.add(leafRows[index]);
                }
            }
            read.readRows(groupKey, runRows);
            moveFoundRows(rowBuffer);
            lookupRate.addFoundRows(rowBuffer.size());
            visitor.accept(rowBuffer);
        }
    }

    /** Replaces the ids that {@link #findRows} has passed to its visitor by those of consolidated copies. The table does not change. */
    public void consolidateFoundRows(IntArrayList rows) {
        int offset = runRows.addRows(rows.size());
        long[] words = runRows.getWords();
        for (int index = 0; index < rows.size(); index++) {
            long address = getAddress(rows.getInt(index));
            for (int column = 0; column < width; column++) {
                words[offset++] = Memory.getWord(address, column);
            }
        }
        rows.clear();
        runRows.consolidateRows(getConsolidator());
        moveFoundRows(rows);
    }

    private long computePosition(int row) {
        long[] key = buffers.getBucketWords(layout.keyWidth());
        Memory.getWords(pages.getAddress(row), key, 0, layout.keyWidth());
        return RowPositions.computePosition(key, 0, layout, pool);
    }

    private void moveFoundRows(IntArrayList rows) {
        for (int index = 0; index < runRows.getRowCount(); index++) {
            int row = foundRows.allocateUninitializedRow();
            long address = foundRows.getAddress(row);
            for (int column = 0; column < width; column++) {
                Memory.putWord(address, column, runRows.getWords()[index * width + column]);
            }
            rows.add(~row);
        }
        runRows.clear();
    }

    /**
     * Loads the small buckets of some group keys from index {@code from} on, with their cache misses and their reads of runs overlapped, and returns
     * the index after the last of them.
     */
    public int prefetchGroups(long[][] keyColumns, int from, int to) {
        int count = Math.min(PREFETCHED_GROUP_COUNT, to - from);
        int[] leafIndexes = hashGroupKeys(keyColumns, from, count);
        if (offloaded != null) {
            IntArrayList groupHashes = new IntArrayList(leafIndexes, 0, count);
            groupHashes.removeIf((int hash) -> !findFirstLeaf(hash).isOffloaded || isLoadDue(hash));
            offloaded.prefetchGroups(groupHashes);
        }
        for (int index = 0; index < count; index++) {
            leafIndexes[index] = Math.max(0, trie.findLeafIndex(leafIndexes[index]));
        }
        Bucket[] buckets = new Bucket[count];
        for (int index = 0; index < count; index++) {
            buckets[index] = trie.getLeaves().get(leafIndexes[index]);
        }
        pages.prefetchSmallBuckets(buckets);
        return from + count;
    }

    /** Returns whether the group's bucket has been scanned often enough to repay {@link #splitBucket}. */
    public boolean isSplitDue(long[] groupKey) {
        int groupHash = hashGroupKey(groupKey);
        Bucket bucket = findFirstLeaf(groupHash);
        return (bucket.isOffloaded && isLoadDue(groupHash)) || isScannedOften(bucket);
    }

    /** Makes later lookups of this group, and of those near it, read no runs and scan fewer rows. */
    public void splitBucket(long[] groupKey) {
        int groupHash = hashGroupKey(groupKey);
        if (offloaded != null && findFirstLeaf(groupHash).isOffloaded && isLoadDue(groupHash)) {
            loadRange(offloaded, RowPositions.getGroupStart(groupHash));
        }
        Bucket bucket = findFirstLeaf(groupHash);
        if (isScannedOften(bucket)) {
            rewriter.splitBucket(bucket);
        }
        chargeBuckets(trie.getLeafCount());
    }

    /** The runs cost more than the scan of an offloaded bucket, so splitting that would gain little. */
    private boolean isScannedOften(Bucket bucket) {
        return !bucket.isOffloaded
                && bucket.lookupCount > LOOKUPS_PER_SPLIT
                && pages.getRowCount(bucket) > BucketRewriter.MIN_BUCKET_ROWS
                && getBudget().getHeap().hasBucketRoom();
    }

    private boolean isLoadDue(int groupHash) {
        return lookupRate.isExceeded() && requireNonNull(offloaded).isLookedUpOften(groupHash) && hasCacheCapacity();
    }

    private boolean hasCacheCapacity() {
        return store.hasMemoryRoom(getBudget().getLimitBytes() / FREE_MEMORY_DIVISOR)
                && getBudget().getHeap().hasRunCacheRoom();
    }

    private MemoryBudget getBudget() {
        return store.getAllocator().getBudget();
    }

    private void chargeBuckets(int bucketCount) {
        if (bucketCount != chargedBucketCount) {
            store.getAllocator().addBucketBytes((long) (bucketCount - chargedBucketCount) * BUCKET_BYTES);
            chargedBucketCount = bucketCount;
        }
    }

    /** Loads the largest node around a group that is small enough. A very large group stays in the runs. */
    private void loadRange(OffloadedRows runs, long groupStart) {
        Bucket node = trie.getRoot();
        RunReader.RangeRead read = runs.tryOpenNode(node);
        while (read == null && node.depth < RowPositions.GROUP_HASH_BITS) {
            if (node.children == null) {
                rewriter.splitLeaf(node);
            }
            node = requireNonNull(node.children)[node.selectChild(groupStart)];
            read = runs.tryOpenNode(node);
        }
        if (read != null) {
            read.readRows(runRows);
            rewriter.loadRows(node, runRows);
            runRows.clear();
        }
    }

    private Bucket findFirstLeaf(int groupHash) {
        int leafIndex = trie.findLeafIndex(groupHash);
        return leafIndex == BucketTrie.DEEPER
                ? trie.findLeaf(RowPositions.getGroupStart(groupHash))
                : trie.getLeaves().get(leafIndex);
    }

    /** Returns the address of a row that {@link #findRows} listed, for {@link Memory} to read. */
    public long getAddress(int row) {
        return row >= 0 ? pages.getAddress(row) : foundRows.getAddress(~row);
    }

    private void appendBlock(long[][] columns, int from, int count) {
        int[] leafIndexes = hashGroupKeys(columns, from, count);
        trie.findLeafIndexes(leafIndexes, count);
        for (int index = 0; index < count; index++) {
            if (leafIndexes[index] == BucketTrie.DEEPER) {
                leafIndexes[index] = trie.findLeaf(
                                RowPositions.computePosition(gatherKey(columns, from + index), 0, layout, pool))
                        .index;
            }
        }
        int pageCount = pages.appendRows(leafIndexes, count, buffers.relatedRows);
        addPages(leafIndexes, buffers.relatedRows, pageCount);
        for (int column = 0; column < width; column++) {
            buffers.handles.retainAll(columns[column], from, from + count, pool);
            Memory.scatterWords(buffers.addresses, count, column, columns[column], from);
        }
    }

    /** Adds new pages to their buckets, and lists the buckets that are due for a rewrite. */
    private void addPages(int[] leafIndexes, int[] newPages, int count) {
        for (int index = 0; index < count; index++) {
            Bucket bucket = trie.getLeaves().get(leafIndexes[index]);
            if (bucket.pages.size() * BucketPages.PAGE_ROWS
                    >= Math.max(BucketRewriter.MIN_BUCKET_ROWS, bucket.rewriteCount)) {
                bucket.rewriteCount = Integer.MAX_VALUE;
                fullBuckets.add(bucket);
            }
            bucket.pages.add(newPages[index]);
        }
    }

    private void scanBucket(Bucket bucket, long[] groupKey, IntArrayList rows) {
        int count = pages.getRowCount(bucket);
        bucket.lookupCount++;
        int start = bucket.isOffloaded ? marks.getBaseIndex(bucket.index) : 0;
        if (bucket.pages.size() > BucketPages.MAX_SMALL_PAGE_COUNT) {
            pages.prefetchPages(bucket);
        }
        for (int from = start & -BucketPages.PAGE_ROWS; from < count; from += BucketPages.PAGE_ROWS) {
            int firstRow = BucketPages.getRow(bucket, from);
            long address = pages.getAddress(firstRow);
            for (int index = Math.max(0, start - from), end = Math.min(BucketPages.PAGE_ROWS, count - from);
                    index < end;
                    index++) {
                long rowAddress = address + (long) index * width * Long.BYTES;
                if (groupKey.length == 0
                        || (Memory.getLong(rowAddress) == groupKey[0] && hasKey(rowAddress, groupKey))) {
                    rows.add(firstRow + index);
                }
            }
        }
    }

    private static boolean hasKey(long address, long[] groupKey) {
        for (int column = 1; column < groupKey.length; column++) {
            if (Memory.getWord(address, column) != groupKey[column]) {
                return false;
            }
        }
        return true;
    }

    private int hashGroupKey(long[] groupKey) {
        return RowPositions.hashWords(groupKey, 0, layout.groupWidth(), pool);
    }

    private int[] hashGroupKeys(long[][] columns, int from, int count) {
        return RowPositions.hashColumns(columns, layout.groupWidth(), from, count, pool, buffers);
    }

    private long[] gatherKey(long[][] columns, int row) {
        long[] key = buffers.getBucketWords(layout.keyWidth());
        for (int column = 0; column < layout.keyWidth(); column++) {
            key[column] = columns[column][row];
        }
        return key;
    }

    TableSummary getSummary() {
        return new TableSummary(name, layout, true, pages.getRowCount(), 0, 0);
    }

    Consolidator getConsolidator() {
        return rewriter.getConsolidator();
    }

    RunSet getRuns() {
        return offloaded == null ? RunSet.EMPTY : offloaded.getRunSet();
    }

    /** Returns whether the next checkpoint is to hold the table as runs. That is final, because a replica may rely on them. */
    boolean needsRuns() {

        return offloaded != null || getRowBytes() >= store.getPartSource().getMinOffloadBytes();
    }

    /** Starts a step {@code elapsedMillis} after the last, and frees obsolete rows faster than that one appended. */
    void beginStep(long elapsedMillis) {
        lookupRate.addTime(elapsedMillis);
        releaseReads();
        long remainingCount = MIN_EVICTED_ROW_COUNT + (long) EVICTED_ROWS_PER_APPENDED_ROW * stepRowCount;
        for (; remainingCount > 0 && evictionLimit > 0; remainingCount--) {
            Bucket leaf = trie.getLeaves().get(--evictionLimit);
            leaf.evictedRowCount = 0;
            if (leaf.isOffloaded && marks.getBaseIndex(leaf.index) > 0) {
                remainingCount -= pages.getRowCount(leaf);
                rewriter.evictRows(leaf);
            }
            if (!isCapturing()) {
                rewriter.mergeSparseLeaves(leaf);
            }
        }
        chargeBuckets(trie.getLeafCount());
        stepRowCount = 0;
        if (isCompactionDue && evictionLimit == 0 && getRowBytes() <= MAX_COMPACTED_BYTES) {
            pages.compactPages(trie.getLeaves());
            isCompactionDue = false;
        }
    }

    private long getRowBytes() {
        return (long) pages.getRowCount() * width * Long.BYTES;
    }

    private boolean isCapturing() {
        return capture != null && !capture.isClosed();
    }

    private void releaseReads() {
        if (offloaded != null) {
            offloaded.releaseReads();
        }
    }

    boolean isOffloaded() {
        return offloaded != null;
    }

    void mark() {
        if (capture != null) {
            capture.close();
        }
        marks.mark(pages, trie.getLeaves());
    }

    /** Makes the last mark the base. {@code runs} are the table's runs in that checkpoint, if it has any. */
    void confirmMark(@Nullable RunSet runs) {
        if (!marks.isMarked()) {
            return;
        }
        if (runs == null && offloaded != null) {
            throw new CorruptStateException(
                    "table=%s is read from runs, but a newer checkpoint has none for it".formatted(name));
        }
        marks.confirmMark();
        if (runs != null) {
            setRuns(runs);
        }
        lookupRate.beginInterval();
    }

    private void setRuns(RunSet runs) {
        releaseReads();
        offloaded = new OffloadedRows(runs, store.createRunReader(layout), ownHashes);
        if (!lookupRate.wasExceeded() || !hasCacheCapacity()) {
            trie.getLeaves().forEach(leaf -> leaf.isOffloaded = true);
        }
        evictionLimit = trie.getLeaves().size();
        isCompactionDue = pages.getSizeBytes() > COMPACTION_RATIO * getRowBytes() + MAX_COMPACTED_BYTES;
    }

    /**
     * Sets a checkpoint mark, and returns the rows appended since the confirmed one, or if {@code isFull} all rows that are in
     * no run.
     */
    DeltaCapture beginCapture(BlockBuffer.Encoder encoder, boolean isFull) {
        boolean capturesAll = offloaded == null && (isFull || !marks.hasBase());
        mark();
        capture = new DeltaCapture(this, capturesAll, encoder);
        return capture;
    }

    long findBucketEnd(long position) {
        return trie.findLeaf(position).getPositionLimit();
    }

    /** Appends the rows before the mark of the leaf at {@code position} to {@code rows}, and returns the end of that leaf. */
    long copyMarkedRows(long position, boolean includesBase, RowList rows) {
        Bucket leaf = trie.findLeaf(position);
        pages.copyRows(leaf, includesBase ? 0 : marks.getBaseIndex(leaf.index), marks.getMarkIndex(leaf.index), rows);
        return leaf.getPositionLimit();
    }

    /** Releases the handles of some more buckets; after the last it frees the memory and returns true. */
    boolean freeSlice() {
        if (isCapturing()) {
            return false;
        }
        releaseReads();
        List<Bucket> leaves = trie.getLeaves();
        for (int releasedCount = 0; releasedCount < FREE_SLICE_ROW_COUNT && !leaves.isEmpty(); releasedCount++) {
            Bucket bucket = leaves.removeLast();
            int count = pages.getRowCount(bucket);
            long[] words = buffers.getBucketWords(count * width);
            pages.takeRows(bucket, words);
            RowList.releaseHandles(words, count * width, pool);
            releasedCount += count;
        }
        if (leaves.isEmpty()) {
            freeMemory();
        }
        return leaves.isEmpty();
    }

    void freeMemory() {
        chargeBuckets(0);

        foundRows.free();
        pages.free();
    }
}
