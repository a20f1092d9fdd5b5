package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DeltaDecoder;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.Consolidator;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.worker.output.CompletedTimestamp;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The {@link DeltaBuffer}s of one {@link FanOut}, with the routers that fill them and the pool of their values. */
final class BufferSet {
    private static final long MIN_SWEEP_BYTES = 4 << 20;
    private static final long MAX_QUEUED_BYTES = 4 << 20;
    private static final int MAX_RETAINED_CAPACITY = 1 << 18;

    private final MemoryAccount account;
    private final MemoryAccount.Reservation poolReservation;
    private final ValuePool pool = new ValuePool();
    private final Consolidator consolidator = new Consolidator();
    private final DeltaDecoder decoder = new DeltaDecoder();
    private final Int2ObjectOpenHashMap<ViewRouter> routersByViewId = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<Batch> scratchByColumnCount = new Int2ObjectOpenHashMap<>();
    private long queuedBytes;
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
            new RowPage(snapshot, null).appendTo(buffer.getRows(), pool);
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

    /** Takes over a buffer, with its rows and subscribers, from a set that is being discarded. */
    DeltaBuffer importBuffer(DeltaBuffer source, BufferSet sourceSet) {
        Topic topic = getTopic(source.topic.view);
        topic.filterError = source.topic.filterError == null ? topic.filterError : source.topic.filterError;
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
            ViewRouter router = routersByViewId.get(topic.view.id());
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

    void reserveEncoding(DeltaBuffer buffer, FeedFormat format) {
        if (!(format instanceof DeltaFormat)) {
            buffer.decodeRows(decoder, pool);
        }
        buffer.reserveEncoding(pool, consolidator);
    }

    /**
     * Queues the deltas that have a subscriber. They are routed when an event needs them, view by view, so that a view's index
     * and buffers stay in the processor's cache across shards and timestamps.
     */
    void enqueueDeltas(List<CompletedTimestamp> timestamps) {
        for (CompletedTimestamp completed : timestamps) {
            for (ViewDelta delta : completed.deltas()) {
                ViewRouter router = routersByViewId.get(delta.viewId());
                if (router != null) {
                    router.enqueueDelta(completed.timestamp(), delta);
                    queuedBytes += delta.bytes().length;
                }
            }
        }
        if (queuedBytes > MAX_QUEUED_BYTES) {
            routeAllDeltas();
        }
    }

    /** Returns the number of queued rows in the views of buffers. */
    long countQueuedRows(DeltaBuffer[] buffers) {
        long rowCount = 0;
        for (DeltaBuffer buffer : buffers) {
            rowCount += routersByViewId.get(buffer.viewId).getQueuedRowCount();
        }
        return rowCount;
    }

    /** Routes the queued deltas of the views of buffers. That can overflow any buffer. */
    void routeDeltas(DeltaBuffer[] buffers) {
        for (DeltaBuffer buffer : buffers) {
            routeQueue(routersByViewId.get(buffer.viewId));
        }
    }

    void routeAllDeltas() {
        routersByViewId.values().forEach(this::routeQueue);
        queuedBytes = 0;
    }

    /** Routes all deltas, of which those of one timestamp may have equal rows. */
    void routeUnconsolidatedDeltas() {
        routeAllDeltas();
        streamBuffers().forEach(DeltaBuffer::markUnconsolidated);
    }

    private void routeQueue(ViewRouter router) {
        if (router.getQueuedRowCount() == 0) {
            return;
        }
        queuedBytes -= router.getQueuedBytes();
        router.routeQueuedDeltas(getScratch(router.getColumnCount()), account.getLimitBytes() / 2);
        if (pool.getSizeBytes() > sweepThresholdBytes) {
            sweepPool();
            limitPoolSize();
        }
    }

    List<EncodedRows> encodeRows(DeltaBuffer buffer, FeedFormat format, long timestamp) {
        return buffer.encodeRows(format, timestamp, pool, consolidator);
    }

    private Topic getTopic(FeedView view) {
        return routersByViewId
                .computeIfAbsent(
                        view.id(), (int _) -> new ViewRouter(view.columns().size(), pool, decoder, consolidator))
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

    /** Overflows the largest buffers while the values of all take more than half of the account. */
    private void limitPoolSize() {
        if (pool.getSizeBytes() <= account.getLimitBytes() / 2) {
            return;
        }
        List<Map.Entry<DeltaBuffer, Long>> sizes = streamBuffers()
                .map(buffer -> Map.entry(buffer, buffer.getRows().getSizeBytes(pool)))
                .sorted(Map.Entry.comparingByValue())
                .toList();
        for (int index = sizes.size() - 1; index >= 0 && pool.getSizeBytes() > account.getLimitBytes() / 2; index--) {
            sizes.get(index).getKey().markOverflowed(sizes.get(index).getValue());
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
