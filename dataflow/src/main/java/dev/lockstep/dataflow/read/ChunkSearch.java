package dev.lockstep.dataflow.read;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.index.ChunkKeys;
import dev.lockstep.dataflow.index.IndexConditions;
import dev.lockstep.dataflow.table.BoundsFilter;
import dev.lockstep.dataflow.table.KeylessTable;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.chunk.ChunkLookup;
import dev.lockstep.state.chunk.ChunkScan;
import dev.lockstep.state.chunk.KeyRanges;
import dev.lockstep.state.chunk.KeySample;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds, without blocking, the chunks of an indexed keyless table that a read needs. For the first rows of an order, it guesses the last
 * needed key from the index, counts the matches up to that key, and guesses again until there are enough.
 */
final class ChunkSearch {
    /** Decoding and filtering this many rows of a chunk takes about as long as reading one row of a keyed table. */
    static final int CHUNK_ROWS_PER_EXAMINED_ROW = 8;

    private static final int MAX_GUESS_COUNT = 6;
    private static final int MAX_SAMPLED_KEY_COUNT = 1 << 14;
    private static final int GROWTH_FACTOR = 8;

    private final KeylessTable table;
    private final ChunkLog log;
    private final ReadRequest request;
    private final long indexVersion;
    private final Map<Integer, KeyRanges> filterKeys;
    private @Nullable OrderedSearch ordered;
    private @Nullable ChunkLookup lookup;
    private @Nullable ChunkScan result;

    private final class OrderedSearch {
        final ColumnReference column;
        final SortKey sortKey;
        final int limit;
        final RangeSet<Long> neededKeys = TreeRangeSet.create(List.of(ChunkKeys.selectKey(ChunkKeys.UNKNOWN_KEY)));
        Range<Long> remainingKeys;

        /** The keys of the current guess, whose matches below {@link #sequence} have been counted. */
        Range<Long> countedKeys;

        @Nullable
        KeySample sample;

        long sequence;
        int sampledKeyCount;
        int matchCount;
        int guessCount;

        OrderedSearch(Reduction.FirstRows first, ColumnReference column, Range<Long> keys) {
            this.column = column;
            sortKey = first.ordering().getFirst();
            limit = first.limit();
            sampledKeyCount = 2 * limit;
            remainingKeys = keys;
            countedKeys = keys;
            if (sortKey.nullsFirst()) {
                neededKeys.add(ChunkKeys.selectKey(ChunkKeys.NULL_KEY));
            }
        }

        /** Returns whether the search has ended, with or without enough matches. */
        boolean advanceSearch(PageBuilder page) {
            while (matchCount < limit
                    && (lookup != null || (guessCount < MAX_GUESS_COUNT && !remainingKeys.isEmpty()))) {
                if (!(lookup == null ? tryGuessKeys() : lookup.advanceLookup() && tryCountMatches(lookup, page))) {
                    return false;
                }
            }
            return true;
        }

        ChunkLookup createLookup(RangeSet<Long> keys) {
            return new ChunkLookup(log, request.timestamp(), Map.of(column.index(), new KeyRanges(keys)));
        }

        private boolean tryGuessKeys() {
            sample = sample != null
                    ? sample
                    : new KeySample(
                            log,
                            column.index(),
                            remainingKeys,
                            sortKey.descending(),
                            sampledKeyCount,
                            request.timestamp());
            if (!sample.advanceSample()) {
                return false;
            }
            long fromKey = remainingKeys.lowerEndpoint();
            long toKey = remainingKeys.upperEndpoint();
            long bound = sortKey.descending()
                    ? sample.findLastKey().orElse(toKey)
                    : sample.findLastKey().orElse(fromKey - 1) + 1;
            countedKeys = sortKey.descending() ? Range.closedOpen(bound, toKey) : Range.closedOpen(fromKey, bound);
            remainingKeys = sortKey.descending() ? Range.closedOpen(fromKey, bound) : Range.closedOpen(bound, toKey);
            neededKeys.add(countedKeys);
            lookup = countedKeys.isEmpty() ? null : createLookup(TreeRangeSet.create(List.of(countedKeys)));
            guessCount = countedKeys.isEmpty() ? MAX_GUESS_COUNT : guessCount + 1;
            sampledKeyCount = Math.min(MAX_SAMPLED_KEY_COUNT, GROWTH_FACTOR * sampledKeyCount);
            sequence = log.getFirstSequence();
            sample = null;
            return true;
        }

        private boolean tryCountMatches(ChunkLookup scan, PageBuilder page) {
            LongUnaryOperator encoder = ChunkKeys.createEncoder(column.type(), page.getPool());
            BoundsFilter filter = page.createBoundsFilter();
            Batch rows = new Batch(table.getDefinition().columns().size());
            while (!scan.hasScannedChunks()
                    && matchCount < limit
                    && (sequence = scan.seekChunk(sequence, filter)) < log.getSequenceLimitAt(request.timestamp())) {
                if (page.isFull() || !scan.prefetchChunk(sequence, request.timestamp())) {
                    return false;
                }
                rows.clear();
                table.decodeChunk(
                        scan.read(sequence++, request.timestamp()), page.getNeededColumns()::get, rows, page.getPool());
                page.countExaminedRows(1 + rows.getRowCount() / CHUNK_ROWS_PER_EXAMINED_ROW);
                matchCount += page.countMatches(
                        rows, row -> countedKeys.contains(encoder.applyAsLong(rows.getWord(column.index(), row))));
            }
            lookup = null;
            return true;
        }
    }

    ChunkSearch(KeylessTable table, ReadRequest request) {
        this.table = table;
        this.log = table.getLog();
        this.request = request;
        this.indexVersion = log.getIndexes().getVersion();
        ValuePool pool = new ValuePool();
        IndexConditions conditions = IndexConditions.forRead(request.filter(), pool);
        filterKeys =
                ChunkKeys.findKeys(table.getIndexes(), table.getDefinition().columns(), conditions, pool);
        Reduction.FirstRows first = Reduction.findColumnOrder(request.reduction(), request.filter());
        if (first != null
                && first.ordering().getFirst().expression() instanceof ColumnReference column
                && ChunkKeys.selectOrderedIndex(table.getIndexes(), conditions, column)
                        .isPresent()) {
            ordered = new OrderedSearch(first, column, ChunkKeys.findValueKeys(conditions, column, pool));
        }
    }

    /** Returns whether the search would read the parts of an earlier checkpoint, or a dropped index. */
    boolean isOutdated() {
        return result == null && indexVersion != log.getIndexes().getVersion();
    }

    /** Does a bounded amount of work, which it counts in {@code page}, and returns the chunks to scan once they are known. */
    @Nullable
    ChunkScan advanceSearch(PageBuilder page) {
        if (ordered != null) {
            if (!ordered.advanceSearch(page)) {
                return null;
            }
            lookup = ordered.matchCount < ordered.limit ? null : ordered.createLookup(ordered.neededKeys);
            ordered = null;
        }
        if (lookup == null && !filterKeys.isEmpty()) {
            lookup = new ChunkLookup(log, request.timestamp(), filterKeys);
        }
        if (lookup == null || lookup.advanceLookup()) {
            result = lookup == null ? log : lookup;
        }
        return result;
    }
}
