package dev.lockstep.gateway.binary;

import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.protocol.FrameEncoder;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.connection.BlockingWriter;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.query.read.PointQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;

/** Runs a connection's pipelined requests, each on a virtual thread of its own unless it is a point query. */
final class RequestSession {
    private final BinaryConnection connection;
    private final Gateway gateway;
    private final Set<SqlSession> runningSessions = ConcurrentHashMap.newKeySet();
    private final LongAccumulator seenTimestamp = new LongAccumulator(Math::max, 0);

    RequestSession(BinaryConnection connection) {
        this.connection = connection;
        this.gateway = connection.context.gateway();
        connection.channel.closeFuture().addListener(_ -> runningSessions.forEach(SqlSession::cancel));
    }

    void handleRequest(Message message) {
        switch (message) {
            case Message.Query query -> startQuery(query);
            case Message.Execute execute -> startRequest(execute.requestId(), () -> runScript(execute));
            case Message.DescribeTable describe ->
                startRequest(
                        describe.requestId(),
                        () -> new Message.TableDescription(
                                describe.requestId(),
                                ValidSegment.getWritableTable(
                                        gateway.fetchCatalog().join(),
                                        connection.getUserName(),
                                        describe.tableName())));
            case Message.GetProducer get ->
                startRequest(
                        get.requestId(),
                        () -> new Message.ProducerState(
                                get.requestId(),
                                gateway.getIngest()
                                        .getLastSequence(
                                                ProducerIds.qualify(connection.getUserName(), get.producerId()))
                                        .join()));
            default -> throw Connection.createUnexpectedMessageError(message);
        }
    }

    private void startQuery(Message.Query query) {
        ReadOptions options = new ReadOptions(
                query.asOfTimestamp(), query.maxStalenessMillis(), Math.max(query.minTimestamp(), seenTimestamp.get()));
        Supplier<Message> sessionQuery = () -> runSession(
                query.requestId(), (session, handler) -> session.executeQueries(query.queries(), options, handler));
        if (query.queries().size() != 1) {
            startRequest(query.requestId(), sessionQuery);
            return;
        }
        replyWhenDone(
                query.requestId(),
                () -> gateway.getPointQueries()
                        .runQuery(connection.getUserName(), query.queries().getFirst(), options)
                        .thenComposeAsync(
                                result -> result.isPresent()
                                        ? CompletableFuture.completedFuture(sendResult(query.requestId(), result.get()))
                                        : runOnVirtualThread(sessionQuery),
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
                            connection.sendMessage(
                                    failure == null
                                            ? reply
                                            : Message.Failure.of(
                                                    requestId, ConnectionContext.describeFailure(failure)));
                        },
                        connection.channel.eventLoop());
    }

    private Message sendResult(long requestId, PointQueries.Result result) {
        if (!result.rows().isEmpty()) {
            connection.sendMessage(createPage(requestId, 0, result.rows(), result.pool()));
        }
        seenTimestamp.accumulate(result.timestamp());
        return new Message.ResultEnd(requestId, result.timestamp(), List.of(result.columns()));
    }

    private Message runScript(Message.Execute execute) {
        return runSession(
                execute.requestId(),
                (session, handler) -> ConnectionContext.executeScript(session, execute.sql(), handler));
    }

    private Message runSession(
            long requestId, ToLongBiFunction<SqlSession, Consumer<StatementResult.Rows>> statements) {
        SqlSession session = new SqlSession(gateway, connection.getUserName());
        List<List<Column>> schemas = new ArrayList<>();
        runningSessions.add(session);
        try {
            long timestamp = statements.applyAsLong(session, rows -> {
                sendRows(requestId, schemas.size(), rows.cursor());
                schemas.add(rows.columns());
            });
            seenTimestamp.accumulate(timestamp);
            return new Message.ResultEnd(requestId, timestamp, schemas);
        } finally {
            runningSessions.remove(session);
        }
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

    private static Message createPage(long requestId, int resultIndex, Batch rows, ValuePool pool) {
        ByteWriter writer = new ByteWriter();
        new ColumnCodec().encodeBatch(rows, pool, writer);
        return new Message.ResultPage(
                requestId, new Message.EncodedRows(resultIndex, rows.getRowCount(), writer.toByteArray()));
    }
}
