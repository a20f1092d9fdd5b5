package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import java.util.Arrays;
import java.util.function.Consumer;

/** The rows for which a {@link RowAccumulator}'s table is too small, packed and partitioned by hash, as in a Grace join. */
final class OverflowPartitions {
    private static final int PARTITION_COUNT = 256;

    private final int[] hashColumns;
    private final PackedRows[] partitions = new PackedRows[PARTITION_COUNT];

    /** @param hashColumns some of the key columns */
    OverflowPartitions(int width, int[] hashColumns, Scratch scratch) {
        this.hashColumns = hashColumns;
        Arrays.setAll(partitions, _ -> new PackedRows(width, scratch));
    }

    void addRows(Batch rows) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            // Another seed than that of the exchanges, which have already selected one range of those hashes.
            long hash = ~Hashing.SEED;
            for (int column : hashColumns) {
                hash = Hashing.combine(hash, rows.getWord(column, row));
            }
            partitions[Hashing.getRangeIndex(hash, PARTITION_COUNT)].appendRow(rows, row);
        }
    }

    /** Passes each partition's chunks to {@code consumer}, and runs {@code partitionListener} after each partition. */
    void drain(Consumer<Batch> consumer, Runnable partitionListener) {
        for (PackedRows partition : partitions) {
            partition.drain(consumer);
            partitionListener.run();
        }
    }
}
