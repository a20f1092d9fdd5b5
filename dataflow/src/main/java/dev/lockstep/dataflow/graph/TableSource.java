package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.plan.physical.PhysicalNode;

/** A base table as the source of a backfill. */
final class TableSource extends BackfillSource {
    private final BaseTable table;
    private final TableFeed feed;
    private final Scratch scratch;

    TableSource(BaseTable table, TableFeed feed, Scratch scratch) {
        this.table = table;
        this.feed = feed;
        this.scratch = scratch;
    }

    void pushLiveRows(TableDelta delta) {
        long mark = scratch.getMark();
        feed.pushToScans(selectScannedRows(delta.getRows(), delta::getPosition, scratch));
        scratch.release(mark);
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
        return table.getPositionLimit();
    }

    @Override
    long getRangeEnd(long fromPosition, int rowCount) {
        return table.getRangeEnd(fromPosition, rowCount);
    }

    @Override
    void emitRange(long fromPosition, long toPosition) {
        table.scanRange(fromPosition, toPosition, rows -> scratch.forEachChunk(rows, feed::pushToScans));
    }
}
