package dev.lockstep.dataflow.sink;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.operator.AggregateOperator;
import dev.lockstep.dataflow.runtime.Scratch;
import java.util.function.UnaryOperator;

/** Turns a chunk of an aggregate's stored rows into the rows of one view that a sink derives from it. */
record AggregateViewReader(AggregateOperator aggregate, ViewMapper mapper, int route, int width, Scratch scratch)
        implements UnaryOperator<Batch> {
    @Override
    public Batch apply(Batch stored) {
        Batch viewRows = new Batch(width);
        long mark = scratch.getMark();

        ViewMapper.Receiver receiver = new ViewMapper.Receiver() {
            @Override
            public void acceptRows(Batch routedRows) {
                for (int row = 0; row < routedRows.getRowCount(); row++) {
                    if (routedRows.getWord(routedRows.getColumnCount() - 1, row) == route) {
                        viewRows.appendRow(routedRows, row, routedRows.getWeight(row));
                    }
                }
            }

            @Override
            public void acceptError(int rowRoute, long errorWord, long weight) {
                // The sink counted the error when the row was stored.
            }
        };
        try {
            aggregate.finishSums(stored);
            mapper.mapRows(stored, receiver);
        } finally {
            scratch.release(mark);
        }
        return viewRows;
    }
}
