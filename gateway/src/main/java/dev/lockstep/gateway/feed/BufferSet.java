package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.worker.output.CompletedTimestamp;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The {@link DeltaBuffer}s of one {@link FanOut}, with the routers that fill them and the pool of their values. */
final class BufferSet {
    private static final long MIN_SWEEP_BYTES = 4 << 20;
    private static final int MAX_RETAINED_CAPACITY = 1 << 18;
    private static final int MAX_SMALL_DELTA_ROW_COUNT = 2048;

    private final MemoryAccount account;
    private final MemoryAccount.Reservation poolReservation;
    private final ValuePool pool = new ValuePool();
    private final Consolidator consolidator = new Consolidator();
    private final DeltaCodec deltaCodec = new DeltaCodec();
    private final OverlapBudget overlapBudget = new OverlapBudget();
    private final Int2ObjectOpenHashMap<ViewRouter> routersByViewId = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<Batch> scratchByColumnCount = new Int2ObjectOpenHashMap<>();
    private final List<ViewRouter> changedRouters = new ArrayList<>();
    private long sweepThresholdBytes = MIN_SWEEP_BYTES;

    BufferSet(MemoryAccount account) {
        this.account = account;
        this.poolReservation = account.openReservation();
    }

    IntSet getViewIds() {
        return routersByViewId.keySet();
    }

    /** Returns a buffer for the view at viewIndex, shared with other subscribers in the same position if possible. */
    DeltaBuffer acquireBuffer(Subscriber subscriber, int viewIndex) {
        Topic topic = getTopic(subscriber.views.get(viewIndex));
        long intervalMillis = subscriber.request.minIntervalMillis();
        long startTimestamp = subscriber.viewCursors[viewIndex];
        List<byte[]> snapshot = subscriber.withheldSnapshots.get(viewIndex);
        if (snapshot == null && startTimestamp == subscriber.cursor) {
            return acquireShared(topic, intervalMillis, startTimestamp);
        }
        DeltaBuffer buffer = addBuffer(new DeltaBuffer(topic, intervalMillis, startTimestamp, false, account));
        if (snapshot != null) {
            buffer.appendSnapshot(snapshot, pool);
        }
        buffer.subscriberCount++;
        return buffer;
    }

    /** Returns the buffer to use after buffer was reset, which merges subscribers that have reached one position. */
    DeltaBuffer mergeBuffer(DeltaBuffer buffer) {
        if (buffer.topic.buffers.getFirst() == buffer) {
            return buffer;
        }
        DeltaBuffer merged = acquireShared(buffer.topic, buffer.intervalMillis, buffer.startTimestamp);
        releaseBuffer(buffer);
        return merged;
    }

    /** Moves subscriberCount of a buffer's subscribers to a buffer that no other has, and returns that. */
    DeltaBuffer splitBuffer(DeltaBuffer buffer, int subscriberCount) {
        if (subscriberCount == buffer.subscriberCount) {
            return buffer;
        }
        DeltaBuffer copy = addBuffer(buffer.createCopy());
        copy.subscriberCount = subscriberCount;
        buffer.subscriberCount -= subscriberCount;
        return copy;
    }

    /** Takes over a buffer, with its rows and subscribers, from a set that is being discarded. */
    DeltaBuffer importBuffer(DeltaBuffer source, BufferSet sourceSet) {
        Topic topic = getTopic(source.topic.view);
        DeltaBuffer buffer = addBuffer(
                new DeltaBuffer(topic, source.intervalMillis, source.startTimestamp, source.isShared, account));
        buffer.importRows(source, sourceSet.pool, pool);
        buffer.subscriberCount = source.subscriberCount;
        return buffer;
    }

    void releaseBuffer(DeltaBuffer buffer) {
        Topic topic = buffer.topic;
        if (--buffer.subscriberCount > 0) {
            return;
        }
        buffer.releaseMemory();
        if (topic.buffers.remove(buffer) && topic.buffers.isEmpty()) {
            ViewRouter router = getRouter(buffer);
            router.removeTopic(topic);
            if (router.isEmpty()) {
                routersByViewId.remove(topic.view.id());
            }
            if (routersByViewId.isEmpty()) {
                sweepPool();
            }
        }
    }

    /** Returns the memory of a set that is being discarded. */
    void releaseMemory() {
        streamBuffers().forEach(DeltaBuffer::releaseMemory);
        poolReservation.close();
    }

    /** Prepares {@link #encodeRows}, or marks the buffer as failed. */
    void prepareEncoding(DeltaBuffer buffer) {
        try {
            buffer.checkFilter(pool, consolidator);
            buffer.reserveEncoding(pool, consolidator);
        } catch (RuntimeException failure) {
            buffer.markFailed(LockstepException.from(failure));
        }
    }

    /** Queues each delta that has a subscriber. A view's buffers lack its rows until they are routed. */
    void enqueueDeltas(List<CompletedTimestamp> timestamps) {
        for (CompletedTimestamp completed : timestamps) {
            for (ViewDelta delta : completed.deltas()) {
                ViewRouter router = routersByViewId.get(delta.viewId());
                if (router != null && router.enqueueDelta(completed.timestamp(), delta)) {
                    changedRouters.add(router);
                }
            }
        }
    }

    /** Routes the queued deltas of the views of {@code buffers}, and returns true, unless one of those views has many rows queued. */
    boolean tryRouteSmallDeltas(DeltaBuffer[] buffers) {
        if (changedRouters.isEmpty()) {
            return true;
        }
        for (DeltaBuffer buffer : buffers) {
            if (getRouter(buffer).getQueuedRowCount() > MAX_SMALL_DELTA_ROW_COUNT) {
                return false;
            }
        }
        for (DeltaBuffer buffer : buffers) {
            routeDeltas(getRouter(buffer));
        }
        return true;
    }

    /**
     * Decodes each queued delta, once, and adds its rows to the buffers. It goes view by view, so that
     * a view's index and buffers stay in the processor's cache across shards and timestamps.
     */
    void routeAllDeltas() {
        changedRouters.forEach(this::routeDeltas);
        changedRouters.clear();
    }

    private ViewRouter getRouter(DeltaBuffer buffer) {
        return routersByViewId.get(buffer.topic.view.id());
    }

    private void routeDeltas(ViewRouter router) {
        if (!router.hasQueuedDeltas()) {
            return;
        }
        router.routeQueuedDeltas(deltaCodec, getScratch(router.getColumnCount()), account.getLimitBytes() / 2);
        if (pool.getSizeBytes() > sweepThresholdBytes) {
            long previousBytes = poolReservation.getSizeBytes();
            sweepPool();
            limitPoolSize(previousBytes);
        }
    }

    void expectUnconsolidatedDeltas() {
        consolidator.expectUnconsolidatedDeltas();
    }

    List<EncodedRows> encodeRows(DeltaBuffer buffer, FeedFormat format, long timestamp) {
        return buffer.encodeRows(format, timestamp, pool, consolidator);
    }

    private Topic getTopic(FeedView view) {
        return routersByViewId
                .computeIfAbsent(
                        view.id(), (int _) -> new ViewRouter(view.columns().size(), pool, consolidator, overlapBudget))
                .getOrCreateTopic(view);
    }

    private DeltaBuffer acquireShared(Topic topic, long intervalMillis, long startTimestamp) {
        DeltaBuffer shared = null;
        for (int index = 0; shared == null && index < topic.buffers.size(); index++) {
            DeltaBuffer buffer = topic.buffers.get(index);
            if (buffer.isShared && buffer.intervalMillis == intervalMillis && buffer.startTimestamp == startTimestamp) {
                shared = buffer;
            }
        }
        shared = shared != null
                ? shared
                : addBuffer(new DeltaBuffer(topic, intervalMillis, startTimestamp, true, account));
        shared.subscriberCount++;
        return shared;
    }

    private static DeltaBuffer addBuffer(DeltaBuffer buffer) {
        buffer.topic.buffers.add(buffer);
        return buffer;
    }

    private Batch getScratch(int columnCount) {
        Batch scratch = scratchByColumnCount.get(columnCount);
        if (scratch == null || scratch.getWeights().length > MAX_RETAINED_CAPACITY) {
            scratch = new Batch(columnCount);
            scratchByColumnCount.put(columnCount, scratch);
        }
        scratch.clear();
        return scratch;
    }

    /** Buffers hold no references, which would cost every row; they are marked only around an occasional sweep. */
    private void sweepPool() {
        forEachBufferedWord(pool::retain);
        pool.sweep();
        forEachBufferedWord(pool::release);
        sweepThresholdBytes = MIN_SWEEP_BYTES + 2 * pool.getSizeBytes();
        poolReservation.setSizeBytes(routersByViewId.isEmpty() ? 0 : pool.getSizeBytes());
    }

    /** Overflows the largest buffers while the values of all take more than half of the account, or have outgrown its budget. */
    private void limitPoolSize(long previousBytes) {
        long sizeBytes = poolReservation.getSizeBytes();
        poolReservation.setSizeBytes(previousBytes);
        LockstepException refusal = poolReservation.findBudgetRefusal(sizeBytes);
        poolReservation.setSizeBytes(sizeBytes);
        long ownLimitBytes = account.getLimitBytes() / 2;
        long limitBytes =
                refusal == null ? ownLimitBytes : Math.min(ownLimitBytes, Math.max(MIN_SWEEP_BYTES, previousBytes));
        if (pool.getSizeBytes() <= limitBytes) {
            return;
        }
        List<Map.Entry<DeltaBuffer, Long>> sizes = streamBuffers()
                .map(buffer -> Map.entry(buffer, buffer.getRows().getSizeBytes(pool)))
                .sorted(Map.Entry.comparingByValue())
                .toList();
        for (int index = sizes.size() - 1; index >= 0 && pool.getSizeBytes() > limitBytes; index--) {
            if (refusal == null || pool.getSizeBytes() > ownLimitBytes) {
                sizes.get(index).getKey().markOverflowed(sizes.get(index).getValue());
            } else {
                sizes.get(index).getKey().markFailed(refusal);
            }
            sweepPool();
        }
    }

    private Stream<DeltaBuffer> streamBuffers() {
        return routersByViewId.values().stream()
                .flatMap(router -> router.getTopics().stream())
                .flatMap(topic -> topic.buffers.stream());
    }

    private void forEachBufferedWord(LongConsumer action) {
        streamBuffers().map(DeltaBuffer::getRows).forEach(rows -> {
            for (long[] column : rows.getColumns()) {
                Arrays.stream(column, 0, rows.getRowCount()).forEach(action);
            }
        });
    }
}
