package dev.lockstep.gateway.binary;

import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.protocol.FrameEncoder;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.connection.BlockingWriter;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.connection.ResultTimestamps;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.read.PointQueries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;

/** Runs a connection's pipelined requests, each on a virtual thread of its own unless it is a point query. */
final class RequestSession {
    private static final int TEXT_OVERHEAD_BYTES = 1024;

    private final BinaryConnection connection;
    private final Gateway gateway;
    private long positionTimestamp;
    /** By request id. Confined to the event loop. */
    private final Map<Long, SqlSession> runningSessions = new HashMap<>();

    private final LongAccumulator seenTimestamp = new LongAccumulator(Math::max, 0);

    RequestSession(BinaryConnection connection) {
        this.connection = connection;
        this.gateway = connection.context.gateway();
        connection
                .channel
                .closeFuture()
                .addListener(_ -> runningSessions.values().forEach(SqlSession::cancelAll));
    }

    void handleRequest(Message message) {
        switch (message) {
            case Message.Query query -> startQuery(query);
            case Message.Cancel cancel ->
                Optional.ofNullable(runningSessions.get(cancel.requestId())).ifPresent(SqlSession::cancelAll);
            case Message.Execute execute -> replyWhenDone(execute.requestId(), () -> startScript(execute));
            case Message.DescribeTable describe -> startRequest(describe.requestId(), () -> describeTable(describe));
            case Message.OpenEpoch open ->
                startRequest(
                        open.requestId(),
                        () -> ProducerSession.openEpoch(gateway, connection.getUser(), open)
                                .join());
            case Message.GetProducer get ->
                startRequest(
                        get.requestId(),
                        () -> new Message.ProducerState(
                                get.requestId(),
                                gateway.getIngest()
                                        .getLastSequence(ProducerIds.qualify(connection.getUser(), get.producerId()))
                                        .join()));
            default -> throw Connection.createUnexpectedMessageError(message);
        }
    }

    private void startQuery(Message.Query query) {
        ReadOptions options = new ReadOptions(
                        query.asOfTimestamp(),
                        query.maxStalenessMillis(),
                        Math.max(query.minTimestamp(), seenTimestamp.get()))
                .withMinCursor(query.minCursor());
        Supplier<CompletableFuture<Message>> sessionQuery = () -> startSession(
                query.requestId(),
                query.queries(),
                (session, handler) -> session.executeQueries(query.queries(), options, handler));
        if (query.queries().size() != 1) {
            replyWhenDone(query.requestId(), sessionQuery);
            return;
        }
        replyWhenDone(
                query.requestId(),
                () -> gateway.getPointQueries()
                        .runQuery(connection.getUserName(), query.queries().getFirst(), options)
                        .thenComposeAsync(
                                result -> result.isPresent() ? sendResult(query, result.get()) : sessionQuery.get(),
                                connection.channel.eventLoop()));
    }

    private void startRequest(long requestId, Supplier<Message> request) {
        replyWhenDone(requestId, () -> runOnVirtualThread(request));
    }

    private static CompletableFuture<Message> runOnVirtualThread(Supplier<Message> request) {
        return CompletableFuture.supplyAsync(request, Thread::startVirtualThread);
    }

    /**
     * The reply always goes through the event loop's task queue, behind the pages that a virtual thread has put there.
     * If the request had already finished, a direct write from the event loop would overtake them.
     */
    private void replyWhenDone(long requestId, Supplier<CompletableFuture<Message>> request) {
        try {
            connection.context.acquireRequestPermit();
        } catch (LockstepException refusal) {
            connection.sendMessage(Message.Failure.of(requestId, refusal));
            return;
        }
        CompletableFuture.completedFuture(request)
                .thenCompose(Supplier::get)
                .whenCompleteAsync(
                        (reply, failure) -> {
                            connection.context.requestPermits().release();
                            sendPosition();
                            connection.sendMessage(
                                    failure == null
                                            ? reply
                                            : Message.Failure.of(
                                                    requestId, ConnectionContext.describeFailure(failure)));
                        },
                        connection.channel.eventLoop());
    }

    private CompletableFuture<Message> sendResult(Message.Query query, PointQueries.Result result) {
        // The query was authorized by name, under a catalog that may be newer than the login.
        connection.getUser();
        if (!result.rows().isEmpty()) {
            connection.sendMessage(createPage(query.requestId(), 0, result.rows(), result.pool()));
        }
        seenTimestamp.accumulate(result.timestamp());
        return gateway.fetchReadCursor(result.timestamp(), query.asOfTimestamp() != null)
                .thenApply(cursor -> new Message.ResultEnd(
                        query.requestId(), result.timestamp(), cursor, List.of(result.columns()), List.of()));
    }

    /** Runs statements in a session of their own, while the memory of their {@code texts} is reserved. */
    private CompletableFuture<Message> startSession(
            long requestId,
            List<String> texts,
            ToLongBiFunction<SqlSession, Consumer<StatementResult.Rows>> statements) {
        if (!connection.channel.isActive() || runningSessions.containsKey(requestId)) {
            throw LockstepException.format(
                    ErrorCode.PROTOCOL_VIOLATION, "requestId=%d is in use, or its connection is closed", requestId);
        }
        SqlSession session = new SqlSession(gateway, connection.getLogin());
        QueryMemory.Reservation reservation = session.getWaiter().openHeapReservation();
        reservation.resize(texts.stream()
                .mapToLong(text -> TEXT_OVERHEAD_BYTES + 2L * text.length())
                .sum());
        runningSessions.put(requestId, session);
        return runOnVirtualThread(() -> runSession(requestId, session, statements))
                .whenCompleteAsync(
                        (_, _) -> {
                            runningSessions.remove(requestId);
                            reservation.close();
                        },
                        connection.channel.eventLoop());
    }

    private Message describeTable(Message.DescribeTable request) {
        Catalog catalog = gateway.fetchCatalog().join();
        CatalogUser user = connection.getLogin().getUser(catalog);
        TableDefinition table = ValidSegment.getWritableTable(catalog, user.name(), request.tableName());
        return new Message.TableDescription(
                request.requestId(),
                table,
                new ByteWriter()
                        .writeList(catalog.getTable(table.id()).defaults(), ExpressionCodec::write)
                        .toByteArray(),
                catalog.getTable(table.id()).getOriginalColumnCount());
    }

    private CompletableFuture<Message> startScript(Message.Execute execute) {
        seenTimestamp.accumulate(execute.minTimestamp());
        List<Long> rowCounts = new ArrayList<>();
        return startSession(
                        execute.requestId(),
                        List.of(execute.sql()),
                        (session, handler) -> ConnectionContext.executeScript(
                                session, execute.sql(), seenTimestamp, handler, rowCounts))
                .thenApply(end -> ((Message.ResultEnd) end).withRowCounts(rowCounts));
    }

    private Message runSession(
            long requestId,
            SqlSession session,
            ToLongBiFunction<SqlSession, Consumer<StatementResult.Rows>> statements) {
        List<List<Column>> schemas = new ArrayList<>();
        ResultTimestamps handler = new ResultTimestamps(session, rows -> {
            sendRows(requestId, schemas.size(), rows.cursor());
            schemas.add(rows.columns());
        });
        long timestamp = statements.applyAsLong(session, handler);
        seenTimestamp.accumulate(timestamp);
        return new Message.ResultEnd(requestId, timestamp, handler.findCursor(timestamp), schemas, List.of());
    }

    private void sendRows(long requestId, int resultIndex, RowCursor cursor) {
        for (Batch batch; (batch = cursor.fetchBatch()) != null; ) {
            Message page = createPage(requestId, resultIndex, batch, cursor.getPool());
            if (connection.channel.isWritable()) {
                connection.sendMessage(page);
            } else {
                BlockingWriter.writeAndWait(
                        connection.channel, FrameEncoder.encodeFrame(page, connection.channel.alloc()));
            }
        }
    }

    /** Advances the client's position past whatever the next reply can show: rows, a table or a sequence number. */
    private void sendPosition() {
        long timestamp = gateway.getSeenTimestamp();
        if (timestamp > positionTimestamp) {
            positionTimestamp = timestamp;
            connection.sendMessage(ClientPositions.createPosition(gateway.getHistory(), timestamp));
        }
    }

    private static Message createPage(long requestId, int resultIndex, Batch rows, ValuePool pool) {
        ByteWriter writer = new ByteWriter();
        new ColumnCodec().encodeBatch(rows, pool, writer);
        return new Message.ResultPage(
                requestId, new Message.EncodedRows(resultIndex, rows.getRowCount(), writer.toByteArray()));
    }
}
