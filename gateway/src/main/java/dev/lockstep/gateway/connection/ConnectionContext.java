package dev.lockstep.gateway.connection;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.query.TransactionStatus;
import dev.lockstep.query.Waiter;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the connections of both ports share.
 *
 * @param requestPermits bounds the SQL requests in progress
 * @param queuedFeedBytes the bytes that wait in all feeds' buffers
 */
public record ConnectionContext(Gateway gateway, Semaphore requestPermits, AtomicLong queuedFeedBytes) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionContext.class);
    private static final int MAX_CONCURRENT_REQUESTS = 4096;

    public ConnectionContext(Gateway gateway) {
        this(gateway, new Semaphore(MAX_CONCURRENT_REQUESTS), new AtomicLong());
    }

    /** Takes a request permit, which the caller releases, or throws OVERLOADED. */
    public void acquireRequestPermit() {
        if (!requestPermits.tryAcquire()) {
            throw LockstepException.format(
                    ErrorCode.OVERLOADED,
                    "the gateway is running its limit of %d requests; retry later",
                    MAX_CONCURRENT_REQUESTS);
        }
    }

    /** Opens an empty reservation for a request's own bytes, which the caller closes. */
    public static QueryMemory.Reservation openReservation(String userName) {
        return QueryResources.PROCESS.heap().openReservation(userName);
    }

    /** Runs SQL work that has no session, on a virtual thread, under the limits of a statement until channel closes. */
    public static <T> T runStatement(String userName, Channel channel, Supplier<T> statement) {
        Waiter waiter = new Waiter(QueryResources.PROCESS, userName, () -> {});
        channel.closeFuture().addListener(_ -> waiter.cancelAll());
        return waiter.runStatement(statement);
    }

    /**
     * Runs a script in a new session, adds its row counts to {@code rowCounts}, and returns the timestamp at which it committed
     * or read. A reply has no results beside its error, so a failure that follows a commit is OUTCOME_UNKNOWN.
     *
     * @param seenTimestamp the highest timestamp that the connection has seen, which the script obeys and raises
     */
    public static long executeScript(
            SqlSession session,
            String sql,
            LongAccumulator seenTimestamp,
            Consumer<StatementResult.Rows> handler,
            List<Long> rowCounts) {
        session.observeTimestamp(seenTimestamp.get());
        try {
            rowCounts.addAll(session.executeScript(sql, handler));
            if (session.getTransactionStatus() != TransactionStatus.IDLE) {
                session.abort();
                throw new LockstepException(
                        ErrorCode.INVALID_REQUEST,
                        "the script ends inside a transaction block, which is rolled back; add COMMIT");
            }
        } catch (RuntimeException | StackOverflowError cause) {
            if (session.getCommitCount() == 0) {
                throw cause;
            }
            LockstepException failure = describeFailure(cause);
            throw LockstepException.format(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the script has committed transactionCount=%d and must not be repeated; it then failed with SQLSTATE %s: %s",
                    session.getCommitCount(),
                    failure.getCode().getSqlState(),
                    failure.getMessage());
        } finally {
            seenTimestamp.accumulate(session.getSeenTimestamp());
        }
        return Math.max(session.getLastCommitTimestamp(), session.getLastReadTimestamp());
    }

    /** Converts the failure of a request for its client, and logs it if it is the gateway's fault. */
    public static LockstepException describeFailure(Throwable cause) {
        LockstepException failure = LockstepException.from(cause);
        if (failure.getCode().getCategory() == ErrorCode.Category.INTERNAL) {
            LOGGER.error("a request failed", cause);
        }
        return failure;
    }
}
