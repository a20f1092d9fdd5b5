package dev.lockstep.dataflow.table;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the hashes of one shard's table rows, missed updates and {@link OverflowSums}, by which pools compare their tables. The sum over all shards depends only on the rows. It
 * scans a part of them after each step, without waiting for runs, and is in no checkpoint.
 *
 * <p>Invariant: a scan's sum covers exactly the current rows below its cursor, so a change counts only if its position is below that.
 */
public final class TableChecksum {
    private static final long DONE = Long.MAX_VALUE;
    private static final int STEP_WORD_COUNT = 1 << 17;
    private static final int RANGE_ROW_COUNT = 256;

    private final BaseTables tables;
    private final Map<Integer, Scan> scans = new HashMap<>();
    private boolean isComplete;
    private long remainingWordCount;

    /** Another definition may give the same rows further columns, so it needs another scan. */
    private static final class Scan {
        final TableDefinition definition;
        long cursor;
        long sum;

        Scan(TableDefinition definition) {
            this.definition = definition;
        }
    }

    public TableChecksum(BaseTables tables) {
        this.tables = tables;
    }

    /** Returns the sum at the last timestamp, or null unless the scans are complete. */
    public @Nullable Long findSum() {
        return isComplete
                ? scans.values().stream()
                        .mapToLong(scan -> scan.sum + hashOverflowSums(scan))
                        .sum()
                : null;
    }

    /** An overflowed cell's sum changes without a delta, so these are read each time. */
    private long hashOverflowSums(Scan scan) {
        return tables.getTable(scan.definition.id()) instanceof KeyedTable table
                ? table.getOverflowSums().computeChecksum(Hashing.combine(Hashing.SEED, ~scan.definition.id()))
                : 0;
    }

    /** Must see each delta of the tables. */
    public void addDelta(TableDelta delta) {
        Scan scan = scans.get(delta.getTableId());
        for (int row = 0; scan != null && row < delta.getRows().getRowCount(); row++) {
            if (scan.cursor == DONE || delta.getPosition(row) < scan.cursor) {
                addRow(scan, delta.getRows(), row);
            }
        }
    }

    /** Continues the scans of the tables of {@code catalog}. Either this or {@link #discardScans} must follow each step. */
    public void advanceScans(Catalog catalog) {
        scans.entrySet()
                .removeIf(entry -> !(catalog.findRelation(entry.getKey()) instanceof CatalogTable)
                        || !tables.getTable(entry.getKey()).getDefinition().equals(entry.getValue().definition));
        remainingWordCount = STEP_WORD_COUNT;
        isComplete = Stream.concat(catalog.getTables().stream(), Stream.of(Catalog.MISSED_UPDATES))
                .map(table -> tables.getTable(table.id()))
                .allMatch(this::tryCompleteScan);
    }

    public void discardScans() {
        scans.clear();
        isComplete = false;
    }

    private boolean tryCompleteScan(BaseTable table) {
        Scan scan = scans.computeIfAbsent(table.getDefinition().id(), _ -> new Scan(table.getDefinition()));
        while (scan.cursor < table.getPositionLimit()) {
            long end = findRangeEnd(table, scan.cursor);
            if (end == scan.cursor || remainingWordCount <= 0) {
                return false;
            }
            remainingWordCount -= Long.BYTES;
            table.scanRange(scan.cursor, end, rows -> {
                IntStream.range(0, rows.getRowCount()).forEach(row -> addRow(scan, rows, row));
                remainingWordCount -= (long) rows.getRowCount() * rows.getColumnCount()
                        + Handles.sumByteCounts(rows, tables.getPool()) / Long.BYTES;
            });
            scan.cursor = end;
        }
        scan.cursor = DONE;
        return true;
    }

    /** Returns the end of a range that can be scanned without waiting, which is {@code position} while its chunk is being read. */
    private static long findRangeEnd(BaseTable table, long position) {
        if (!(table instanceof KeylessTable keyless)) {
            return table.getRangeEnd(position, RANGE_ROW_COUNT);
        }
        if (position < keyless.getFirstPosition()) {
            return keyless.getFirstPosition();
        }
        return keyless.getLog().prefetchChunk(position, Long.MAX_VALUE) ? position + 1 : position;
    }

    private void addRow(Scan scan, Batch rows, int row) {
        long hash = Hashing.combine(Hashing.SEED, scan.definition.id());
        for (long[] column : rows.getColumns()) {
            hash = Hashing.combine(hash, tables.getPool().hash(column[row]));
        }
        scan.sum += hash * rows.getWeight(row);
    }
}
