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
import dev.lockstep.connectors.kafka.DebeziumEvent.SnapshotRow;
import dev.lockstep.connectors.kafka.format.DebeziumChange;
import dev.lockstep.connectors.kafka.format.DebeziumWriter;
import dev.lockstep.connectors.kafka.format.MissingConfirmationException;
import dev.lockstep.connectors.kafka.format.RecordDecoder;
import dev.lockstep.connectors.kafka.format.RecordFormat;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.Column;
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
 *
 * <p>Invariant: the visible rows equal an upstream commit, and do not depend on the order in which the partitions are read. {@link SnapshotSuccession}
 * orders the snapshots, and {@link SnapshotTracker} hides the tables until one has ended.
 */
final class TransactionAssembler implements RecordHandler {
    /**
     * @param quietInterval see {@link SnapshotTracker}
     * @param maxPartBytes the encoded size from which a transaction is applied in parts, while the tables are hidden
     */
    record Limits(Duration quietInterval, long maxPartBytes) {
        static final Limits DEFAULT = new Limits(Duration.ofSeconds(2), 512 << 20);
    }

    /** The size of the parts after the first, for which no other view waits. */
    private static final long HIDDEN_PART_BYTES = 4 << 20;

    private static final long MAX_QUEUED_BYTES = 64 << 20;
    private static final long NO_TRANSACTION_ID = -1;
    private static final int VALUE_OVERHEAD_BYTES = 100;
    /** A malformed record may belong to a later transaction, so it ends the attempt only once the earlier ones have stopped arriving. */
    private static final Duration FAILURE_DELAY = Duration.ofSeconds(2);

    private static final Duration WARNING_DELAY = Duration.ofSeconds(10);
    private static final List<String> SIGNAL_COLUMN_NAMES = List.of("id", "type", "data");
    private static final String PART_REASON = "a large transaction is being applied";
    private final ConnectorContext context;
    private final SourceWriter writer;
    private final SourceState state;
    private final OpenPositions positions;
    private final AppliedChanges appliedChanges;
    private final SnapshotTracker snapshot;
    private final SnapshotSuccession succession;
    private final AddedPartitions addedPartitions;
    private final TruncatedChunks truncatedChunks;
    private final KeyUpdateCheck keyUpdates;
    private final SignalWindows signalWindows;
    private final String transactionTopic;
    private final String topicPrefix;
    private final Map<String, DebeziumWriter> tablesByTopic = new HashMap<>();
    private final Map<String, RecordDecoder> decodersByTopic = new HashMap<>();
    private final Map<PartitionCursor, PartitionQueue> queuesByCursor = new HashMap<>();
    private final ListMultimap<String, PartitionQueue> tableQueues = ArrayListMultimap.create();
    /** Receives the positions of the transaction topic, which must not pass the END record of a partly saved transaction. */
    private final OpenPositions boundaryPositions;

    private final long maxPartBytes;
    private final boolean hasStartOffsets;
    /** The commit that start_offsets name, unless the source has saved a stream position of its own. */
    private final @Nullable AppliedCommit startCommit;

    private Supplier<Map<TopicPartition, Long>> endOffsetsFetcher = Map::of;
    private @Nullable PartitionQueue commitQueue;
    private @Nullable OpenTransaction transaction;
    private boolean hasRequestedConfirmation;
    private long currentAsOf;
    private long progressNanos = System.nanoTime();

    TransactionAssembler(
            ConnectorContext context, SourceWriter writer, SourceState state, RecordFormat format, Limits limits) {
        maxPartBytes = limits.maxPartBytes();
        this.context = context;
        this.writer = writer;
        this.state = state;
        hasStartOffsets = !context.getOption("start_offsets").isEmpty();
        transactionTopic = context.getOption("transaction_topic");
        topicPrefix = transactionTopic.substring(0, transactionTopic.lastIndexOf('.') + 1);
        decodersByTopic.put(transactionTopic, format.createDecoder());
        Streams.forEachPair(
                context.getDefinition().getListOption("topic").stream(),
                context.getRelations(CatalogTable.class).stream(),
                (topic, table) -> {
                    tablesByTopic.put(topic, format.createDebeziumWriter(table, topic, writer));
                    decodersByTopic.put(topic, format.createDecoder());
                });
        positions = new OpenPositions(writer);
        boundaryPositions = new OpenPositions(writer);
        appliedChanges = new AppliedChanges(positions);
        snapshot = new SnapshotTracker(
                state,
                tablesByTopic.keySet(),
                positions,
                Boolean.parseBoolean(context.getOption("snapshot_delivered")),
                limits.quietInterval());
        addedPartitions = new AddedPartitions(state, positions, appliedChanges, tableQueues);
        keyUpdates = new KeyUpdateCheck(state, positions);
        truncatedChunks = new TruncatedChunks(context.getCluster(), state, positions, appliedChanges);
        startCommit = hasStreamStarted() ? null : AppliedCommit.parseItem(context.getOption("start_offsets"));
        signalWindows = new SignalWindows(
                positions,
                startCommit == null ? appliedChanges.getCommitLsn() : startCommit.lsn(),
                hasStartOffsets,
                this::mayBeSignalTopic);
        succession = new SnapshotSuccession(
                context.getCluster(),
                hasStartOffsets,
                state,
                positions,
                appliedChanges,
                snapshot,
                tablesByTopic.values(),
                tableQueues.values());
    }

    @Override
    public void startReading(Collection<PartitionCursor> cursors, Supplier<Map<TopicPartition, Long>> fetcher) {
        endOffsetsFetcher = fetcher;
        if (!snapshot.isComplete() && !state.isHidden()) {
            snapshot.updateAvailability();
            positions.commitTransaction();
        }
        for (PartitionCursor cursor : cursors) {
            boolean hasBoundaries = cursor.getPartition().topic().equals(transactionTopic);
            PartitionQueue queue = new PartitionQueue(
                    cursor, writer, hasBoundaries ? boundaryPositions : positions, MAX_QUEUED_BYTES / cursors.size());
            cursor.deferPositions(queue);
            queuesByCursor.put(cursor, queue);
            if (!hasBoundaries) {
                tableQueues.put(queue.getTopic(), queue);
            } else if (commitQueue == null) {
                commitQueue = queue;
            } else {
                throw ConnectorException.createPermanent(
                        "transaction_topic=%s must have one partition, which gives the order of the commits",
                        transactionTopic);
            }
        }
        if (startCommit != null) {
            appliedChanges.continueAfter(startCommit, tableQueues.values());
            snapshot.beginOverlap(requireNonNull(commitQueue), fetcher.get());
            snapshot.markComplete();
            positions.commitTransaction();
        }
        addedPartitions.recordCounts();
    }

    @Override
    public boolean hasCapacity(PartitionCursor cursor) {
        PartitionQueue queue = queuesByCursor.get(cursor);
        return queue == null || queue.hasCapacity();
    }

    @Override
    public void addRecord(PartitionCursor cursor, SourceRecord record) {
        long recordMillis = record.timeMillis();
        byte[] key = record.key();
        byte[] value = record.value();
        String topic = cursor.getPartition().topic();
        try {
            JsonNode decoded = value == null
                    ? NullNode.getInstance()
                    : requireNonNull(decodersByTopic.get(topic)).decodeBytes(value);
            if (topic.equals(transactionTopic)) {
                Commit commit = DebeziumEvent.parseBoundary(decoded, topicPrefix, recordMillis);
                if (commit == null) {
                    SnapshotSuccession.recordBegin(requireNonNull(commitQueue), recordMillis);
                } else if (hasStartOffsets && !appliedChanges.hasCommit()) {
                    getFirstCommit().addCommit(commit);
                }
                queueEvent(cursor, commit, estimateBytes(decoded.path("data_collections")));
            } else if (!decoded.isNull()) {
                long rowBytes = estimateBytes(decoded.path("before")) + estimateBytes(decoded.path("after"));
                queueEvent(
                        cursor,
                        DebeziumEvent.parseChange(decoded, record, topicPrefix, topic),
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
        if (transaction == null) {
            commitPositions();
        }
    }

    @Override
    public void endGap(boolean hasLostRecords) {
        tablesByTopic.values().forEach(DebeziumWriter::markIncomplete);
        if (hasLostRecords) {
            snapshot.markAcceptedGap();
        }
        if (OpenTransaction.hasSavedPart(positions)) {
            state.hideTables(PART_REASON, true);
        } else {
            snapshot.updateAvailability();
        }
    }

    @Override
    public void applyQueuedRecords() {
        PartitionQueue commits = requireNonNull(commitQueue);
        boolean hasProgress;
        do {
            tableQueues.values().forEach(this::findNextChange);
            PartitionQueue nextSnapshotQueue = succession.findNextSnapshot(commits);
            if (transaction == null) {
                if (nextSnapshotQueue == null) {
                    completeSnapshot();
                }
                if (!OpenTransaction.hasSavedPart(positions)) {
                    snapshot.endOverlapIfPassed(commits);
                }
                commitPositions();
                beginTransaction(nextSnapshotQueue);
                // A change that precedes the transaction without a commit of its own is a gap, in any table.
                tableQueues.values().forEach(this::findNextChange);
            }
            hasProgress = (transaction != null && applyTransaction(transaction))
                    || succession.startNextSnapshot(commits, transaction != null, endOffsetsFetcher);
        } while (hasProgress);
        checkProgress();
    }

    private FirstCommit getFirstCommit() {
        return new FirstCommit(requireNonNull(commitQueue));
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

    private void completeSnapshot() {
        PartitionQueue commits = requireNonNull(commitQueue);
        if (!snapshot.isComplete() && !OpenTransaction.hasSavedPart(positions)) {
            snapshot.completeIfEnded(
                    commits.peekEvent() instanceof Commit || appliedChanges.hasCommit(),
                    tableQueues.values(),
                    commits,
                    endOffsetsFetcher);
        }
    }

    private void commitPositions() {
        if (!positions.isEmpty() || !boundaryPositions.isEmpty()) {
            boundaryPositions.writePositions();
            positions.commitTransaction();
        }
        writer.commitCurrentAsOf(currentAsOf);
    }

    /** Opens the next transaction, unless none has arrived or a snapshot's row may precede it. */
    private void beginTransaction(@Nullable PartitionQueue nextSnapshotQueue) {
        PartitionQueue commits = requireNonNull(commitQueue);
        while (transaction == null && commits.peekEvent() instanceof Commit commit) {
            boolean isDue = nextSnapshotQueue == null
                    ? hasStreamStarted()
                    : requireNonNull(nextSnapshotQueue.peekSnapshotRow()).followsCommit(commit);
            if (!isDue || tableQueues.values().stream().anyMatch(queue -> queue.awaitsFetchBefore(commit))) {
                return;
            }
            if (!appliedChanges.isSuperseded(commit.transactionId(), commit.recordMillis())) {
                transaction = readCommit(commit);
            }
            removeEvent(commits);
        }
    }

    /** Returns the transaction of commit, or null if it is a repetition. */
    private @Nullable OpenTransaction readCommit(Commit commit) {
        long restartMillis = appliedChanges.getRestartMillis();
        boolean isOmitted = getFirstCommit().followsCommit(commit);
        boolean isNew = !isOmitted && commit.lsn() > appliedChanges.getCommitLsn();
        if (!isNew && !isOmitted && commit.timeMillis() > appliedChanges.getCommitTimeMillis()) {
            throw positions.saveGap(
                    state,
                    requireNonNull(commitQueue).describeFirstRecord()
                            + " is a new commit at an old LSN, so the upstream database was restored or replaced",
                    () -> appliedChanges.clearLsns(tableQueues.values()));
        }
        // Debezium passes the transactions before its stored position as empty ones, which resets its counters.
        if (!isNew && commit.changeCountsByTopic().isEmpty()) {
            appliedChanges.putRestartMillis(commit.recordMillis());
        } else if (restartMillis != 0) {
            appliedChanges.putRestartMillis(0);
        }
        if (!isNew) {
            return null;
        }
        snapshot.addCommit(commit);
        signalWindows.addCommit(appliedChanges.getCommitLsn(), commit, snapshot.acceptsEarlyRows());
        ResumedTransaction resumed =
                restartMillis == 0 ? null : new ResumedTransaction(commit, restartMillis, endOffsetsFetcher.get());
        return new OpenTransaction(commit, resumed, tablesByTopic.keySet(), positions);
    }

    /** Applies the queued changes of open, and ends it and returns true if they are complete. */
    private boolean applyTransaction(OpenTransaction open) {
        ResumedTransaction resumed = open.getResumedTransaction();
        if (!(resumed == null ? applyCountedChanges(open) : applyResumedChanges(open.getCommit(), resumed))) {
            return false;
        }
        keyUpdates.checkTransaction(open.getCommit());
        appliedChanges.addCommit(open.getCommit());
        if (OpenTransaction.hasSavedPart(positions)) {
            OpenTransaction.clearSavedPart(positions);
            snapshot.updateAvailability();
        }
        transaction = null;
        commitPositions();
        return true;
    }

    private boolean applyCountedChanges(OpenTransaction open) {
        boolean isComplete = true;
        for (Map.Entry<String, Long> expected :
                open.getCommit().changeCountsByTopic().entrySet()) {
            if (tablesByTopic.containsKey(expected.getKey())) {
                isComplete &= applyTableChanges(open, expected.getKey(), expected.getValue());
            }
        }
        return isComplete;
    }

    /** Applies the changes with a key as they were sent, repetitions included. Added partitions can move a key, so one partition gives no order. */
    private boolean applyResumedChanges(Commit commit, ResumedTransaction resumed) {
        boolean hasProgress;
        do {
            hasProgress = false;
            for (PartitionQueue queue : tableQueues.values()) {
                while (applyResumedChange(queue, commit, resumed)) {
                    hasProgress = true;
                }
            }
        } while (hasProgress);
        return resumed.isComplete(tableQueues.values());
    }

    /** Applies or passes the next change of queue if that is of commit and due, and returns whether it has. */
    private boolean applyResumedChange(PartitionQueue queue, Commit commit, ResumedTransaction resumed) {
        Change next = findNextChange(queue);
        if (next == null || next.transactionId() != commit.transactionId()) {
            return false;
        }
        List<PartitionQueue> queues = tableQueues.get(queue.getTopic());
        boolean needsMerge = next.change().recordKey() == null && queues.size() > 1;
        if (needsMerge) {
            if (next.change().operation() == DebeziumChange.Operation.TRUNCATE) {
                throw queue.createError(
                        "Debezium has restarted in transaction %d, so its truncation has no order among the records of other partitions; take a new snapshot"
                                .formatted(commit.transactionId()));
            } else if (resumed.isRepeated(queue.getTopic(), next)) {
                removeEvent(queue);
                return true;
            }
            queues.forEach(this::findNextChange);
        }
        if (queues.size() > 1 && !resumed.isDue(next, queues)) {
            return false;
        }
        applyChange(queue, next, commit);
        resumed.addChange(queue, next, needsMerge);
        return true;
    }

    private boolean applyTableChanges(OpenTransaction open, String topic, long expectedCount) {
        List<PartitionQueue> queues = tableQueues.get(topic);
        for (int index = 0, missCount = 0; missCount < queues.size(); ) {
            PartitionQueue queue = queues.get(index);
            Change next = findNextChange(queue);
            long appliedCount = open.getAppliedCount(topic);
            if (next != null
                    && next.transactionId() == open.getCommit().transactionId()
                    && appliedCount < expectedCount
                    && next.order() == appliedCount + 1) {
                applyChange(queue, next, open.getCommit());
                open.countChange(topic);
                commitPartIfFull();
                missCount = 0;
            } else if (next != null
                    && (next.order() <= appliedCount || appliedCount == expectedCount)
                    && isShifted(queue, next)) {
                applyChange(queue, next, open.getCommit());
                commitPartIfFull();
                missCount = 0;
            } else {
                index = (index + 1) % queues.size();
                missCount++;
            }
        }
        // A shifted change can follow the counted ones.
        return open.getAppliedCount(topic) == expectedCount && queues.stream().noneMatch(PartitionQueue::awaitsFetch);
    }

    /**
     * Returns whether change, whose number is taken or beyond the count, is a new one of the open transaction. If Debezium's stored position is the
     * delete of a key update, it resumes after that update's insert, but does not count it. Only the partition orders such a change, so its topic
     * must have no other.
     */
    private boolean isShifted(PartitionQueue queue, Change change) {
        return transaction != null
                && change.transactionId() == transaction.getCommit().transactionId()
                && tableQueues.get(queue.getTopic()).size() == 1
                && !isApplied(queue, change);
    }

    private boolean isApplied(PartitionQueue queue, Change change) {
        return appliedChanges.includesChange(queue, change) || addedPartitions.includesOriginal(queue, change);
    }

    private void applyChange(PartitionQueue queue, Change change, Commit commit) {
        if (appliedChanges.followsLostPosition(change, commit)) {
            throw positions.saveGap(
                    state,
                    queue.describeFirstRecord()
                            + " names no previous commit, so Debezium has lost its position, and may have missed changes",
                    () -> appliedChanges.markLostPosition(commit));
        }
        if (KeyUpdateCheck.isPartOfKeyUpdate(change) && !isApplied(queue, change)) {
            keyUpdates.addPart(change);
        }
        applyEvent(queue, change.change());
        appliedChanges.addChange(queue, change, commit);
        addedPartitions.addChange(queue, change);
    }

    /** The progress of a resumed transaction cannot be saved, so that is never split. */
    private void commitPartIfFull() {
        long partBytes = state.isHidden() ? Math.min(HIDDEN_PART_BYTES, maxPartBytes) : maxPartBytes;
        if (transaction != null
                && transaction.getResumedTransaction() == null
                && writer.hasReachedSize(Long.MAX_VALUE, partBytes)) {
            state.hideTables(PART_REASON, true);
            transaction.putSavedPart(tablesByTopic.keySet());
            positions.writePositions();
            writer.commitPart();
        }
    }

    /** Applies the current snapshot's rows and passes the repeated changes at the head of queue, and returns the change that follows them. */
    private @Nullable Change findNextChange(PartitionQueue queue) {
        while (true) {
            DebeziumEvent event = queue.peekEvent();
            if (event instanceof SnapshotRow row
                    && row.isIncremental()
                    && appliedChanges.isSuperseded(NO_TRANSACTION_ID, row.recordMillis())) {
                removeEvent(queue);
            } else if (event instanceof SnapshotRow row && isRowDue(row)) {
                applySnapshotRow(queue, row);
            } else if (!(event instanceof Change change)) {
                return null;
            } else if (appliedChanges.isSuperseded(change.transactionId(), change.recordMillis())
                    || getFirstCommit().followsOriginal(change)
                    || isRepeated(queue, change)) {
                removeEvent(queue);
            } else {
                return change;
            }
        }
    }

    /** The row of an incremental snapshot waits for the first snapshot and the commit of its transaction, like a change. */
    private boolean isRowDue(SnapshotRow row) {
        PartitionQueue commits = requireNonNull(commitQueue);
        if (!row.isIncremental()) {
            return !commits.awaitsFetch() && snapshot.isCurrentRow(row, commits);
        }
        if (transaction != null) {
            return row.previousCommitLsn() < transaction.getCommit().lsn();
        }
        return row.previousCommitLsn() < appliedChanges.getCommitLsn()
                || (snapshot.acceptsEarlyRows() && row.previousCommitLsn() == appliedChanges.getCommitLsn());
    }

    private boolean mayBeSignalTopic(String topic) {
        DebeziumWriter target = tablesByTopic.get(topic);
        return target == null
                || target.getTable().columns().stream()
                        .map(Column::name)
                        .toList()
                        .containsAll(SIGNAL_COLUMN_NAMES);
    }

    private boolean hasStreamStarted() {
        return snapshot.hasStarted() || snapshot.isComplete() || appliedChanges.hasCommit();
    }

    /** A change with an old LSN and a new commit time is of a restored upstream. It stays queued until its commit shows that gap. */
    private boolean isRepeated(PartitionQueue queue, Change change) {
        Commit commit = transaction == null ? null : transaction.getCommit();
        long commitLsn = commit == null ? appliedChanges.getCommitLsn() : commit.lsn();
        long commitMillis = Math.max(appliedChanges.getCommitTimeMillis(), commit == null ? 0 : commit.timeMillis());
        if (change.commitMillis() > commitMillis) {
            return false;
        }
        boolean isRepeated = (transaction != null
                        && change.transactionId() == transaction.getCommit().transactionId())
                ? transaction.getResumedTransaction() == null
                        && change.order() <= transaction.getAppliedCount(queue.getTopic())
                : change.previousCommitLsn() < commitLsn && change.lsn() < commitLsn;
        if (isRepeated && !isApplied(queue, change)) {
            if (isShifted(queue, change)) {
                return false;
            }
            throw positions.saveGap(
                    state,
                    queue.describeFirstRecord()
                            + " is a change of transaction %d that no record of topic \"%s\" has counted"
                                    .formatted(change.transactionId(), transactionTopic),
                    () -> appliedChanges.skipChanges(tableQueues.get(queue.getTopic()), commitLsn));
        }
        return isRepeated;
    }

    /** The changes of the row's key share its partition, so only a truncation, a repeated batch or an added partition can put it after a later change. */
    private void applySnapshotRow(PartitionQueue queue, SnapshotRow row) {
        if (!row.isIncremental() || snapshot.acceptsEarlyRows()) {
            snapshot.addRow(queue.getTopic(), row);
        } else if (signalWindows.checkEarlyRow(row)) {
            throw positions.saveGap(
                    state,
                    queue.describeFirstRecord()
                            + " is an incremental snapshot's row without a closing signal, as with read.only=true, so it may be newer than"
                            + " the stream; wait until the snapshot has ended, and Debezium has streamed a later transaction",
                    snapshot::markEarlyRows);
        }
        if (appliedChanges.isOutdated(queue, row)
                || addedPartitions.checkLateRow(queue, row)
                || truncatedChunks.checkRow(queue, row, requireNonNull(tablesByTopic.get(queue.getTopic())))) {
            removeEvent(queue);
        } else {
            applyEvent(queue, row.change());
            commitPartIfFull();
        }
    }

    private void applyEvent(PartitionQueue queue, DebeziumChange change) {
        try {
            requireNonNull(tablesByTopic.get(queue.getTopic())).writeChange(change);
        } catch (LockstepException | MissingConfirmationException failure) {
            throw queue.createError(failure.getMessage());
        }
        removeEvent(queue);
    }

    private void removeEvent(PartitionQueue queue) {
        queue.removeEvent();
        progressNanos = System.nanoTime();
    }

    private void checkProgress() {
        if (snapshot.needsConfirmation() && !hasRequestedConfirmation && transaction == null) {
            context.reportWarning(
                    "rows of Debezium's snapshot, or transactions that overlap it, may still be on their way; once Kafka Connect has committed an offset"
                            + " beyond both, run ALTER SOURCE ... SET (snapshot_delivered = true)");
            hasRequestedConfirmation = true;
        }
        long idleNanos = System.nanoTime() - progressNanos;
        if (idleNanos < FAILURE_DELAY.toNanos()) {
            return;
        }
        String warning = null;
        for (PartitionQueue queue : queuesByCursor.values()) {
            if (queue.peekEvent() instanceof DebeziumEvent.Malformed(String error)) {
                throw queue.createError(error);
            } else if (queue.hasStreamedEvent()) {
                warning =
                        "%s awaits its commit in topic \"%s\"".formatted(queue.describeFirstRecord(), transactionTopic);
            }
        }
        if (transaction != null) {
            warning = "transaction %d is incomplete: its topics must have the change counts %s, but have %s"
                    .formatted(
                            transaction.getCommit().transactionId(),
                            Maps.filterKeys(transaction.getCommit().changeCountsByTopic(), tablesByTopic::containsKey),
                            transaction.getAppliedCounts());
        }
        if (warning == null || (snapshot.needsConfirmation() && transaction == null)) {
            progressNanos = System.nanoTime();
        } else if (idleNanos > WARNING_DELAY.toNanos()) {
            context.reportWarning(warning);
            hasRequestedConfirmation = false;
        }
    }
}
