package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.expression.Expression;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes the rows of one view's delta to the buffers of its topics. The cost of a row is one search of the
 * {@link TopicIndex}, plus one evaluation for each topic without a key.
 */
final class ViewRouter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewRouter.class);

    private record QueuedDelta(long timestamp, int rowCount, byte[] bytes) {}

    private final List<QueuedDelta> queuedDeltas = new ArrayList<>();
    private final int columnCount;
    private final ValuePool pool;
    private final Consolidator consolidator;
    private final Map<Optional<Expression>, Topic> topicsByFilter = new HashMap<>();
    private final List<Topic> unkeyedTopics = new ArrayList<>();
    private final TopicIndex keyedTopics;
    private final OverlapBudget overlapBudget;

    /** Keyed topics that get no rows. All their buffers have failed. */
    private final Set<Topic> evictedTopics = new HashSet<>();

    private long queuedRowCount;

    ViewRouter(int columnCount, ValuePool pool, Consolidator consolidator, OverlapBudget overlapBudget) {
        this.columnCount = columnCount;
        this.pool = pool;
        this.consolidator = consolidator;
        this.keyedTopics = new TopicIndex(pool);
        this.overlapBudget = overlapBudget;
    }

    boolean isEmpty() {
        return topicsByFilter.isEmpty();
    }

    int getColumnCount() {
        return columnCount;
    }

    /** Returns the topics in no particular order. */
    Collection<Topic> getTopics() {
        return topicsByFilter.values();
    }

    Topic getOrCreateTopic(FeedView view) {
        Topic topic = topicsByFilter.computeIfAbsent(
                Optional.ofNullable(view.filter()), _ -> indexTopic(keyedTopics.createTopic(view)));
        return evictedTopics.remove(topic) ? indexTopic(topic) : topic;
    }

    private Topic indexTopic(Topic topic) {
        if (topic.key == null) {
            unkeyedTopics.add(topic);
        } else {
            keyedTopics.addTopic(topic);
        }
        return topic;
    }

    void removeTopic(Topic topic) {
        topicsByFilter.remove(Optional.ofNullable(topic.view.filter()));
        if (topic.key == null) {
            unkeyedTopics.remove(topic);
            return;
        }
        if (!evictedTopics.remove(topic)) {
            keyedTopics.removeTopic(topic);
        }
        topic.key.forEachEndpoint(pool::release);
    }

    /** Queues one shard's delta, and returns whether it is the first in the queue. */
    boolean enqueueDelta(long timestamp, ViewDelta delta) {
        queuedDeltas.add(new QueuedDelta(timestamp, delta.rowCount(), delta.bytes()));
        queuedRowCount += delta.rowCount();
        return queuedDeltas.size() == 1;
    }

    boolean hasQueuedDeltas() {
        return !queuedDeltas.isEmpty();
    }

    long getQueuedRowCount() {
        return queuedRowCount;
    }

    /** Routes the queue. A delta that is malformed, or takes more than maxDecodedBytes, ends only the feeds that need it. */
    void routeQueuedDeltas(DeltaCodec codec, Batch scratch, long maxDecodedBytes) {
        for (int index = 0; index < queuedDeltas.size(); index++) {
            QueuedDelta delta = queuedDeltas.get(index);
            QueuedDelta next = index + 1 < queuedDeltas.size() ? queuedDeltas.get(index + 1) : null;
            try {
                long decodedBytes = getDecodedBytes(delta.rowCount());
                if (decodedBytes <= maxDecodedBytes) {
                    codec.decode(new ByteReader(delta.bytes()), scratch, pool);
                } else {
                    streamBuffersBefore(delta.timestamp()).forEach(buffer -> buffer.markOverflowed(decodedBytes));
                }
                if (next == null
                        || next.timestamp() != delta.timestamp()
                        || getDecodedBytes((long) scratch.getRowCount() + next.rowCount()) > maxDecodedBytes) {
                    routeRows(delta.timestamp(), scratch);
                    scratch.clear();
                }
            } catch (RuntimeException failure) {
                LOGGER.error("The delta at timestamp={} could not be routed", delta.timestamp(), failure);
                streamBuffersBefore(delta.timestamp())
                        .forEach(buffer -> buffer.markFailed(LockstepException.from(failure)));
                scratch.clear();
            }
        }
        queuedDeltas.clear();
        queuedRowCount = 0;
    }

    private long getDecodedBytes(long rowCount) {
        return rowCount * (columnCount + 1) * Long.BYTES;
    }

    private Stream<DeltaBuffer> streamBuffersBefore(long timestamp) {
        return getTopics().stream()
                .flatMap(topic -> topic.buffers.stream())
                .filter(buffer -> buffer.startTimestamp < timestamp);
    }

    private void routeRows(long timestamp, Batch rows) {
        for (Topic topic : unkeyedTopics) {
            if (topic.isUnfiltered()) {
                appendAll(topic, timestamp, rows);
            } else {
                for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
                    appendIfMatching(topic, timestamp, rows, rowIndex);
                }
            }
        }
        keyedTopics.forEachMatch(rows, (topics, rowIndex) -> {
            if (!overlapBudget.tryChargeRow(timestamp, topics.size())) {
                topics.subList(OverlapBudget.FREE_TOPIC_COUNT, topics.size()).removeIf(this::tryEvictTopic);
            }
            for (int topicIndex = 0; topicIndex < topics.size(); topicIndex++) {
                appendIfMatching(topics.get(topicIndex), timestamp, rows, rowIndex);
            }
        });
    }

    /** Plain equalities stay, because evicted feeds subscribe to them. */
    private boolean tryEvictTopic(Topic topic) {
        if (topic.isPlainEquality()) {
            return false;
        }
        keyedTopics.removeTopic(topic);
        evictedTopics.add(topic);
        LockstepException eviction = new OverlapBudget.EvictionException();
        topic.buffers.forEach(buffer -> buffer.markFailed(eviction));
        return true;
    }

    private void appendAll(Topic topic, long timestamp, Batch rows) {
        for (DeltaBuffer buffer : topic.buffers) {
            buffer.appendAll(timestamp, rows, consolidator);
        }
    }

    private void appendIfMatching(Topic topic, long timestamp, Batch rows, int rowIndex) {
        long result = topic.evaluateRow(rows, rowIndex, pool);
        if (result == Words.TRUE || Words.isError(result)) {
            for (int index = 0; index < topic.buffers.size(); index++) {
                topic.buffers.get(index).appendRow(timestamp, rows, rowIndex, result != Words.TRUE, consolidator);
            }
        }
    }
}
