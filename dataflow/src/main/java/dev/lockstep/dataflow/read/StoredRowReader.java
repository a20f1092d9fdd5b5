package dev.lockstep.dataflow.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.table.BoundsFilter;
import dev.lockstep.dataflow.table.StoredChunks;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.chunk.Chunk;
import dev.lockstep.state.chunk.ChunkPart;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** Selects the parts of {@link StoredRelation} that a request needs, and turns their bytes into pages. The caller does the I/O, and one thread at a time may use an instance. */
public final class StoredRowReader {
    /** Estimates the number of rows, which decides whether the filter is compiled. */
    private static final int BYTES_PER_ROW = 8;

    private final CatalogRelation relation;
    private final StoredRelation stored;
    private final ReadRequest request;
    private final long scanRowCount;
    private final BoundsFilter boundsFilter;
    private final ValuePool pool = new ValuePool();
    private final BlockCodec codec = new BlockCodec();

    /** Each selected row's sort key starts with one of these. */
    private final List<long[]> prefixes;

    private final Deque<ByteReader> pendingBlocks = new ArrayDeque<>();
    private final Deque<Chunk> pendingChunks = new ArrayDeque<>();

    public StoredRowReader(CatalogRelation relation, StoredRelation stored, ReadRequest request) {
        checkArgument(
                request.keys() == null && request.changedAfter() == 0 && request.sharedTimestamp() == 0,
                "stored rows of relationId=%s are selected only by a filter",
                relation.id());
        this.relation = relation;
        this.stored = stored;
        this.request = request;
        this.scanRowCount = stored.getSizeBytes() / BYTES_PER_ROW;
        this.boundsFilter = new BoundsFilter(
                Expressions.guardFallibleConjuncts(Expressions.bindNow(request.filter(), request.timestamp())));
        List<Expression> key = stored.keyColumns().stream()
                .<Expression>map(column -> new Expression.ColumnReference(
                        column, relation.columns().get(column).type()))
                .toList();
        this.prefixes = new Equalities(request.filter())
                .listPrefixes(key, key.size(), pool).stream()
                        .map(words -> Arrays.stream(words)
                                .map(word -> SortKeyRange.toSortValue(word, pool))
                                .toArray())
                        .toList();
    }

    /** Returns whether the filter fixes a prefix of the key, so that the parts' indexes are worth reading. */
    public boolean isLookup() {
        return prefixes.getFirst().length > 0;
    }

    public List<StoredRelation.Part> selectParts() {
        return stored.parts().stream()
                .filter(part -> mayMatch(part.keys()) && boundsFilter.test(part.bounds()))
                .toList();
    }

    public List<SharedRun> selectSharedRuns() {
        return stored.sharedRuns().stream()
                .filter(run -> boundsFilter.test(run.bounds()))
                .toList();
    }

    /** Returns the ranges of consecutive blocks of {@code part} that may have selected rows. Thread-safe. */
    public List<Extent> selectBlocks(StoredRelation.Part part, byte[] index) {
        RangeSet<Integer> ranges = TreeRangeSet.create();
        int offset = 0;
        for (ByteReader reader = new ByteReader(index); reader.hasRemaining(); ) {
            int length = reader.readVarintAsInt();
            if (mayMatch(SortKeyRange.readFrom(reader))) {
                ranges.add(Range.closedOpen(offset, offset + length));
            }
            offset += length;
        }
        return ranges.asRanges().stream()
                .map(range ->
                        part.blocks().getSubrange(range.lowerEndpoint(), range.upperEndpoint() - range.lowerEndpoint()))
                .toList();
    }

    public void addBlocks(byte[] bytes) {
        pendingBlocks.add(new ByteReader(bytes));
    }

    public void addSharedRun(byte[] bytes) {
        new ChunkPart(new ByteReader(bytes)).forEachChunk((chunk, _) -> pendingChunks.add(chunk));
    }

    public boolean hasPendingRows() {
        return !pendingBlocks.isEmpty() || !pendingChunks.isEmpty();
    }

    /** Returns a page, which may be empty, from a bounded number of the pending rows. */
    public ReadPage readPage() {
        TableDefinition definition = relation instanceof CatalogTable table ? table.definition() : null;
        try (PageBuilder page = new PageBuilder(request, definition, scanRowCount, pool)) {
            BitSet neededColumns = page.getNeededColumns();
            while (hasPendingRows() && !page.isFull()) {
                Batch rows = pendingBlocks.isEmpty()
                        ? StoredChunks.decodeChunk(
                                (CatalogTable) relation, pendingChunks.remove(), neededColumns::get, codec, pool)
                        : decodeBlock();
                page.countExaminedRows(rows.getRowCount());
                page.tryAddRows(rows, Long.MAX_VALUE);
            }
            return page.build(ReadPage.END, List.of());
        } finally {
            pool.sweep();
        }
    }

    private boolean mayMatch(SortKeyRange keys) {
        return prefixes.stream().anyMatch(keys::containsPrefix);
    }

    private Batch decodeBlock() {
        ByteReader reader = pendingBlocks.element();
        int rowCount = reader.readVarintAsInt();
        Batch rows = new Batch(relation.columns().size(), rowCount);
        for (long[] words : StoredRowWriter.listArrays(rows)) {
            codec.decodeColumn(reader, words, 0, rowCount, pool);
        }
        rows.setRowCount(rowCount);
        if (!reader.hasRemaining()) {
            pendingBlocks.remove();
        }
        return rows;
    }
}
