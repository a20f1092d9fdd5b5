package dev.lockstep.dataflow.runtime;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.HeapBudget;
import dev.lockstep.state.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one shard's operators hold on the Java heap against the worker's {@link HeapBudget}: accumulators, encoded output and
 * sorted caches. When that is exhausted, it fails the operator that holds most.
 */
public final class HeapLedger {
    /** The shared account is updated in steps of this size. */
    private static final long REPORT_BYTES = 1 << 20;

    /** Encoded rows are copied into a growing buffer, a payload, a message and the feed history or a receiver. */
    private static final int MIN_COPY_COUNT = 3;

    /** With the overdraft, the encoded rows of a timestamp then fit the largest network message. */
    private static final long MAX_ENCODED_BYTES = 768 << 20;

    private final List<Charge> charges = new ArrayList<>();
    private Allocator allocator = new Allocator(MemoryBudget.createUnlimited());
    private Supplier<@Nullable StreamOperator> runningOperator = () -> null;
    private BiConsumer<StreamOperator, String> failureListener = (_, _) -> {};
    private long totalBytes;
    private long reportedBytes;
    private long reservedBytes;

    public long getSizeBytes() {
        return totalBytes;
    }

    /** Returns {@code max_operator_heap}. */
    public long getLimitBytes() {
        return getBudget().getLimitBytes();
    }

    /** See {@link HeapBudget#getCacheRoomBytes}. */
    public long getCacheRoomBytes() {
        return getBudget().getCacheRoomBytes();
    }

    /** The heap of one structure, which belongs to the operator that runs when it first grows. */
    public final class Charge {
        private final Runnable discarder;
        private @Nullable StreamOperator owner;
        private long sizeBytes;
        private int listIndex;

        private Charge(Runnable discarder) {
            this.discarder = discarder;
        }

        public void setOwner(StreamOperator operator) {
            owner = operator;
        }

        /** Records a small or negative change of size. */
        public void addBytes(long deltaBytes) {
            if (deltaBytes > 0) {
                checkGrowth(this, deltaBytes);
            }
            recordChange(this, deltaBytes);
        }

        /** Records an allocation before it is made. Returns false if the owner has failed, so that it must not be made. */
        public boolean tryAddBytes(long addedBytes) {
            checkGrowth(this, addedBytes);
            boolean isAllowed = owner == null || !owner.hasFailed();
            recordChange(this, isAllowed ? addedBytes : 0);
            return isAllowed;
        }

        /** Like {@link #addBytes}, but stops the owner instead if it runs and has failed. Many operators that each allocated once more could exhaust the heap. */
        public void addBytesOrStop(long addedBytes) {
            checkGrowth(this, addedBytes);
            if (owner != null && owner.hasFailed() && owner.equals(runningOperator.get())) {
                throw new OperatorStoppedException();
            }
            recordChange(this, addedBytes);
        }

        /** Like {@link #tryAddBytes}, for rows that are encoded to be sent. */
        public boolean tryAddEncodedBytes(long encodedBytes) {
            return tryAddBytes(encodedBytes * getCopyCount());
        }

        /** Returns whether there is room for {@code addedBytes} that only save time. */
        public boolean hasCacheRoom(long addedBytes) {
            return getBudget().hasCacheRoom(addedBytes);
        }

        public void releaseAll() {
            recordChange(this, -sizeBytes);
        }
    }

    /** The heap for rows that a later timestamp or stage encodes outside any operator; see {@link HeapBudget#getReservedBytes}. */
    public final class Reservation {
        private long sizeBytes;

        /**
         * Sets the size to that for {@code encodedBytes}, or returns false and releases it if that exceeds the limit.
         *
         * @param isDue whether the current timestamp encodes the rows
         */
        public boolean tryResize(long encodedBytes, boolean isDue) {
            long addedBytes = encodedBytes * getCopyCount() - sizeBytes;
            boolean hasRoom = reservedBytes + addedBytes < REPORT_BYTES
                    || (addedBytes <= 0 && !isDue)
                    || getBudget().canReserve(addedBytes, isDue);
            addBytes(hasRoom ? addedBytes : -sizeBytes);
            return hasRoom;
        }

        public void release() {
            addBytes(-sizeBytes);
        }

        private void addBytes(long deltaBytes) {
            sizeBytes += deltaBytes;
            reservedBytes += deltaBytes;
            allocator.addReservedHeapBytes(deltaBytes);
        }
    }

    public Reservation openReservation() {
        return new Reservation();
    }

    /** Starts charging the budget of {@code shardAllocator}. Until then nothing is limited. */
    public void attachShard(
            Allocator shardAllocator,
            Supplier<@Nullable StreamOperator> running,
            BiConsumer<StreamOperator, String> listener) {
        allocator = shardAllocator;
        runningOperator = running;
        failureListener = listener;
    }

    /** @param discarder empties the structure, between steps, once its owner has failed or has been dropped */
    public Charge openCharge(Runnable discarder) {
        return new Charge(discarder);
    }

    /** Frees the structures of the operators that have failed or have been dropped. */
    public void finishStep() {
        List<Charge> abandoned = new ArrayList<>(0);
        for (Charge charge : charges) {
            if (charge.owner != null
                    && (charge.owner.hasFailed() || charge.owner.getContext().isDropped())) {
                abandoned.add(charge);
            }
        }
        for (Charge charge : abandoned) {
            charge.discarder.run();
            charge.releaseAll();
        }
    }

    private long getCopyCount() {
        long limitBytes = getLimitBytes();
        return limitBytes == Long.MAX_VALUE ? 1 : Math.max(MIN_COPY_COUNT, Math.ceilDiv(limitBytes, MAX_ENCODED_BYTES));
    }

    private HeapBudget getBudget() {
        return allocator.getHeap();
    }

    private void checkGrowth(Charge growing, long addedBytes) {
        if (growing.owner == null) {
            growing.owner = runningOperator.get();
        }
        long unreportedBytes = totalBytes + addedBytes - reportedBytes;
        if (unreportedBytes < REPORT_BYTES) {
            return;
        }
        long accountBytes = getBudget().getUsedBytes() + unreportedBytes;
        long failingBytes = getBudget().getFailingBytes(accountBytes);
        if (failingBytes == Long.MAX_VALUE || growing.owner == null || growing.owner.hasFailed()) {
            return;
        }
        Map<StreamOperator, Long> bytesByOwner = new LinkedHashMap<>(Map.of(growing.owner, addedBytes));
        for (Charge charge : charges) {
            if (charge.owner != null && !charge.owner.hasFailed()) {
                bytesByOwner.merge(charge.owner, charge.sizeBytes, Long::sum);
            }
        }
        Map.Entry<StreamOperator, Long> largest =
                Collections.max(bytesByOwner.entrySet(), Map.Entry.comparingByValue());
        if (largest.getValue() >= failingBytes) {
            failureListener.accept(
                    largest.getKey(),
                    "an operator needs %d bytes of heap on one shard, and all views together %d, which exceeds max_operator_heap=%d of a worker"
                            .formatted(
                                    largest.getValue(),
                                    accountBytes,
                                    getBudget().getLimitBytes()));
        }
    }

    private void recordChange(Charge charge, long deltaBytes) {
        if (deltaBytes == 0) {
            return;
        }
        if (charge.sizeBytes == 0) {
            charge.listIndex = charges.size();
            charges.add(charge);
        }
        charge.sizeBytes += deltaBytes;
        if (charge.sizeBytes == 0) {
            charges.getLast().listIndex = charge.listIndex;
            charges.set(charge.listIndex, charges.getLast());
            charges.removeLast();
        }
        totalBytes += deltaBytes;
        if (totalBytes < reportedBytes || totalBytes >= reportedBytes + REPORT_BYTES) {
            reportedBytes = totalBytes & -REPORT_BYTES;
            allocator.setHeapBytes(reportedBytes);
        }
    }
}
