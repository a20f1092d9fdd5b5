package dev.lockstep.dataflow.sink;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.dataflow.runtime.UniqueTable;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.expression.Expression;
import dev.lockstep.state.RowTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of one view, readable at earlier timestamps. With a unique key an update is written in place; without
 * one a stored row is the whole row and its weight.
 */
final class ViewRows {
    private final Scratch scratch;
    private final List<DataType> viewTypes;
    private final int width;
    private final @Nullable UniqueTable uniqueRows;
    private final RowTable table;
    private final int[] keyColumns;

    /** @param shape the view's columns, followed by any others that its distribution refers to */
    ViewRows(OperatorContext context, int viewId, StreamShape shape) {
        scratch = context.getShard().scratch();
        viewTypes = context.getNode().valueTypes();
        width = shape.valueCount();
        String role = "view/" + viewId;
        if (shape.uniqueKey() == null) {
            keyColumns = Batches.listRange(0, width);
            uniqueRows = null;
            table = context.openTable(role, shape.createLayout(keyColumns, 1).withVersioning(true));
        } else {
            keyColumns = shape.extendToUniqueKey(new int[0]);
            uniqueRows = new UniqueTable(context, role, shape, keyColumns, layout -> layout.withVersioning(true));
            table = uniqueRows.getTable();
        }
    }

    /** Applies a chunk of a consolidated delta. */
    void addRows(Batch delta) {
        if (uniqueRows != null) {
            uniqueRows.addRows(delta);
            return;
        }
        int[] rows = scratch.allocateIndexes();
        table.findOrInsertAll(delta.getColumns(), delta.getRowCount(), rows);
        for (int index = 0; index < delta.getRowCount(); index++) {
            long weight = Math.addExact(table.get(rows[index], width), delta.getWeight(index));
            if (weight == 0) {
                table.remove(rows[index]);
            } else {
                table.set(rows[index], width, weight);
            }
        }
    }

    /** Applies updates of a consolidated delta. */
    void addUpdates(UpdateBatch updates) {
        if (uniqueRows == null) {
            updates.forEachChunk(scratch, this::addRows);
        } else {
            uniqueRows.addUpdates(updates);
        }
    }

    ViewSource createSource() {
        List<Expression> keyPrefix = Arrays.stream(keyColumns)
                .takeWhile(column -> column < viewTypes.size())
                .<Expression>mapToObj(column -> new Expression.ColumnReference(column, viewTypes.get(column)))
                .toList();
        return new ViewSource(table, keyPrefix, this::toViewRows);
    }

    private Batch toViewRows(Batch stored) {
        if (uniqueRows != null) {
            return Batches.projectColumns(stored, Arrays.copyOf(uniqueRows.listTableColumns(), viewTypes.size()));
        }
        return new Batch(
                Arrays.copyOf(stored.getColumns(), viewTypes.size()), stored.getColumn(width), stored.getRowCount());
    }
}
