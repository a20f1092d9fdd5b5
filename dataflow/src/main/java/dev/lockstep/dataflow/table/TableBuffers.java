package dev.lockstep.dataflow.table;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the heap of a shard's tables' working memory, which only the most recently written ones keep. */
final class TableBuffers {
    private static final long MAX_SIZE_BYTES = 8 << 20;

    private final SequencedSet<BaseTable> tables = new LinkedHashSet<>();
    private long sizeBytes;

    /** Must follow each write of a table. It may release the buffers of any other table. */
    void recordWrite(BaseTable table) {
        if (!table.hasBuffers()) {
            return;
        }
        sizeBytes += tables.contains(table) ? 0 : table.estimateBufferBytes();
        tables.addLast(table);
        while (sizeBytes > MAX_SIZE_BYTES && tables.size() > 1) {
            releaseBuffers(tables.getFirst());
        }
    }

    void releaseBuffers(BaseTable table) {
        sizeBytes -= tables.remove(table) ? table.estimateBufferBytes() : 0;
        table.releaseBuffers();
    }
}
