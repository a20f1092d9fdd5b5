package dev.lockstep.client.protocol;

import dev.lockstep.core.Column;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the binary protocol. After {@link Hello}, a connection authenticates by SCRAM-SHA-256. It then
 * carries any number of pipelined requests, and at most one producer or one feed.
 */
public sealed interface Message {
    int PROTOCOL_VERSION = 5;

    /** The request id of a {@link Failure} that ends the whole connection. */
    long CONNECTION_REQUEST_ID = 0;

    /** Client: opens the connection with SCRAM's client-first message and what it has seen so far. */
    record Hello(int protocolVersion, String userName, String scramMessage, Position seen) implements Message {}

    /**
     * The newest point of a cluster's history that the sender has seen; INITIAL for a new client. A gateway's first one
     * follows the authentication if its history includes the client's, and opens the connection.
     */
    record Position(long clusterId, Cursor cursor) implements Message {
        public static final Position INITIAL = new Position(0, new Cursor(0, 0));
    }

    /** Both directions: SCRAM's server-first, client-final and server-final messages. */
    record Authentication(String scramMessage) implements Message {}

    /** Gateway: sent on an idle connection, and during an outage, with the time since the gateway last published a timestamp and reached the sequencers. */
    record Heartbeat(long stallMillis) implements Message {}

    record Failure(long requestId, ErrorCode code, String message) implements Message {
        public static Failure of(long requestId, LockstepException cause) {
            return new Failure(requestId, cause.getCode(), cause.getMessage());
        }

        public LockstepException toException() {
            return new LockstepException(code, message);
        }
    }

    record DescribeTable(long requestId, String tableName) implements Message {}

    /** {@code defaults} is the encoded list of the columns' default expressions. An insert may omit the columns from {@code minInsertWidth} on. */
    @SuppressWarnings("ArrayRecordComponent")
    record TableDescription(long requestId, TableDefinition table, byte[] defaults, int minInsertWidth)
            implements Message {}

    record GetProducer(long requestId, String producerId) implements Message {}

    record ProducerState(long requestId, long lastSequence) implements Message {}

    /**
     * Client: opens a producer epoch if the newest one has expectedEpochId, so that a delayed copy fences nothing.
     *
     * @param epochId a random number other than 0
     * @param firstSequence null to continue after the last applied transaction
     */
    record OpenEpoch(
            long requestId,
            String producerId,
            long epochId,
            long expectedEpochId,
            @Nullable Long firstSequence) implements Message {}

    /** Gateway: the producer's newest epoch after an {@link OpenEpoch}, and the last sequence number from before that epoch. {@code ownerHash} tells the user from others of that name. */
    record NewestEpoch(long requestId, long epochId, long startSequence, long ownerHash) implements Message {}

    /** Client: stops a {@link Query} whose result it no longer needs. The request still gets its reply. */
    record Cancel(long requestId) implements Message {}

    /** Client: reads all queries at one timestamp. */
    record Query(
            long requestId,
            List<String> queries,
            @Nullable Long asOfTimestamp,
            @Nullable Long maxStalenessMillis,
            long minTimestamp,
            @Nullable Cursor minCursor)
            implements Message {}

    /** Client: runs a script of any statements, whose reads do not go below {@code minTimestamp}. */
    record Execute(long requestId, String sql, long minTimestamp) implements Message {
        public Execute(long requestId, String sql) {
            this(requestId, sql, 0);
        }
    }

    /** Gateway: a page of the result at {@code rows.index()}. */
    record ResultPage(long requestId, EncodedRows rows) implements Message {}

    /** Gateway: ends a {@link Query} or {@link Execute} with the columns of each result. */
    record ResultEnd(
            long requestId, long timestamp, @Nullable Cursor cursor, List<List<Column>> schemas, List<Long> rowCounts)
            implements Message {
        public ResultEnd withRowCounts(List<Long> newRowCounts) {
            return new ResultEnd(requestId, timestamp, cursor, schemas, newRowCounts);
        }
    }

    /**
     * Client: numbers the transactions that follow from firstSequence.
     *
     * @param epochId that of the {@link OpenEpoch}, which is the same on all connections of one producer instance
     * @param replayEndSequence the last applied sequence number when the instance started, or null if it replays nothing
     * @param ownerHash that of the {@link NewestEpoch}
     */
    record OpenProducer(
            String producerId,
            long firstSequence,
            long epochId,
            @Nullable Long replayEndSequence,
            long ownerHash) implements Message {}

    /** Client: the following segments use tableId for the table with this {@link TableDefinition#computeSchemaHash}. */
    record DeclareTable(int tableId, long schemaHash) implements Message {}

    /** Client: the following inserts may give this column of a declared table a value, which a replay must then repeat even if it is the default. */
    record DeclareColumn(int tableId, int columnIndex) implements Message {}

    /** Client: a change segment. If isPartial, it is a chunk of one transaction that the next message continues. */
    record Append(boolean isPartial, byte[] segment) implements Message {}

    /** Client: discards the chunks of the unfinished transaction. */
    record Rollback() implements Message {}

    /** Gateway: the next transactionCount transactions are saved, with consecutive indexes in the timestamp of cursor. */
    record Acknowledgment(int transactionCount, Cursor cursor, int firstIndex) implements Message {}

    /** Gateway: the next transactionCount transactions were applied earlier, at positions that are no longer kept. */
    record AlreadyApplied(int transactionCount) implements Message {}

    /**
     * Gateway: ends a producer. This connection applies none of the unacknowledged transactions, and with
     * coversEarlierConnections no other does.
     */
    record Refusal(ErrorCode code, String message, boolean coversEarlierConnections) implements Message {}

    /**
     * Client: opens a feed.
     *
     * @param viewIds the ids that the views must still have, or empty for any
     */
    record Subscribe(List<ViewFilter> views, @Nullable Cursor cursor, long minIntervalMillis, List<Integer> viewIds)
            implements Message {}

    /** Gateway: accepts a subscription with the columns and the id of each view. */
    record FeedStart(List<List<Column>> schemas, List<Integer> viewIds) implements Message {}

    /** Gateway: the changes of the cursor's timestamp. Unless isComplete, it is a page of them, and the cursor has no lineage. */
    record FeedPage(
            Cursor cursor, boolean isSnapshot, boolean isComplete, List<EncodedRows> parts, List<ViewFailure> errors)
            implements Message {}

    /** A view and an optional SQL predicate on its columns. */
    record ViewFilter(String viewName, @Nullable String predicate) {}

    /** Rows of the result or view at index, as {@link ColumnCodec#encodeBatch} writes them. */
    record EncodedRows(int index, int rowCount, byte[] bytes) {}

    record ViewFailure(int viewIndex, ErrorCode code, String message) {}
}
