package dev.lockstep.pgwire.session;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.pgwire.copy.BinaryCopyLoader;
import dev.lockstep.pgwire.copy.CopyInput;
import dev.lockstep.pgwire.copy.CopyLoader;
import dev.lockstep.pgwire.copy.CopyRowEncoder;
import dev.lockstep.pgwire.feed.FeedRows;
import dev.lockstep.pgwire.feed.Subscription;
import dev.lockstep.pgwire.format.RowEncoder;
import dev.lockstep.pgwire.wire.ClientChannel;
import dev.lockstep.pgwire.wire.FrontendMessage;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.query.TransactionStatus;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.write.PendingStatement;
import dev.lockstep.sql.statement.CopyOptions;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Carries out the part of a statement that concerns the connection: COPY, SUBSCRIBE, cursors and notices. */
final class StatementRunner {
    private final SqlSession session;
    private final FeedService feeds;
    private final ClientChannel client;
    private final SessionObjects objects;

    StatementRunner(SqlSession session, FeedService feeds, ClientChannel client, SessionObjects objects) {
        this.session = session;
        this.feeds = feeds;
        this.client = client;
        this.objects = objects;
    }

    /**
     * Runs a statement up to its first row. A SUBSCRIBE with {@code isUnlimited} rows only ends by failing.
     *
     * @param encoderFactory gives the encoder of such a SUBSCRIBE
     */
    Portal.Outcome startStatement(
            StatementResult result, boolean isUnlimited, Function<List<Column>, RowEncoder> encoderFactory) {
        return switch (result) {
            case StatementResult.Command command -> {
                command.notices().forEach(client.getOutput()::writeNotice);
                yield new Portal.Completed(command.tag());
            }
            case StatementResult.Write write -> new Portal.Completed(write.statement()::findTag);
            case StatementResult.Rows rows ->
                new Portal.PendingRows(rows.tag(), new ResultCursor(rows.columns(), rows.cursor()), Long.MAX_VALUE);
            case StatementResult.CopyIn copy -> new Portal.Completed(copyFromClient(copy)::findTag);
            case StatementResult.Protocol(Statement.Subscribe subscribe)
            when isUnlimited -> {
                List<Column> columns = FeedRows.forStatement(subscribe).columns();
                streamSubscription(subscribe, _ -> {}, encoderFactory.apply(columns));
                yield new Portal.Completed("SUBSCRIBE");
            }
            case StatementResult.Protocol protocol -> startProtocolStatement(protocol.statement());
        };
    }

    SqlTimeZone getTimeZone() {
        return session.getSettings().getTimeZone();
    }

    private Portal.Outcome startProtocolStatement(Statement statement) {
        return switch (statement) {
            case Statement.Subscribe _ ->
                new Portal.PendingRows("SUBSCRIBE", openCursor(statement, false), Long.MAX_VALUE);
            case Statement.Fetch fetch ->
                new Portal.PendingRows(
                        "FETCH", objects.cursors().getObject(fetch.cursorName()).cursor(), fetch.rowCount());
            case Statement.CopyTo copy -> new Portal.Completed("COPY " + copyToClient(copy));
            default -> new Portal.Completed(changeSessionObjects(statement));
        };
    }

    private String changeSessionObjects(Statement statement) {
        return switch (statement) {
            case Statement.DeclareCursor declare -> {
                if (!declare.withHold() && session.getTransactionStatus() == TransactionStatus.IDLE) {
                    throw new LockstepException(
                            ErrorCode.NO_ACTIVE_TRANSACTION, "DECLARE CURSOR needs a transaction block or WITH HOLD");
                }
                objects.cursors()
                        .addObject(
                                declare.name(),
                                () -> new SessionObjects.NamedCursor(
                                        openCursor(declare.source(), declare.withHold()),
                                        declare.withHold(),
                                        session.getSavepointCount()));
                yield "DECLARE CURSOR";
            }
            case Statement.CloseCursor close -> {
                objects.cursors().dropObjects(close.name());
                yield close.name() == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR";
            }
            case Statement.Deallocate deallocate -> {
                objects.statements().dropObjects(deallocate.name());
                yield deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
            }
            case Statement.DiscardAll _ -> {
                if (session.getTransactionStatus() != TransactionStatus.IDLE) {
                    throw new LockstepException(
                            ErrorCode.ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
                }
                objects.clear();
                SessionParameters.setValue(session, "all", null);
                yield "DISCARD ALL";
            }
            default -> throw new IllegalArgumentException("unexpected statement=" + statement.getClass());
        };
    }

    private ResultCursor openCursor(Statement source, boolean isHeld) {
        if (source instanceof Statement.Subscribe subscribe) {
            return new ResultCursor(
                    FeedRows.forStatement(subscribe).columns(), new Subscription(subscribe, feeds, session, null));
        }
        Statement.Select select = (Statement.Select) source;
        StatementResult.Rows rows = isHeld ? session.executeHeldSelect(select) : session.executeSelect(select);
        return new ResultCursor(rows.columns(), rows.cursor());
    }

    private PendingStatement copyFromClient(StatementResult.CopyIn copy) {
        Statement.CopyFrom statement = copy.statement();
        List<Column> columns = statement.columnIndexes().stream()
                .map(statement.table().columns()::get)
                .toList();
        writeCopyResponse('G', columns.size(), statement.options());
        client.flush();
        try (QueryMemory.Reservation reservation = session.getWaiter().openHeapReservation()) {
            readCopyData(
                    statement.options().isBinary()
                            ? new BinaryCopyLoader(columns, copy.writer(), reservation::resize)
                            : new CopyLoader(
                                    columns,
                                    statement.options(),
                                    getTimeZone(),
                                    copy.writer()::getPool,
                                    copy.writer()::appendRow,
                                    reservation::resize));
        }
        return copy.writer().finishStatement();
    }

    private void readCopyData(CopyInput loader) {
        while (true) {
            FrontendMessage message = client.readMessage();
            session.getWaiter().checkCanceled();
            switch (message.getType()) {
                case 'd' -> loader.appendChunk(message.getBody());
                case 'c' -> {
                    loader.finish();
                    return;
                }
                case 'f' ->
                    throw new LockstepException(
                            ErrorCode.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
                case 'H', 'S' -> {}
                default ->
                    throw FrontendMessage.createViolation(
                            "unexpected message type=0x%02x during COPY".formatted((int) message.getType()));
            }
        }
    }

    private long copyToClient(Statement.CopyTo copy) {

        long rowCount = 0;
        if (copy.source() instanceof Statement.Subscribe subscribe) {
            streamSubscription(
                    subscribe,
                    this::beginCopyOut,
                    new CopyRowEncoder(FeedRows.forStatement(subscribe).columns(), copy.options(), getTimeZone()));
        } else {
            try (ResultCursor cursor = openCursor(copy.source(), false)) {
                CopyRowEncoder encoder = new CopyRowEncoder(cursor.getColumns(), copy.options(), getTimeZone());
                beginCopyOut(encoder);
                rowCount = cursor.sendRows(Long.MAX_VALUE, encoder, client);
                encoder.writeTrailer(client.getOutput());
            }
        }
        client.getOutput().writeEmptyMessage('c');
        return rowCount;
    }

    /** {@code startHandler} runs once the feed is accepted. */
    private <E extends RowEncoder> void streamSubscription(
            Statement.Subscribe subscribe, Consumer<E> startHandler, E encoder) {
        try (Subscription subscription = new Subscription(subscribe, feeds, session, encoder)) {
            startHandler.accept(encoder);
            subscription.streamMessages(encoder, client);
        }
    }

    private void beginCopyOut(CopyRowEncoder encoder) {
        writeCopyResponse('H', encoder.columns().size(), encoder.options());
        encoder.writeHeader(client.getOutput());
    }

    private void writeCopyResponse(char type, int columnCount, CopyOptions options) {
        int formatCode = options.isBinary() ? 1 : 0;
        MessageBuffer output =
                client.getOutput().beginMessage(type).writeByte(formatCode).writeShort(columnCount);
        for (int index = 0; index < columnCount; index++) {
            output.writeShort(formatCode);
        }
        output.endMessage();
    }
}
