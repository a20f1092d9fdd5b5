package dev.lockstep.gateway.http;

import com.google.common.base.Joiner;
import dev.lockstep.change.Utf8Text;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.text.JsonOutput;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.connection.BlockingWriter;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.connection.ResultTimestamps;
import dev.lockstep.gateway.json.JsonSupport;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.query.budget.QueryMemory;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/query} and {@code POST /v1/sql}. A large result is streamed. */
record QueryEndpoint(ConnectionContext context) {
    /** A result up to this size is sent whole, so that an error in it still gets its status code. */
    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    /** The buffer has up to twice the size of its content, of which the channel holds a copy. */
    private static final long COPIES_PER_RESPONSE = 3;

    private static final int RESERVATION_STEP_BYTES = 32 << 10;

    record QueryRequest(
            @Nullable List<String> queries,
            @Nullable Long asOf,
            @Nullable String minTimestamp,
            @Nullable Long maxStalenessMs) {}

    record ScriptRequest(@Nullable String sql) {}

    void runQueries(HttpExchange exchange, Principal principal) throws IOException {
        try (QueryMemory.Reservation reservation = ConnectionContext.openReservation(principal.userName())) {
            runQueries(exchange, principal, exchange.readJson(QueryRequest.class, reservation));
        }
    }

    private void runQueries(HttpExchange exchange, Principal principal, QueryRequest request) {
        List<String> queries = request.queries();
        if (queries == null || queries.contains(null)) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, "\"queries\" must be an array of strings");
        }
        queries.forEach(query -> Utf8Text.checkEncodable("a query", query));
        ReadOptions options = getReadOptions(request, exchange.seenTimestamp.get());
        runSession(
                exchange,
                principal,
                List.of(),
                (session, handler) -> session.executeQueries(queries, options, rows -> {
                    // The cached catalog is now as new as the snapshot.
                    principal.checkCredentials(context.gateway().getCachedCatalog(), context.gateway());
                    handler.accept(rows);
                }));
    }

    void runScript(HttpExchange exchange, Principal principal) throws IOException {
        try (QueryMemory.Reservation reservation = ConnectionContext.openReservation(principal.userName())) {
            runScript(
                    exchange,
                    principal,
                    exchange.readJson(ScriptRequest.class, reservation).sql());
        }
    }

    private void runScript(HttpExchange exchange, Principal principal, @Nullable String sql) {
        if (sql == null) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, "\"sql\" must be a string");
        }
        Utf8Text.checkEncodable("\"sql\"", sql);
        principal.checkCredentials(context.gateway().fetchWriteCatalog().join(), context.gateway());
        List<Long> rowCounts = new ArrayList<>();
        runSession(
                exchange,
                principal,
                rowCounts,
                (session, handler) ->
                        ConnectionContext.executeScript(session, sql, exchange.seenTimestamp, handler, rowCounts));
    }

    private static ReadOptions getReadOptions(QueryRequest request, long seenTimestamp) {
        Long maxStalenessMillis = request.maxStalenessMs();
        if (maxStalenessMillis != null
                && (maxStalenessMillis < 0 || request.minTimestamp() == null || request.asOf() != null)) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "max_staleness_ms must not be negative, excludes as_of, and needs min_timestamp: the highest timestamp that the client has seen, or 0");
        }
        String minTimestamp = Objects.requireNonNullElse(request.minTimestamp(), "0");
        return new ReadOptions(request.asOf(), maxStalenessMillis, seenTimestamp)
                .withRequestedMinTimestamp(minTimestamp);
    }

    /** {@code statements} may fill {@code rowCounts}. */
    private void runSession(
            HttpExchange exchange,
            Principal principal,
            List<Long> rowCounts,
            ToLongBiFunction<SqlSession, Consumer<StatementResult.Rows>> statements) {
        principal.checkCredentials(context.gateway().getCachedCatalog(), context.gateway());
        try (QueryMemory.Reservation reservation = ConnectionContext.openReservation(principal.userName())) {
            SqlSession session = new SqlSession(context.gateway(), principal.toLogin());
            writeResults(exchange, session, new ResultWriter(exchange, reservation), rowCounts, statements);
            if (!exchange.channel.isWritable()) {
                // The response stays reserved until the client has read it.
                BlockingWriter.writeAndWait(exchange.channel, Unpooled.EMPTY_BUFFER);
            }
        }
    }

    private void writeResults(
            HttpExchange exchange,
            SqlSession session,
            ResultWriter results,
            List<Long> rowCounts,
            ToLongBiFunction<SqlSession, Consumer<StatementResult.Rows>> statements) {
        ChannelFutureListener canceller = _ -> session.cancelAll();
        exchange.detectDisconnect();
        context.acquireRequestPermit();
        exchange.channel.closeFuture().addListener(canceller);
        try {
            ResultTimestamps handler = new ResultTimestamps(session, results::writeResult);
            long timestamp = statements.applyAsLong(session, handler);
            exchange.seenTimestamp.accumulate(timestamp);
            results.finishResponse(timestamp, handler.findCursor(timestamp), rowCounts);
        } finally {
            exchange.channel.closeFuture().removeListener(canceller);
            context.requestPermits().release();
        }
    }

    private static final class ResultWriter {
        private final HttpExchange exchange;
        private final ByteWriter writer = new ByteWriter(1024);
        private final QueryMemory.Reservation reservation;
        private int reservedSize = RESERVATION_STEP_BYTES;
        private int resultCount;

        ResultWriter(HttpExchange exchange, QueryMemory.Reservation reservation) {
            this.reservation = reservation;
            this.exchange = exchange;
            JsonSupport.writeAscii("{\"results\":[", writer);
        }

        void writeResult(StatementResult.Rows result) {
            byte[] schema = JsonSupport.encodeValue(JsonSupport.describeColumns(result.columns()));
            JsonSupport.writeAscii(resultCount++ == 0 ? "" : ",", writer);
            JsonSupport.writeAscii(",\"rows\":[", writer.writeRaw(schema, 0, schema.length - 1));
            boolean isFirstRow = true;
            for (Batch batch; (batch = result.cursor().fetchBatch()) != null; ) {
                for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++, isFirstRow = false) {
                    JsonOutput.writeRow(
                            batch,
                            rowIndex,
                            result.columns(),
                            result.cursor().getPool(),
                            isFirstRow ? writer : writer.writeByte(','));
                    if (writer.getSize() > reservedSize) {
                        reservedSize = writer.getSize() + RESERVATION_STEP_BYTES;
                        reservation.resize(COPIES_PER_RESPONSE * reservedSize);
                    }
                    if (writer.getSize() > MAX_BUFFERED_BYTES) {
                        sendChunk();
                    }
                }
            }
            JsonSupport.writeAscii("]}", writer);
        }

        void finishResponse(long timestamp, @Nullable Cursor cursor, List<Long> rowCounts) {
            String counts = rowCounts.isEmpty()
                    ? ""
                    : ",\"row_counts\":[" + Joiner.on(',').join(rowCounts) + "]";
            String cursorField = cursor == null ? "" : ",\"cursor\":\"" + cursor + '"';
            JsonSupport.writeAscii("]" + counts + cursorField + ",\"timestamp\":" + timestamp + "}\n", writer);
            if (exchange.isResponseStarted()) {
                sendChunk();
                exchange.channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
            } else {
                exchange.sendResponse(HttpResponseStatus.OK, HttpExchange.JSON_TYPE, writer.toByteArray());
            }
        }

        private void sendChunk() {
            if (!exchange.isResponseStarted()) {
                exchange.startStream(HttpExchange.JSON_TYPE);
            }
            BlockingWriter.writeAndWait(exchange.channel, Unpooled.wrappedBuffer(writer.toByteArray()));
            writer.clear();
        }
    }
}
