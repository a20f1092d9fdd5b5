package dev.lockstep.benchmarks.workload;

import java.util.function.ObjLongConsumer;

/** One part of a load of numbered rows. The parts take blocks of rows in turn, and each block is a transaction. */
public final class NumberedRows implements TransactionGenerator {
    private static final int BLOCK_ROW_COUNT = 2000;

    private final long rowCount;
    private final int partCount;
    private final ObjLongConsumer<TransactionBuffer> rowWriter;
    private long blockIndex;

    public NumberedRows(long rowCount, int partIndex, int partCount, ObjLongConsumer<TransactionBuffer> rowWriter) {
        this.rowCount = rowCount;
        this.partCount = partCount;
        this.rowWriter = rowWriter;
        this.blockIndex = partIndex;
    }

    @Override
    public boolean generateTransaction(TransactionBuffer buffer, long nowMicros) {
        long start = blockIndex * BLOCK_ROW_COUNT;
        long end = Math.min(start + BLOCK_ROW_COUNT, rowCount);
        blockIndex += partCount;
        for (long index = start; index < end; index++) {
            rowWriter.accept(buffer, index);
        }
        return start < end;
    }
}
