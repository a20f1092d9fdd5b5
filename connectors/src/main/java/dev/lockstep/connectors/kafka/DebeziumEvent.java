package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import dev.lockstep.connectors.kafka.format.DebeziumChange;
import dev.lockstep.connectors.kafka.format.RecordDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A record of Debezium's PostgreSQL connector, with what orders it. An LSN is a position in the upstream's log. */
sealed interface DebeziumEvent {
    /**
     * A change in a transaction.
     *
     * @param previousCommitLsn the LSN of the last commit before this transaction's, or 0 if it is unknown
     * @param order counts from 1 among the transaction's changes of this table
     * @param commitMillis the commit time of the transaction
     * @param recordMillis the timestamp of the Kafka record
     * @param hasNewKey whether it is the delete of an updated primary key
     */
    record Change(
            DebeziumChange change,
            long transactionId,
            long previousCommitLsn,
            long lsn,
            long order,
            long commitMillis,
            long recordMillis,
            boolean hasNewKey)
            implements DebeziumEvent {}

    /**
     * A row of a snapshot. An initial one has the LSN and id of its own transaction, and any other those of the last streamed message.
     *
     * @param previousCommitLsn the LSN of the last commit that Debezium had streamed, or 0
     * @param marker the value of {@code source.snapshot}
     */
    record SnapshotRow(DebeziumChange change, long previousCommitLsn, long lsn, String marker, long recordMillis)
            implements DebeziumEvent {
        boolean isIncremental() {
            return marker.equals("incremental");
        }

        /** Returns the LSN that the commits before this row do not exceed, and those after it do. */
        long getStreamLsn() {
            return Math.max(previousCommitLsn, lsn);
        }

        /** After a restore of the upstream, only the record timestamps give the order. */
        boolean followsCommit(Commit commit) {
            return commit.lsn() <= getStreamLsn() || commit.recordMillis() < recordMillis;
        }
    }

    /** The END record of a transaction. */
    record Commit(
            long transactionId, long lsn, long timeMillis, Map<String, Long> changeCountsByTopic, long recordMillis)
            implements DebeziumEvent {}

    record Malformed(String error) implements DebeziumEvent {}

    /** The value of {@code source.sequence}: {@code ["COMMIT_LSN","LSN"]}, with null before the connector's first commit. */
    record Sequence(long previousCommitLsn, long lsn) {
        private static final Pattern PATTERN =
                Pattern.compile("\\[(?:null|\"(\\d{1,18})\"), ?(?:null|\"(\\d{1,18})\")]");
    }

    /** Returns whether a replay that includes earlier also repeats later, which is of another transaction. The END records after an empty one may be empty too. */
    static boolean isReplayedBefore(DebeziumEvent earlier, DebeziumEvent later) {
        if (earlier instanceof Change first && later instanceof Change second) {
            // The first transaction after a lost position has no previous commit either, but is a new one.
            return first.previousCommitLsn < second.previousCommitLsn
                    && (first.previousCommitLsn != 0 || first.commitMillis <= second.commitMillis);
        }
        return earlier instanceof Commit first
                && later instanceof Commit second
                && !first.changeCountsByTopic.isEmpty()
                && first.lsn < second.lsn
                && first.timeMillis <= second.timeMillis;
    }

    /** Parses a record of the transaction topic. Returns null for BEGIN. */
    static @Nullable Commit parseBoundary(JsonNode value, String topicPrefix, long recordMillis) {
        String status = value.path("status").asText();
        if (status.equals("BEGIN")) {
            return null;
        } else if (!status.equals("END")) {
            throw RecordDecoder.createError("a record of transaction_topic needs \"status\" with BEGIN or END");
        }
        Map<String, Long> counts = new HashMap<>();
        long totalCount = 0;
        for (JsonNode collection : value.path("data_collections")) {
            long count = getNumber(collection, "event_count");
            counts.merge(
                    formatTopic(topicPrefix, collection.path("data_collection").asText()), count, Long::sum);
            totalCount += count;
        }
        if (totalCount != getNumber(value, "event_count")) {
            throw RecordDecoder.createError(
                    "event_count=%s is not the sum of data_collections, which is %d",
                    value.get("event_count"), totalCount);
        }
        return new Commit(
                parseIdPart(value, 0), parseIdPart(value, 1), getNumber(value, "ts_ms"), counts, recordMillis);
    }

    /** Parses a record of a table's topic. */
    static DebeziumEvent parseChange(JsonNode value, SourceRecord record, String topicPrefix, String topic) {
        long recordMillis = record.timeMillis();
        DebeziumChange change = DebeziumChange.parseEvent(value, record.key(), record.hasOldKey());
        JsonNode source = value.path("source");
        if (!source.path("connector").asText().equals("postgresql")) {
            throw RecordDecoder.createError(
                    "transaction_topic needs Debezium's connector for PostgreSQL, but the event has connector=%.100s",
                    source.get("connector"));
        }
        String tableName =
                source.path("schema").asText() + "." + source.path("table").asText();
        if (!formatTopic(topicPrefix, tableName).equals(topic)) {
            throw RecordDecoder.createError(
                    "transaction_topic needs Debezium's default topic names, but the event is of table %s", tableName);
        }
        if (value.path("op").asText().equals("r")) {
            // The row of an incremental snapshot has its LSN only in the sequence.
            Sequence sequence = source.hasNonNull("sequence") ? parseSequence(source) : new Sequence(0, 0);
            return new SnapshotRow(
                    change,
                    sequence.previousCommitLsn(),
                    source.path("lsn").asLong(sequence.lsn()),
                    source.path("snapshot").asText(),
                    recordMillis);
        }
        JsonNode transaction = value.path("transaction");
        if (!transaction.isObject()) {
            throw RecordDecoder.createError(
                    "the event names no transaction; Debezium needs provide.transaction.metadata=true");
        }
        return new Change(
                change,
                parseIdPart(transaction, 0),
                parseSequence(source).previousCommitLsn(),
                getNumber(source, "lsn"),
                getNumber(transaction, "data_collection_order"),
                source.path("ts_ms").asLong(),
                recordMillis,
                record.hasNewKey());
    }

    /** Debezium replaces the characters that a topic's name cannot have. */
    private static String formatTopic(String topicPrefix, String tableName) {
        char[] name = tableName.toCharArray();
        for (int index = 0; index < name.length; index++) {
            boolean isValid = name[index] == '.'
                    || name[index] == '-'
                    || (name[index] < 0x80 && Character.isLetterOrDigit(name[index]));
            name[index] = isValid ? name[index] : '_';
        }
        return topicPrefix + new String(name);
    }

    /** An id is {@code TRANSACTION:LSN}, with the LSN of its own record. */
    private static long parseIdPart(JsonNode parent, int index) {
        String[] parts = parent.path("id").asText().split(":", 2);
        Long part = parts.length == 2 ? Longs.tryParse(parts[index]) : null;
        if (part == null) {
            throw RecordDecoder.createError(
                    "id=%.100s is not a transaction id of Debezium's connector for PostgreSQL", parent.get("id"));
        }
        return part;
    }

    private static Sequence parseSequence(JsonNode source) {
        String text = source.path("sequence").asText();
        Matcher matcher = Sequence.PATTERN.matcher(text);
        if (!matcher.matches()) {
            throw RecordDecoder.createError("source.sequence=%.100s is not a pair of LSNs", text);
        }
        return new Sequence(
                Long.parseLong(requireNonNullElse(matcher.group(1), "0")),
                Long.parseLong(requireNonNullElse(matcher.group(2), "0")));
    }

    private static long getNumber(JsonNode parent, String fieldName) {
        JsonNode value = parent.path(fieldName);
        if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < 0) {
            throw RecordDecoder.createError(
                    "%s=%.100s is not a non-negative integer", fieldName, parent.get(fieldName));
        }
        return value.longValue();
    }
}
