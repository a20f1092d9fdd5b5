package dev.lockstep.dataflow.graph;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.operator.AggregateOperator;
import dev.lockstep.dataflow.operator.GroupSource;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Optional;

/** An aggregate of the active plan as the source of a backfill, which then need not read the aggregate's input. */
final class AggregateSource extends BackfillSource {
    private final AggregateOperator aggregate;
    private final Gate gate;

    /** Stands for the aggregate in the backfill's graph. Input 0 is the aggregate's output, and input 1 the scan. */
    private final class Gate extends StreamOperator implements GroupSource {
        Gate(OperatorContext context) {
            super(context);
        }

        @Override
        public AggregateOperator getAggregate() {
            return aggregate;
        }

        @Override
        public boolean isEmitted(int row) {
            RowTable table = aggregate.getTable();
            long[] key = new long[table.getLayout().keyWidth()];
            Arrays.setAll(key, column -> table.get(row, column));
            return table.getPosition(key) < getCursor();
        }

        @Override
        protected void accept(int inputIndex, Batch rows) {
            RowTable table = aggregate.getTable();
            emit(
                    inputIndex == 0
                            ? selectScannedRows(rows, row -> table.getPosition(rows.copyRow(row)), scratch)
                            : rows);
        }
    }

    AggregateSource(AggregateOperator aggregate, OperatorContext gateContext) {
        this.aggregate = aggregate;
        this.gate = new Gate(gateContext);
    }

    void connect() {
        aggregate.getConsumers().add(new StreamOperator.Edge(gate, 0));
        Optional.ofNullable(aggregate.getFailure()).ifPresent(gate::fail);
    }

    StreamOperator getGate() {
        return gate;
    }

    void disconnect() {
        aggregate.getConsumers().remove(new StreamOperator.Edge(gate, 0));
    }

    @Override
    int getStage() {
        return gate.getContext().getNode().stage();
    }

    @Override
    long getRowCount() {
        return aggregate.hasFailed() ? 0 : aggregate.getTable().getRowCount();
    }

    @Override
    long getPositionLimit() {
        return RowTable.POSITION_LIMIT;
    }

    @Override
    long getRangeEnd(long fromPosition, int rowCount) {
        return aggregate.hasFailed() ? DONE : aggregate.getTable().getRangeEnd(fromPosition, rowCount);
    }

    @Override
    void emitRange(long fromPosition, long toPosition) {
        if (aggregate.hasFailed()) {
            return;
        }
        RowTable table = aggregate.getTable();
        IntArrayList rows = new IntArrayList();
        table.scanRange(fromPosition, toPosition, rows);
        Batch groups = new Batch(table.getLayout().getWidth(), rows.size());
        table.readRows(rows.elements(), rows.size(), groups);
        aggregate.finishSums(groups);
        gate.getContext().getShard().scratch().forEachChunk(groups, chunk -> gate.push(1, chunk));
    }
}
