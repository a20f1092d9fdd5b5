package dev.lockstep.connectors.runtime;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.connectors.runtime.ConnectorContext.State;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.CatalogConnector;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.ApplicationRecoverableException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that repeats a connector's attempts on this gateway. */
public final class ConnectorTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectorTask.class);
    private static final Duration TRANSIENT_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration MIN_PERMANENT_RETRY_DELAY = Duration.ofSeconds(5);
    private static final Duration MAX_PERMANENT_RETRY_DELAY = Duration.ofMinutes(5);

    /** Connection failures, rollbacks, lack of resources, objects in use, shutdowns and I/O errors. */
    private static final String TRANSIENT_SQL_STATES = "(08|40|53|57|58)...|55006|55P03";

    private final ConnectorContext context;
    private final Connector connector;
    private final Runnable leaseCheck;
    private final Thread thread;
    private volatile boolean isStopped;

    /** Grows while snapshots fail, since each attempt may then copy whole tables. */
    private Duration permanentRetryDelay = MIN_PERMANENT_RETRY_DELAY;

    private ConnectorTask(ConnectorContext context, Connector connector, Runnable leaseCheck) {
        this.leaseCheck = leaseCheck;
        this.context = context;
        this.connector = connector;
        this.thread = Thread.ofPlatform()
                .name("connector-" + context.getDefinition().name())
                .daemon()
                .unstarted(this::runAttempts);
    }

    /** leaseCheck runs before each attempt and prevents it by throwing, since an attempt ends other gateways' sessions. */
    public static ConnectorTask start(ConnectorContext context, Connector connector, Runnable leaseCheck) {
        ConnectorTask task = new ConnectorTask(context, connector, leaseCheck);
        task.thread.start();
        return task;
    }

    ConnectorContext getContext() {
        return context;
    }

    public CatalogConnector getDefinition() {
        return context.getDefinition();
    }

    public ConnectorContext.Status getStatus() {
        return context.getStatus();
    }

    /** Does not wait for the thread, which may be blocked on the external system. */
    public void stop() {
        isStopped = true;
        thread.interrupt();
    }

    private void runAttempts() {
        LOGGER.info("{} starts on this gateway", context.getDefinition());
        try {
            while (!isStopped) {
                runAttempt();
            }
        } catch (InterruptedException _) {
            // Only stop() interrupts this thread.
        }
        LOGGER.info("{} stops on this gateway", context.getDefinition());
        if (context.isDropped(context.getCluster().gateway().getCachedCatalog())) {
            releaseHistory();
        }
    }

    private void runAttempt() throws InterruptedException {
        try {
            leaseCheck.run();
            connector.runAttempt();
        } catch (IOException | SQLException | RuntimeException failure) {
            if (!isStopped) {
                Thread.sleep(recordFailure(failure));
            }
        }
    }

    /** Returns the delay before the next attempt. */
    private Duration recordFailure(Exception failure) {
        boolean isTransient = isTransient(failure);
        ConnectorContext.Status previous = getStatus();
        State permanentState = failure instanceof ConnectorPausedException ? State.PAUSED : State.FAILED;
        context.reportError(isTransient ? State.RETRYING : permanentState, describeFailure(failure));
        if (!Objects.equals(previous.lastError(), getStatus().lastError())) {
            LOGGER.warn(
                    "{} has failed: {}", context.getDefinition(), getStatus().lastError());
        }
        if (previous.state() != State.SNAPSHOTTING) {
            permanentRetryDelay = MIN_PERMANENT_RETRY_DELAY;
        } else if (!isTransient) {
            permanentRetryDelay = Comparators.min(permanentRetryDelay.multipliedBy(2), MAX_PERMANENT_RETRY_DELAY);
        }
        return isTransient ? TRANSIENT_RETRY_DELAY : permanentRetryDelay;
    }

    /** The supervisor releases a dropped sink's history hold, but a last attempt may have renewed it. */
    private void releaseHistory() {
        Thread.interrupted();
        while (true) {
            try {
                context.getCluster().releaseHistory(getDefinition().id());
                return;
            } catch (ConnectorException _) {
                Uninterruptibles.sleepUninterruptibly(TRANSIENT_RETRY_DELAY);
            }
        }
    }

    public static boolean isTransient(Exception failure) {
        return switch (failure) {
            case ConnectorException exception -> exception.isTransient();
            case LockstepException exception -> exception.getCode().isRetryable();
            case SQLException _ -> hasSqlState(failure, TRANSIENT_SQL_STATES);
            default -> Throwables.getCausalChain(failure).stream().anyMatch(ConnectorTask::isTransientInKafka);
        };
    }

    /** Includes the failures of a producer that was fenced, or whose transaction was aborted. */
    private static boolean isTransientInKafka(Throwable failure) {
        return failure instanceof RetriableException
                || failure instanceof ApplicationRecoverableException
                || failure instanceof InvalidTxnStateException
                || failure instanceof TransactionAbortableException;
    }

    private static boolean hasSqlState(Exception failure, String pattern) {
        return failure instanceof SQLException exception
                && Objects.toString(exception.getSQLState(), "").matches(pattern);
    }

    private static String describeFailure(Exception failure) {
        return Throwables.getCausalChain(failure).stream()
                .map(cause -> Objects.toString(cause.getMessage(), cause.toString()))
                .distinct()
                .collect(Collectors.joining(": "));
    }
}
