package dev.lockstep.dataflow.operator;

import dev.lockstep.dataflow.table.ExpiryQueue;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.index.HashIndex;
import it.unimi.dsi.fastutil.HashCommon;

/** A set of positive timestamps, taken in ascending order, in native memory under the budget. */
final class CrossingQueue {
    private final ExpiryQueue queue;

    /** The high half of each timestamp, under a bijective hash of its low half. */
    private final HashIndex members;

    CrossingQueue(StateStore store) {
        queue = new ExpiryQueue(store.createWordArray());
        members = new HashIndex(store.getAllocator());
    }

    void addCrossing(long crossing) {
        int highHalf = getHighHalf(crossing);
        if (members.insertIfAbsent(hashLowHalf(crossing), highHalf, other -> other == highHalf) < 0) {
            queue.add(crossing, crossing);
        }
    }

    boolean hasDueCrossing(long timestamp) {
        return queue.hasDueEntry(timestamp);
    }

    long removeFirst() {
        long crossing = queue.removeFirst();
        members.remove(hashLowHalf(crossing), getHighHalf(crossing));
        return crossing;
    }

    void free() {
        queue.free();
        members.free();
    }

    private static int hashLowHalf(long crossing) {
        return HashCommon.murmurHash3((int) crossing);
    }

    private static int getHighHalf(long crossing) {
        return (int) (crossing >>> Integer.SIZE);
    }
}
