package dev.lockstep.dataflow.graph;

import com.google.common.math.LongMath;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.KeylessTable;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.Arrays;

/**
 * A base table as the source of a backfill. A position of a table without a key is a whole chunk, which can be too much work for
 * one timestamp, so the source divides it into slices by the hashes of the rows' original columns, which ADD COLUMN does not change.
 */
final class TableSource extends BackfillSource {
    private static final int SLICES_PER_CHUNK = 256;

    private final BaseTable table;
    private final TableFeed feed;
    private final Scratch scratch;
    private final ValuePool pool;
    private final int sliceCount;
    private final int hashedColumnCount;

    TableSource(BaseTable table, TableFeed feed, ShardContext shard) {
        this.table = table;
        this.feed = feed;
        this.scratch = shard.scratch();
        this.pool = shard.getPool();
        this.sliceCount = table instanceof KeylessTable ? SLICES_PER_CHUNK : 1;
        this.hashedColumnCount = table instanceof KeylessTable keyless ? keyless.getOriginalColumnCount() : 0;
    }

    boolean isInInsertionOrder() {
        return table instanceof KeylessTable;
    }

    void pushLiveRows(TableDelta delta) {
        long mark = scratch.getMark();
        long dividedPosition = super.getCursor() % sliceCount == 0 ? -1 : super.getCursor() / sliceCount;
        feed.pushToScans(selectScannedRows(
                delta.getRows(),
                row -> {
                    long position = delta.getPosition(row);
                    return position * sliceCount + (position == dividedPosition ? getSlice(delta.getRows(), row) : 0);
                },
                scratch));
        scratch.release(mark);
    }

    /** Returns the table's position, or the negated cursor if that is within a chunk. */
    @Override
    long getCursor() {
        long cursor = super.getCursor();
        if (cursor == DONE) {
            return DONE;
        }
        return cursor % sliceCount == 0 ? cursor / sliceCount : -cursor;
    }

    @Override
    void restoreCursor(long stored) {
        super.restoreCursor(stored < 0 ? -stored : LongMath.saturatedMultiply(stored, sliceCount));
    }

    @Override
    int getStage() {
        return PhysicalNode.SOURCE_STAGE;
    }

    @Override
    long getRowCount() {
        return table.getRowCount();
    }

    @Override
    long getPositionLimit() {
        return table.getPositionLimit() * sliceCount;
    }

    @Override
    long getRangeEnd(long fromPosition, int rowCount) {
        long tableEnd = table.getRangeEnd(fromPosition / sliceCount, rowCount);
        long lastChunkStart = Math.max(fromPosition, (tableEnd - 1) * sliceCount);
        int lastRowCount =
                table instanceof KeylessTable keyless ? Math.max(1, keyless.getChunkRowCount(tableEnd - 1)) : 1;
        return Math.min(
                tableEnd * sliceCount, lastChunkStart + Math.ceilDiv((long) rowCount * sliceCount, lastRowCount));
    }

    @Override
    void emitRange(long fromPosition, long toPosition) {
        long wholeFrom = Math.min(toPosition, Math.ceilDiv(fromPosition, sliceCount) * sliceCount);
        long wholeTo = Math.max(wholeFrom, toPosition / sliceCount * sliceCount);
        emitSlices(fromPosition, wholeFrom);
        table.scanRange(
                wholeFrom / sliceCount, wholeTo / sliceCount, rows -> scratch.forEachChunk(rows, feed::pushToScans));
        emitSlices(wholeTo, toPosition);
    }

    /** Emits a range within one chunk. */
    private void emitSlices(long fromPosition, long toPosition) {
        if (fromPosition >= toPosition) {
            return;
        }
        long chunk = fromPosition / sliceCount;
        table.scanRange(
                chunk,
                chunk + 1,
                stored -> scratch.forEachChunk(stored, rows -> {
                    long[] conditions = scratch.allocateColumn();
                    for (int row = 0; row < rows.getRowCount(); row++) {
                        long position = chunk * sliceCount + getSlice(rows, row);
                        conditions[row] = position >= fromPosition && position < toPosition ? 1 : 0;
                    }
                    feed.pushToScans(scratch.selectNonzeroRows(rows, conditions));
                }));
    }

    private int getSlice(Batch rows, int row) {
        return Hashing.getRangeIndex(
                Arrays.stream(rows.copyRow(row), 0, hashedColumnCount)
                        .map(pool::hash)
                        .reduce(Hashing.SEED, Hashing::combine),
                sliceCount);
    }
}
