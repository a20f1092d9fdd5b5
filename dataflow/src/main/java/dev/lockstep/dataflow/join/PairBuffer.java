package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Scratch;

/** Collects pairs of a stored row and a probe, and passes them on in chunks. */
final class PairBuffer {
    private final RowReader reader;
    private final StoredSide.PairConsumer consumer;
    private final Scratch scratch;
    private final int[] rowIds;
    private final int[] probeIndexes;
    private int count;

    /** Returns the stored rows {@code rowIds[0..count)} as a scratch chunk. */
    interface RowReader {
        Batch readRows(int[] rowIds, int count);
    }

    /** Receives the probes from {@code fromProbe} up to {@code toProbe}. */
    interface RunConsumer {
        void acceptRun(int fromProbe, int toProbe);
    }

    PairBuffer(RowReader reader, StoredSide.PairConsumer consumer, Scratch scratch) {
        this.reader = reader;
        this.consumer = consumer;
        this.scratch = scratch;
        this.rowIds = scratch.allocateIndexes();
        this.probeIndexes = scratch.allocateIndexes();
    }

    /** Passes all rows of one group to {@code consumer}, in chunks. */
    static void readGroup(Arrangement rows, int firstRow, StoredSide.PairConsumer consumer, Scratch scratch) {
        long mark = scratch.getMark();
        PairBuffer chunks = new PairBuffer(rows::readRows, consumer, scratch);
        rows.forEachInGroup(firstRow, row -> chunks.addPairs(row, 0, 1));
        chunks.flush();
        scratch.release(mark);
    }

    /** Visits each run of consecutive probes that found the same first row. */
    static void forEachRun(int[] firstRows, int probeCount, RunConsumer consumer) {
        for (int from = 0, to = 0; from < probeCount; from = to) {
            while (to < probeCount && firstRows[to] == firstRows[from]) {
                to++;
            }
            consumer.acceptRun(from, to);
        }
    }

    /** Pairs a stored row with the probes from {@code fromProbe} up to {@code toProbe}, all in one chunk. */
    void addPairs(int rowId, int fromProbe, int toProbe) {
        if (count + toProbe - fromProbe > Scratch.CHUNK_ROWS) {
            flush();
        }
        for (int probe = fromProbe; probe < toProbe; probe++, count++) {
            rowIds[count] = rowId;
            probeIndexes[count] = probe;
        }
    }

    void flush() {
        if (count > 0) {
            long mark = scratch.getMark();
            consumer.acceptPairs(reader.readRows(rowIds, count), rowIds, probeIndexes);
            scratch.release(mark);
            count = 0;
        }
    }
}
