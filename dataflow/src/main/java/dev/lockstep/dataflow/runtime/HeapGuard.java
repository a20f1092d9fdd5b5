package dev.lockstep.dataflow.runtime;

import com.sun.management.ThreadMXBean;
import dev.lockstep.plan.physical.Operator;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/**
 * Stops a step in which one operator is about to exhaust the heap, as a join or a text function can within the {@link
 * ResourceLimits}. Heaps differ between replicas, so the operator cannot simply fail: the whole step is abandoned, and the
 * workers agree on the failure before they repeat it.
 */
public final class HeapGuard {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int MIN_HEAP_SHARE_COUNT = 8;

    /** Until a step has allocated this much, only every {@link #SAMPLING_INTERVAL}th switch pays for a native call. */
    private static final long UNATTRIBUTED_BYTES = 16 << 20;

    private static final int SAMPLING_INTERVAL = 8;

    private final Object2LongOpenHashMap<StreamOperator> bytesByOperator = new Object2LongOpenHashMap<>();
    private final long suspiciousBytes;
    private final long maxPayloadBytes;

    private long allocatedBytes;
    private int switchCount;
    private boolean isAttributing;

    /** Aborts a step. The shard can only be closed afterward. */
    public static final class HeapExhaustedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final transient StreamOperator operator;

        HeapExhaustedException(StreamOperator operator, long sizeBytes) {
            super("one operator allocated sizeBytes=%d in one timestamp".formatted(sizeBytes));
            this.operator = operator;
        }

        public StreamOperator getOperator() {
            return operator;
        }
    }

    /**
     * @param threadCount the shards that run on this heap at once
     * @param maxMessageBytes the most that those shards together can send in one stage
     */
    public HeapGuard(int threadCount, long maxMessageBytes) {
        this.suspiciousBytes = Runtime.getRuntime().maxMemory() / Math.max(MIN_HEAP_SHARE_COUNT, 2 * threadCount);
        this.maxPayloadBytes = maxMessageBytes / threadCount;
    }

    /** Forgets the operators and their allocations, as each step does at its start. */
    public void reset() {
        bytesByOperator.clear();
        allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
        isAttributing = false;
    }

    /** Blames the exchange that has allocated most of them if a stage's payloads are too large to send. */
    public void checkPayloads(byte[] @Nullable [] payloads) {
        long sizeBytes = 0;
        for (byte[] payload : payloads) {
            sizeBytes += payload == null ? 0 : payload.length;
        }
        if (sizeBytes > maxPayloadBytes) {
            for (Object2LongMap.Entry<StreamOperator> entry : bytesByOperator.object2LongEntrySet()) {
                if (entry.getKey().getContext().getNode().operator() instanceof Operator.Exchange
                        && entry.getLongValue() > sizeBytes / 2) {
                    throw new HeapExhaustedException(entry.getKey(), entry.getLongValue());
                }
            }
        }
    }

    /** Called when {@code operator}, or none if it is null, stops running. */
    void handleSwitch(@Nullable StreamOperator operator) {
        if (isAttributing || ++switchCount % SAMPLING_INTERVAL == 0) {
            chargeAllocations(operator);
        }
    }

    /** Charges the thread's allocations since the last call to {@code operator}, or to none if it is null. */
    void chargeAllocations(@Nullable StreamOperator operator) {
        long addedBytes = THREADS.getCurrentThreadAllocatedBytes() - allocatedBytes;
        if (!isAttributing) {
            isAttributing = addedBytes > UNATTRIBUTED_BYTES;
            allocatedBytes += isAttributing ? addedBytes : 0;
            return;
        }
        allocatedBytes += addedBytes;
        if (operator == null || addedBytes == 0) {
            return;
        }
        long oldBytes = bytesByOperator.addTo(operator, addedBytes);
        long sizeBytes = oldBytes + addedBytes;
        // A collection is forced at most once for each quarter of suspiciousBytes.
        boolean isCheckDue = 4 * sizeBytes / suspiciousBytes > 4 * oldBytes / suspiciousBytes;
        if (sizeBytes > suspiciousBytes && isCheckDue && isHalfOfHeapLive()) {
            throw new HeapExhaustedException(operator, sizeBytes);
        }
    }

    private static boolean isHalfOfHeapLive() {
        if (!isHalfOfHeapUsed()) {
            return false;
        }
        System.gc();
        return isHalfOfHeapUsed();
    }

    private static boolean isHalfOfHeapUsed() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.totalMemory() - runtime.freeMemory() > runtime.maxMemory() / 2;
    }
}
