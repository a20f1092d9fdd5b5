package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.PositionStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The records that a cursor has read ahead of the source's writer, each with the positions that it has committed for them. */
final class PartitionQueue implements PositionStore {
    private static final int ENTRY_OVERHEAD_BYTES = 400;

    /** A record or a run of offsets. Its event is null if it changes no row. A null position is a removed one. */
    private static final class Entry {
        private final Map<String, @Nullable Long> positions = HashMap.newHashMap(2);
        private long sizeBytes = ENTRY_OVERHEAD_BYTES;
        private long offset;
        private @Nullable DebeziumEvent event;
    }

    private final PartitionCursor cursor;
    private final PositionStore writer;
    private final long maxSizeBytes;
    private final Map<String, @Nullable Long> readPositions = new HashMap<>();
    private final Deque<Entry> entries = new ArrayDeque<>();
    /** The entries that are rows of snapshots other than incremental ones. */
    private final Deque<Entry> snapshotEntries = new ArrayDeque<>();
    /** Receives the positions of the removed entries. */
    private final OpenPositions passedPositions;

    private Entry openEntry = new Entry();
    private long sizeBytes;

    PartitionQueue(PartitionCursor cursor, PositionStore writer, OpenPositions passedPositions, long maxSizeBytes) {
        this.cursor = cursor;
        this.writer = writer;
        this.passedPositions = passedPositions;
        this.maxSizeBytes = maxSizeBytes;
    }

    PartitionCursor getCursor() {
        return cursor;
    }

    String getTopic() {
        return cursor.getPartition().topic();
    }

    boolean hasCapacity() {
        return sizeBytes < maxSizeBytes;
    }

    /**
     * Sets the event of the record that the cursor is reading. One that precedes queued events begins a replay, which repeats those. They
     * are discarded, since their producer may have lost an event before them.
     */
    void setEvent(DebeziumEvent event, long eventBytes) {
        Map<String, @Nullable Long> discardedPositions = openEntry.positions;
        for (int count = countRepeatedEntries(event); count > 0; count--) {
            Entry discarded = entries.removeLast();
            sizeBytes -= discarded.sizeBytes;
            discarded.positions.putAll(discardedPositions);
            discardedPositions.putAll(discarded.positions);
        }
        openEntry.event = event;
        openEntry.offset = cursor.getReadOffset();
        openEntry.sizeBytes += eventBytes;
    }

    /** A replay that has renumbered a transaction's changes cannot replace them, since an earlier END record may count them. */
    private int countRepeatedEntries(DebeziumEvent event) {
        int count = 0;
        int laterTransactionsCount = 0;
        for (Entry entry : entries.reversed()) {
            DebeziumEvent queued = requireNonNull(entry.event);
            if (event instanceof DebeziumEvent.Change change
                    && queued instanceof DebeziumEvent.Change original
                    && change.transactionId() == original.transactionId()) {
                if (change.lsn() >= original.lsn()) {
                    return change.order() < original.order() ? laterTransactionsCount : count;
                }
            } else if (DebeziumEvent.isReplayedBefore(event, queued)) {
                laterTransactionsCount++;
            } else {
                break;
            }
            count++;
        }
        return count;
    }

    /** Returns whether the next event is a streamed one, or there is none before this partition's element of endOffsets. */
    boolean hasChangeOrReached(Map<TopicPartition, Long> endOffsets) {
        return entries.isEmpty() ? hasPassed(endOffsets) : hasStreamedEvent();
    }

    /** Returns whether the next event is a change or the row of an incremental snapshot. */
    boolean hasStreamedEvent() {
        return peekEvent() instanceof DebeziumEvent.Change
                || (peekEvent() instanceof DebeziumEvent.SnapshotRow row && row.isIncremental());
    }

    /** Returns whether the next event is well-formed, or there is none before this partition's element of endOffsets. */
    boolean hasEventOrReached(Map<TopicPartition, Long> endOffsets) {
        return entries.isEmpty() ? hasPassed(endOffsets) : !(peekEvent() instanceof DebeziumEvent.Malformed);
    }

    /** Returns whether all events before this partition's element of endOffsets are removed. */
    boolean hasPassed(Map<TopicPartition, Long> endOffsets) {
        long offset = entries.isEmpty() ? cursor.getNextOffset() : entries.getFirst().offset;
        return offset >= requireNonNull(endOffsets.get(cursor.getPartition()));
    }

    /** Returns whether the next event is unknown, although the partition may have one. */
    boolean awaitsFetch() {
        return entries.isEmpty() && cursor.hasUnreadRecords();
    }

    /** Returns whether the next fetch may queue a snapshot's row that precedes commit, behind changes whose END record is lost. */
    boolean awaitsFetchBefore(DebeziumEvent.Commit commit) {
        return cursor.hasUnreadRecords()
                && hasCapacity()
                && (entries.isEmpty()
                        || (entries.getLast().event instanceof DebeziumEvent.Change last
                                && last.recordMillis() < commit.recordMillis()));
    }

    /** Returns the first queued row of a snapshot that is not incremental. */
    DebeziumEvent.@Nullable SnapshotRow peekSnapshotRow() {
        return snapshotEntries.isEmpty() ? null : (DebeziumEvent.SnapshotRow) snapshotEntries.getFirst().event;
    }

    @Nullable
    DebeziumEvent peekEvent() {
        return entries.isEmpty() ? null : entries.getFirst().event;
    }

    void removeEvent() {
        Entry entry = entries.removeFirst();
        if (entry == snapshotEntries.peekFirst()) {
            snapshotEntries.removeFirst();
        }
        sizeBytes -= entry.sizeBytes;
        passedPositions.putPositions(entry.positions);
    }

    /** Returns the failure of the first event. */
    ConnectorException createError(@Nullable String error) {
        return RecordHandler.createRecordError(cursor.getPartition(), entries.getFirst().offset, error);
    }

    String describeFirstRecord() {
        return describeEntry(entries.getFirst());
    }

    String describeSnapshotRow() {
        return describeEntry(snapshotEntries.getFirst());
    }

    private String describeEntry(Entry entry) {
        return "the record at partition=%s offset=%d".formatted(cursor.getPartition(), entry.offset);
    }

    @Override
    public @Nullable Long getPosition(String name) {
        return readPositions.containsKey(name) ? readPositions.get(name) : writer.getPosition(name);
    }

    @Override
    public void putPosition(String name, long value) {
        openEntry.positions.put(name, value);
    }

    @Override
    public void removePosition(String name) {
        openEntry.positions.put(name, null);
    }

    /** Positions without an event are passed together with the event before them. */
    @Override
    public void commitTransaction(String positionName, long position) {
        putPosition(positionName, position);
        readPositions.putAll(openEntry.positions);
        if (openEntry.event != null) {
            entries.add(openEntry);
            if (openEntry.event instanceof DebeziumEvent.SnapshotRow row && !row.isIncremental()) {
                snapshotEntries.add(openEntry);
            }
            sizeBytes += openEntry.sizeBytes;
        } else if (entries.isEmpty()) {
            passedPositions.putPositions(openEntry.positions);
        } else {
            entries.getLast().positions.putAll(openEntry.positions);
        }
        openEntry = new Entry();
    }
}
