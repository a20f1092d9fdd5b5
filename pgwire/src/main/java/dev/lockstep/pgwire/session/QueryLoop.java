package dev.lockstep.pgwire.session;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.pgwire.format.FormatCodes;
import dev.lockstep.pgwire.wire.ClientChannel;
import dev.lockstep.pgwire.wire.CommandTag;
import dev.lockstep.pgwire.wire.FrontendMessage;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.query.Backend;
import dev.lockstep.query.ParsedScript;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.TransactionStatus;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.parser.ParsedStatement;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves an authenticated connection's messages in order. After an error in the extended protocol it skips to the next
 * Sync. ReadyForQuery follows the commit, so it is the acknowledgment of an implicit transaction. The row counts of writes are
 * determined only when output must be sent, so a pipeline of writes costs at most one read.
 */
final class QueryLoop {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryLoop.class);

    private final SqlSession session;
    private final ClientChannel client;
    private final MessageBuffer output;
    private final SessionObjects objects;
    private final SessionParameters parameters = new SessionParameters();
    private final StatementRunner runner;
    private final ExtendedQueries extendedQueries;
    private final StatementUndoLog undoLog;
    private boolean isSkippingToSync;

    QueryLoop(SqlSession session, Backend backend, FeedService feeds, ClientChannel client) {
        this.session = session;
        this.client = client;
        output = client.getOutput();
        objects = new SessionObjects(session.getWaiter());
        runner = new StatementRunner(session, feeds, client, objects);
        undoLog = new StatementUndoLog(session, output, objects.statements());
        extendedQueries = new ExtendedQueries(session, backend, output, objects, undoLog);
        session.setSavepointRollbackHandler(objects::closeAfterSavepoint);
        session.setTransactionEndHandler(objects::closeCursors);
    }

    /** Runs until the connection closes or a fatal error occurs, and throws either. */
    void serveMessages() {
        try {
            sendReadyForQuery();
            boolean mayBeIdle = true;
            while (true) {
                FrontendMessage message = client.readMessage();
                if (mayBeIdle) {
                    session.getWaiter().clearCancellation();
                }
                // After these messages a client awaits its results, so a later cancel request has missed its statement.
                mayBeIdle = "QSH".indexOf(message.getType()) >= 0;
                if (!isSkippingToSync || message.getType() == 'S') {
                    handleMessage(message);
                }
                if (output.isFull()) {
                    isSkippingToSync |= !tryRun(this::flushOutput);
                }
            }
        } finally {
            undoLog.clear();
            objects.clear();
            session.close();
        }
    }

    private void handleMessage(FrontendMessage message) {
        switch (message.getType()) {
            case 'Q' -> handleQuery(message);
            case 'S' -> handleSync();
            case 'P' -> isSkippingToSync = !tryRun(() -> extendedQueries.handleParse(message));
            case 'B' -> isSkippingToSync = !tryRun(() -> extendedQueries.handleBind(message));
            case 'D' -> isSkippingToSync = !tryRun(() -> extendedQueries.handleDescribe(message));
            case 'C' -> isSkippingToSync = !tryRun(() -> extendedQueries.handleClose(message));
            case 'E' -> isSkippingToSync = !tryRun(() -> handleExecute(message));
            case 'H' -> isSkippingToSync = !tryRun(this::flushOutput);
            // The client may still be sending the data of a COPY that has failed.
            case 'd', 'c', 'f' -> {}
            default ->
                throw FrontendMessage.createViolation(
                        "unsupported message type=0x%02x".formatted((int) message.getType()));
        }
    }

    /** A failed write of the extended protocol skips a simple query too, and so does one whose failure only that query finds. */
    private void handleQuery(FrontendMessage message) {
        CommandTag precedingWrite = output.findLastDeferredTag();
        boolean hasSucceeded = tryRunAndResolve(() -> runSimpleQuery(message.readString()));
        isSkippingToSync = !hasSucceeded && precedingWrite != null && precedingWrite.findText() == null;
        if (!isSkippingToSync) {
            sendReadyForQuery();
        }
    }

    private void handleSync() {
        isSkippingToSync = false;
        tryRunAndResolve(session::sync);
        sendReadyForQuery();
    }

    private void runSimpleQuery(String text) {
        undoLog.recordChange("");
        objects.statements().removeObject("");
        ParsedScript script = session.parseScript(text);
        try (QueryMemory.Reservation reservation = session.getWaiter().openHeapReservation()) {
            reservation.resize(script.sizeBytes());
            runStatements(script.statements());
        }
    }

    private void runStatements(List<ParsedStatement> statements) {
        if (statements.isEmpty()) {
            output.writeEmptyMessage('I');
            session.sync();
        }
        for (int index = 0; index < statements.size(); index++) {
            ParsedStatement statement = statements.get(index);
            try (Portal portal = new Portal(() -> session.execute(statement, List.of()), FormatCodes.TEXT, true)) {
                CommandTag tag = executePortal(portal, Long.MAX_VALUE).orElseThrow();
                if (index == statements.size() - 1) {
                    session.sync();
                }
                output.writeCommandComplete(tag);
                if (output.isFull()) {
                    flushOutput();
                }
            }
        }
    }

    private void handleExecute(FrontendMessage message) {
        SessionObjects.BoundPortal bound = objects.portals().getObject(message.readString());
        int maxRowCount = message.readInt();
        if (bound.source().statement() == null) {
            output.writeEmptyMessage('I');
            return;
        }
        if (bound.portal().isStarted()) {
            if (session.getTransactionStatus() == TransactionStatus.FAILED) {
                throw new LockstepException(
                        ErrorCode.TRANSACTION_ABORTED,
                        "the transaction has failed; end it, or roll back to a savepoint");
            }
            // Its rows may fill the buffer, which cannot be sent without the tags of earlier writes.
            resolveTags();
        }
        session.restartStatementTimer();
        executePortal(bound.portal(), maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE)
                .ifPresentOrElse(output::writeCommandComplete, () -> output.writeEmptyMessage('s'));
    }

    private Optional<CommandTag> executePortal(Portal portal, long maxRowCount) {
        boolean wasInBlock = !isIdle();
        Optional<CommandTag> tag = portal.execute(maxRowCount, runner, client);
        if (wasInBlock && isIdle()) {
            objects.closePortals();
        }
        return tag;
    }

    private boolean tryRunAndResolve(Runnable action) {
        boolean hasSucceeded = tryRun(() -> {
            action.run();
            resolveTags();
        });
        if (isIdle()) {
            objects.closePortals();
        }
        return hasSucceeded;
    }

    /** Returns whether {@code action} succeeded. A failure aborts the transaction and is reported at once. */
    private boolean tryRun(Runnable action) {
        try {
            action.run();
            return true;
        } catch (ClientChannel.ClosedException closed) {
            throw closed;
        } catch (RuntimeException | StackOverflowError failure) {
            if (!(failure instanceof LockstepException || failure instanceof AbortedException)) {
                LOGGER.error("internal error in a statement of user={}", session.getUserName(), failure);
            }
            RuntimeException reported = session.abort(
                    failure instanceof StackOverflowError
                            ? SqlErrors.createTooDeep(failure)
                            : LockstepException.from(failure));
            if (isIdle()) {
                objects.closePortals();
            } else {
                objects.closePortalsAfterFailure(session.getSavepointCount());
            }
            undoLog.undoSkippedChanges();
            output.discardIncompleteMessage();
            output.writeError("ERROR", LockstepException.from(reported));
            client.flush();
            return false;
        }
    }

    private void flushOutput() {
        resolveTags();
        client.flush();
    }

    private void resolveTags() {
        if (output.hasDeferredTags()) {
            session.resolveWrites();
        }
        undoLog.clear();
    }

    private void sendReadyForQuery() {
        char status = switch (session.getTransactionStatus()) {
            case IDLE -> 'I';
            case IN_BLOCK -> 'T';
            case FAILED -> 'E';
        };
        parameters.reportChanges(session.getSettings(), output);
        output.beginMessage('Z').writeByte(status).endMessage();
        client.flush();
    }

    private boolean isIdle() {
        return session.getTransactionStatus() == TransactionStatus.IDLE;
    }
}
