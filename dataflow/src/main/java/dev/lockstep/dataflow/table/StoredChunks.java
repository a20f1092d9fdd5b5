package dev.lockstep.dataflow.table;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.chunk.Chunk;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Decodes the chunks of a {@link KeylessTable} outside a shard. */
public final class StoredChunks {
    private StoredChunks() {}

    /** Returns the rows of {@code chunk}. Columns that are not needed may be NULL. */
    public static Batch decodeChunk(
            CatalogTable table, Chunk chunk, IntPredicate isColumnNeeded, BlockCodec codec, ValuePool pool) {
        ChunkReader reader = new ChunkReader(chunk.bytes(), codec, pool);
        Batch rows = new Batch(table.columns().size(), reader.getRowCount());
        for (int column = 0; column < rows.getColumnCount(); column++) {
            if (!reader.tryReadColumn(rows.getColumn(column), 0, isColumnNeeded.test(column))) {
                Arrays.fill(rows.getColumn(column), Evaluator.evaluateConstant(table.getInitialValue(column), pool));
            }
        }
        Arrays.fill(rows.getWeights(), 1);
        rows.setRowCount(reader.getRowCount());
        return rows;
    }
}
