package dev.lockstep.dataflow.recursion;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.HeapLedger;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;

/** The changes that wait for their iteration, whose number is in column 0. There are none between timestamps. */
final class PendingChanges {
    private final Long2ObjectSortedMap<Batch> changesByIteration = new Long2ObjectAVLTreeMap<>();
    private final int width;
    private final HeapLedger.Charge charge;

    PendingChanges(int width, HeapLedger heap) {
        this.width = width;
        charge = heap.openCharge(changesByIteration::clear);
    }

    boolean isEmpty() {
        return changesByIteration.isEmpty();
    }

    void addRows(Batch chunk) {
        for (int row = 0; row < chunk.getRowCount(); row++) {
            reserveRow(chunk.getWord(0, row)).appendRow(chunk, row, chunk.getWeight(row));
        }
    }

    void addRow(long[] words, long weight) {
        reserveRow(words[0]).appendRow(words, weight);
    }

    Batch removeFirstIteration() {
        Batch changes = changesByIteration.remove(changesByIteration.firstLongKey());
        charge.addBytes(-changes.getCapacityBytes());
        return changes;
    }

    /** Returns the changes of {@code iteration}, with capacity for one more. */
    private Batch reserveRow(long iteration) {
        Batch changes = changesByIteration.get(iteration);
        long oldBytes = changes == null ? 0 : changes.getCapacityBytes();
        if (changes == null) {
            changes = new Batch(width, 1);
            changesByIteration.put(iteration, changes);
        }
        changes.ensureCapacity(changes.getRowCount() + 1);
        charge.addBytes(changes.getCapacityBytes() - oldBytes);
        return changes;
    }
}
