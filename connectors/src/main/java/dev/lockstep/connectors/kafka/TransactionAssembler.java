package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.lockstep.connectors.kafka.DebeziumEvent.Change;
import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import dev.lockstep.connectors.kafka.format.DebeziumChange;
import dev.lockstep.connectors.kafka.format.RecordDecoder;
import dev.lockstep.connectors.kafka.format.RecordFormat;
import dev.lockstep.connectors.kafka.format.RowWriter;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.CatalogTable;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Applies the transactions of Debezium's topics whole and in commit order. The transaction topic gives that order, and each table's number
 * of changes. A table's changes are numbered, and each partition has them in order, so the next one is always at the head of a queue. A
 * transaction of any size thus streams through bounded queues.
 *
 * <p>Debezium repeats records after a crash. LSNs tell those from new ones. A record that is passed as a repetition must lie within what
 * was applied; otherwise it is a gap.
 */
final class TransactionAssembler implements RecordHandler {
    private static final long MAX_QUEUED_BYTES = 64 << 20;
    private static final int VALUE_OVERHEAD_BYTES = 100;
    /** A malformed record may belong to a later transaction, so it ends the attempt only once the earlier ones have stopped arriving. */
    private static final Duration FAILURE_DELAY = Duration.ofSeconds(2);

    private static final Duration WARNING_DELAY = Duration.ofSeconds(10);
    private static final String COMMIT_LSN_NAME = "commit lsn";
    /** The highest commit time of the applied transactions. */
    private static final String COMMIT_TIME_NAME = "commit time";
    /** The record timestamp of the last END record if that was repeated without its changes, or else 0. */
    private static final String RESTART_TIME_NAME = "restart time";

    private final ConnectorContext context;
    private final SourceWriter writer;
    private final SourceState state;
    private final OpenPositions positions;
    private final AppliedChanges appliedChanges;
    private final SnapshotTracker snapshot;
    private final String transactionTopic;
    private final String topicPrefix;
    private final Map<String, RowWriter> tablesByTopic = new HashMap<>();
    private final Map<String, RecordDecoder> decodersByTopic = new HashMap<>();
    private final Map<PartitionCursor, PartitionQueue> queuesByCursor = new HashMap<>();
    private final ListMultimap<String, PartitionQueue> tableQueues = ArrayListMultimap.create();
    /** By topic, how many of the open transaction's changes are applied. */
    private final Map<String, Long> appliedCounts = new HashMap<>();

    private Supplier<Map<TopicPartition, Long>> endOffsetsFetcher = Map::of;
    private @Nullable PartitionQueue commitQueue;
    private @Nullable Commit openCommit;
    private @Nullable ResumedTransaction resumedTransaction;
    private long currentAsOf;
    private long progressNanos = System.nanoTime();

    TransactionAssembler(ConnectorContext context, SourceWriter writer, SourceState state, RecordFormat format) {
        this.context = context;
        this.writer = writer;
        this.state = state;
        transactionTopic = context.getOption("transaction_topic");
        topicPrefix = transactionTopic.substring(0, transactionTopic.lastIndexOf('.') + 1);
        decodersByTopic.put(transactionTopic, format.createDecoder());
        Streams.forEachPair(
                context.getDefinition().getListOption("topic").stream(),
                context.getRelations(CatalogTable.class).stream(),
                (topic, table) -> {
                    tablesByTopic.put(topic, format.createRowWriter(table, writer));
                    decodersByTopic.put(topic, format.createDecoder());
                });
        positions = new OpenPositions(writer);
        appliedChanges = new AppliedChanges(positions);
        snapshot = new SnapshotTracker(
                state, tablesByTopic, positions, Boolean.parseBoolean(context.getOption("snapshot_delivered")));
    }

    @Override
    public void startReading(Collection<PartitionCursor> cursors, Supplier<Map<TopicPartition, Long>> fetcher) {
        endOffsetsFetcher = fetcher;
        if (!snapshot.isComplete() && !state.isHidden()) {
            snapshot.updateAvailability();
            positions.commitTransaction();
        }
        for (PartitionCursor cursor : cursors) {
            PartitionQueue queue = new PartitionQueue(cursor, writer, positions, MAX_QUEUED_BYTES / cursors.size());
            cursor.deferPositions(queue);
            queuesByCursor.put(cursor, queue);
            if (!queue.getTopic().equals(transactionTopic)) {
                tableQueues.put(queue.getTopic(), queue);
            } else if (commitQueue == null) {
                commitQueue = queue;
            } else {
                throw ConnectorException.createPermanent(
                        "transaction_topic=%s must have one partition, which gives the order of the commits",
                        transactionTopic);
            }
        }
    }

    @Override
    public boolean hasCapacity(PartitionCursor cursor) {
        PartitionQueue queue = queuesByCursor.get(cursor);
        return queue == null || queue.hasCapacity();
    }

    @Override
    public void addRecord(PartitionCursor cursor, long recordMillis, byte @Nullable [] key, byte @Nullable [] value) {
        String topic = cursor.getPartition().topic();
        try {
            JsonNode decoded = value == null
                    ? NullNode.getInstance()
                    : requireNonNull(decodersByTopic.get(topic)).decodeBytes(value);
            if (topic.equals(transactionTopic)) {
                queueEvent(
                        cursor,
                        DebeziumEvent.parseBoundary(decoded, topicPrefix, recordMillis),
                        estimateBytes(decoded.path("data_collections")));
            } else if (!decoded.isNull()) {
                long rowBytes = estimateBytes(decoded.path("before")) + estimateBytes(decoded.path("after"));
                queueEvent(
                        cursor,
                        DebeziumEvent.parseChange(decoded, key, topicPrefix, topic, recordMillis),
                        rowBytes + (key == null ? 0 : key.length));
            }
        } catch (LockstepException failure) {
            rejectRecord(cursor, String.valueOf(failure.getMessage()));
        }
    }

    @Override
    public void rejectRecord(PartitionCursor cursor, String error) {
        queueEvent(cursor, new DebeziumEvent.Malformed(error), error.length());
    }

    @Override
    public void commitCurrentAsOf(long timestamp) {
        currentAsOf = Math.max(currentAsOf, timestamp);
        if (openCommit == null) {
            commitPositions();
        }
    }

    @Override
    public void endGap() {
        snapshot.updateAvailability();
    }

    @Override
    public void applyQueuedRecords() {
        PartitionQueue commits = requireNonNull(commitQueue);
        if (openCommit == null) {
            tableQueues.values().forEach(this::findNextChange);
            completeSnapshot(commits.peekEvent() instanceof Commit);
            commitPositions();
        }
        // A truncation must not precede the first snapshot's rows in other partitions.
        while ((snapshot.isComplete() || hasAppliedTransaction())
                && beginTransaction(commits)
                && applyChanges(requireNonNull(openCommit))) {
            positions.putPosition(COMMIT_LSN_NAME, openCommit.lsn());
            positions.raisePosition(COMMIT_TIME_NAME, openCommit.timeMillis());
            openCommit = null;
            completeSnapshot(true);
            commitPositions();
        }
        checkProgress();
    }

    private void queueEvent(PartitionCursor cursor, @Nullable DebeziumEvent event, long sizeBytes) {
        if (event != null) {
            requireNonNull(queuesByCursor.get(cursor)).setEvent(event, sizeBytes);
        }
    }

    private static long estimateBytes(JsonNode value) {
        long sizeBytes =
                VALUE_OVERHEAD_BYTES + (value.isTextual() ? value.textValue().length() : 0L);
        for (JsonNode element : value) {
            sizeBytes += estimateBytes(element);
        }
        return sizeBytes;
    }

    private boolean hasAppliedTransaction() {
        return positions.getPosition(COMMIT_TIME_NAME) > 0;
    }

    private void completeSnapshot(boolean hasCommit) {
        if (!snapshot.isComplete()) {
            snapshot.completeIfEnded(hasCommit || hasAppliedTransaction(), tableQueues.values(), endOffsetsFetcher);
        }
    }

    private void commitPositions() {
        if (!positions.isEmpty()) {
            positions.commitTransaction();
        }
        writer.commitCurrentAsOf(currentAsOf);
    }

    /** Opens the next transaction unless one is open, and returns false if none has arrived. */
    private boolean beginTransaction(PartitionQueue commits) {
        while (openCommit == null && commits.peekEvent() instanceof Commit commit) {
            long restartMillis = positions.getPosition(RESTART_TIME_NAME);
            if (commit.lsn() > positions.getPosition(COMMIT_LSN_NAME)) {
                openCommit = commit;
                appliedCounts.clear();
                resumedTransaction = restartMillis == 0
                        ? null
                        : new ResumedTransaction(commit, restartMillis, endOffsetsFetcher.get());
            } else if (commit.timeMillis() > positions.getPosition(COMMIT_TIME_NAME)) {
                throw saveGap(
                        commits,
                        "is a new commit at an old LSN, so the upstream database was restored or replaced",
                        () -> positions.putPosition(COMMIT_LSN_NAME, 0));
            }
            // Debezium passes the transactions before its stored position as empty ones, which resets its counters.
            if (openCommit == null && commit.changeCountsByTopic().isEmpty()) {
                positions.putPosition(RESTART_TIME_NAME, commit.recordMillis());
            } else if (restartMillis != 0) {
                positions.putPosition(RESTART_TIME_NAME, 0);
            }
            removeEvent(commits);
        }
        return openCommit != null;
    }

    /** Applies the queued changes of commit, and returns whether they are complete. */
    private boolean applyChanges(Commit commit) {
        if (resumedTransaction != null) {
            return applyResumedChanges(commit, resumedTransaction);
        }
        boolean isComplete = true;
        for (Map.Entry<String, Long> expected : commit.changeCountsByTopic().entrySet()) {
            if (tablesByTopic.containsKey(expected.getKey())) {
                isComplete &= applyTableChanges(commit, expected.getKey(), expected.getValue());
            }
        }
        return isComplete;
    }

    /** A key's changes share a partition, so applying each partition's in order, repetitions included, gives the same rows. */
    private boolean applyResumedChanges(Commit commit, ResumedTransaction transaction) {
        for (PartitionQueue queue : tableQueues.values()) {
            for (Change next = findNextChange(queue);
                    next != null && next.transactionId() == commit.transactionId();
                    next = findNextChange(queue)) {
                if (next.change().operation() == DebeziumChange.Operation.TRUNCATE
                        && tableQueues.get(queue.getTopic()).size() > 1) {
                    throw queue.createError(
                            "Debezium has restarted in transaction %d, so its truncation has no order among the records of other partitions; take a new snapshot"
                                    .formatted(commit.transactionId()));
                }
                applyEvent(queue, next.change());
                appliedChanges.addChange(queue, next);
                transaction.addChange(queue, next);
            }
        }
        return transaction.isComplete(tableQueues.values());
    }

    private boolean applyTableChanges(Commit commit, String topic, long expectedCount) {
        List<PartitionQueue> queues = tableQueues.get(topic);
        long count = appliedCounts.getOrDefault(topic, 0L);
        for (int index = 0, missCount = 0; count < expectedCount && missCount < queues.size(); ) {
            PartitionQueue queue = queues.get(index);
            Change next = findNextChange(queue);
            if (next != null && next.transactionId() == commit.transactionId() && next.order() == count + 1) {
                applyEvent(queue, next.change());
                appliedChanges.addChange(queue, next);
                appliedCounts.put(topic, ++count);
                missCount = 0;
            } else {
                index = (index + 1) % queues.size();
                missCount++;
            }
        }
        return count == expectedCount;
    }

    /** Applies the snapshot rows and passes the repeated changes at the head of queue, and returns the change that follows them. */
    private @Nullable Change findNextChange(PartitionQueue queue) {
        while (true) {
            DebeziumEvent event = queue.peekEvent();
            if (event instanceof DebeziumEvent.SnapshotRow row) {
                applySnapshotRow(queue, row);
            } else if (!(event instanceof Change change)) {
                return null;
            } else if (isRepeated(queue, change)) {
                removeEvent(queue);
            } else {
                return change;
            }
        }
    }

    private boolean isRepeated(PartitionQueue queue, Change change) {
        long commitLsn = openCommit == null ? positions.getPosition(COMMIT_LSN_NAME) : openCommit.lsn();
        boolean isRepeated = (openCommit != null && change.transactionId() == openCommit.transactionId())
                ? resumedTransaction == null && change.order() <= appliedCounts.getOrDefault(queue.getTopic(), 0L)
                : change.previousCommitLsn() < commitLsn && change.lsn() < commitLsn;
        if (isRepeated && !appliedChanges.includesChange(queue, change)) {
            throw saveGap(
                    queue,
                    "is a change of transaction %d that no record of topic \"%s\" has counted"
                            .formatted(change.transactionId(), transactionTopic),
                    () -> appliedChanges.skipChanges(tableQueues.get(queue.getTopic()), commitLsn));
        }
        return isRepeated;
    }

    /** The row of an incremental snapshot has only the changes that precede it in its partition. */
    private void applySnapshotRow(PartitionQueue queue, DebeziumEvent.SnapshotRow row) {
        boolean isIncremental = row.marker().equals("incremental");
        if (!isIncremental && (hasAppliedTransaction() || openCommit != null) && snapshot.isOfAnotherSnapshot(row)) {
            throw saveGap(
                    queue,
                    "is of a new snapshot, so Debezium may have missed changes, and deleted rows would stay",
                    () -> snapshot.startSnapshot(row.lsn()));
        }
        if (isIncremental || snapshot.admitRow(queue.getTopic(), row)) {
            applyEvent(queue, row.change());
        } else {
            removeEvent(queue);
        }
    }

    private void applyEvent(PartitionQueue queue, DebeziumChange change) {
        try {
            change.writeTo(requireNonNull(tablesByTopic.get(queue.getTopic())));
        } catch (LockstepException failure) {
            throw queue.createError(failure.getMessage());
        }
        removeEvent(queue);
    }

    private void removeEvent(PartitionQueue queue) {
        queue.removeEvent();
        progressNanos = System.nanoTime();
    }

    /** Saves a gap at the first record of queue, together with the positions that let ACCEPT GAP pass it, which positionSetter puts. */
    private ConnectorException saveGap(PartitionQueue queue, String problem, Runnable positionSetter) {
        positions.rollBackTransaction();
        positionSetter.run();
        return state.saveGap(queue.describeFirstRecord() + " " + problem, positions::writePositions);
    }

    private void checkProgress() {
        long idleNanos = System.nanoTime() - progressNanos;
        if (idleNanos < FAILURE_DELAY.toNanos()) {
            return;
        }
        String warning = null;
        for (PartitionQueue queue : queuesByCursor.values()) {
            if (queue.peekEvent() instanceof DebeziumEvent.Malformed(String error)) {
                throw queue.createError(error);
            } else if (queue.peekEvent() instanceof Change) {
                warning =
                        "%s awaits its commit in topic \"%s\"".formatted(queue.describeFirstRecord(), transactionTopic);
            }
        }
        if (openCommit != null) {
            warning = "transaction %d is incomplete: its topics must have the change counts %s, but have %s"
                    .formatted(
                            openCommit.transactionId(),
                            Maps.filterKeys(openCommit.changeCountsByTopic(), tablesByTopic::containsKey),
                            appliedCounts);
        }
        if (snapshot.needsConfirmation()) {
            context.reportWarning(
                    "rows of Debezium's snapshot may still be on their way; once Kafka Connect has committed an offset beyond it, run ALTER SOURCE ... SET (snapshot_delivered = true)");
        } else if (warning == null) {
            progressNanos = System.nanoTime();
        } else if (idleNanos > WARNING_DELAY.toNanos()) {
            context.reportWarning(warning);
        }
    }
}
