package dev.lockstep.connectors.kafka;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import dev.lockstep.connectors.kafka.DebeziumEvent.SnapshotRow;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Tells the rows of an incremental snapshot that are ordered with the stream from those that may be newer. With a signal table, Debezium
 * writes one row before it reads a chunk and one afterward, each in a transaction of its own, and sends the chunk within the second. With
 * {@code read.only=true} it sends a chunk within any transaction, even if it has yet to stream others that the chunk reflects.
 */
final class SignalWindows {
    /** Precedes a topic in the position that is the commit LSN of its first single change after the last early rows. */
    private static final String OPENING_PREFIX = "opening signal lsn in ";
    /** The last commit LSN before which early rows were accepted. */
    private static final String EARLY_LSN_NAME = "early rows lsn";
    /** 1 if a chunk has had a closing signal since the last early rows. */
    private static final String SIGNALED_NAME = "has signaled chunk";

    /** The commit time up to which an opening signal may precede the noted transactions, or 1. */
    private static final String UNKNOWN_END_NAME = "unknown opening signal end time";

    private static final Duration MAX_CHUNK_TIME = Duration.ofMinutes(10);
    private static final int MAX_RANGE_COUNT = 1 << 16;

    private final OpenPositions positions;
    private final Predicate<String> mayBeSignalTopic;
    /** Whether the first transaction that is noted can follow an opening signal, as after an upgrade. */
    private final boolean mayFollowOpening;
    /** The previous commit LSNs of the transactions that can be a closing signal, and of those that are empty. */
    private final RangeSet<Long> closingLsns = TreeRangeSet.create();

    private final RangeSet<Long> emptyLsns = TreeRangeSet.create();
    /** Nothing is known about the transactions after a lower commit LSN. */
    private long firstKnownLsn;

    SignalWindows(
            OpenPositions positions,
            long appliedCommitLsn,
            boolean hasStartOffsets,
            Predicate<String> mayBeSignalTopic) {
        this.positions = positions;
        this.mayBeSignalTopic = mayBeSignalTopic;
        firstKnownLsn = appliedCommitLsn;
        mayFollowOpening = hasStartOffsets || appliedCommitLsn != 0;
    }

    /** Notes the transaction that is opened after the commit at previousLsn, which is 0 for the first. */
    void addCommit(long previousLsn, Commit commit, boolean acceptsEarlyRows) {
        Map<String, Long> counts = commit.changeCountsByTopic();
        if (positions.getPosition(UNKNOWN_END_NAME) == 0) {
            positions.putPosition(
                    UNKNOWN_END_NAME, mayFollowOpening ? commit.timeMillis() + MAX_CHUNK_TIME.toMillis() : 1);
        }
        if (acceptsEarlyRows) {
            positions.putPosition(UNKNOWN_END_NAME, 1);
            positions.putPosition(EARLY_LSN_NAME, commit.lsn());
            positions.putPosition(SIGNALED_NAME, 0);
        }
        if (acceptsEarlyRows || previousLsn == 0) {
            firstKnownLsn = commit.lsn();
        }
        if (counts.isEmpty()) {
            addRange(emptyLsns, previousLsn, commit);
        } else if (counts.size() == 1 && counts.containsValue(1L)) {
            String topic = Iterables.getOnlyElement(counts.keySet());
            if (!mayBeSignalTopic.test(topic)) {
                return;
            }
            boolean hasOpening = positions.getPosition(OPENING_PREFIX + topic) > positions.getPosition(EARLY_LSN_NAME);
            if (hasOpening || commit.timeMillis() < positions.getPosition(UNKNOWN_END_NAME)) {
                addRange(closingLsns, previousLsn, commit);
            }
            if (!hasOpening) {
                positions.putPosition(OPENING_PREFIX + topic, commit.lsn());
            }
        }
    }

    /** Returns whether row, whose transaction has been opened, may be newer than the stream. A restart can make a signal's transaction empty. */
    boolean checkEarlyRow(SnapshotRow row) {
        long lsn = row.previousCommitLsn();
        if (closingLsns.contains(lsn)) {
            positions.raisePosition(SIGNALED_NAME, 1);
            return false;
        }
        return lsn >= firstKnownLsn && !(emptyLsns.contains(lsn) && positions.getPosition(SIGNALED_NAME) == 1);
    }

    private void addRange(RangeSet<Long> lsns, long previousLsn, Commit commit) {
        lsns.add(Range.closedOpen(previousLsn, commit.lsn()));
        if (lsns.asRanges().size() > MAX_RANGE_COUNT) {
            Range<Long> oldest = lsns.asRanges().iterator().next();
            lsns.remove(oldest);
            firstKnownLsn = Math.max(firstKnownLsn, oldest.upperEndpoint());
        }
    }
}
