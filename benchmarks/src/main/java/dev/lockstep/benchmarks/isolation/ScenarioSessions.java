package dev.lockstep.benchmarks.isolation;

import com.google.common.base.Ascii;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs the statements of a scenario on its sessions, and closes their connections at the end, also within a statement. */
final class ScenarioSessions {
    private static final int MAX_QUOTED_LENGTH = 400;
    private static final int FIRST_FETCH_ROW_COUNT = 2;
    private static final int FETCH_BYTES = 1 << 20;

    private final Scenario scenario;
    private final GatewayAccount account;
    private final Consumer<String> violationHandler;
    private final Consumer<String> statementLog;
    private final AtomicInteger nextNumber = new AtomicInteger();

    private final Map<String, Integer> outcomeCounts = new TreeMap<>();
    private long maxTimeoutOverrunMillis;
    private volatile boolean isOver;

    ScenarioSessions(
            Scenario scenario,
            GatewayAccount account,
            Consumer<String> violationHandler,
            Consumer<String> statementLog) {
        this.scenario = scenario;
        this.account = account;
        this.violationHandler = violationHandler;
        this.statementLog = statementLog;
    }

    void runSessions(Duration duration) throws SQLException, InterruptedException {
        List<Connection> connections = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                while (connections.size() < scenario.sessionCount()) {
                    connections.add(account.connectSql());
                }
                connections.forEach(connection -> executor.execute(() -> runSession(connection)));
                Thread.sleep(duration);
            } finally {
                isOver = true;
                for (Connection connection : connections) {
                    connection.abort(Runnable::run);
                }
            }
        }
    }

    /** Returns the number of statements by outcome: {@code ok}, {@code disconnected} or an SQLSTATE. */
    synchronized Map<String, Integer> getOutcomeCounts() {
        return new TreeMap<>(outcomeCounts);
    }

    /** Returns the longest time by which a statement's first reply came after its timeout. */
    synchronized long getMaxTimeoutOverrunMillis() {
        return maxTimeoutOverrunMillis;
    }

    private void runSession(Connection connection) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(
                    "SET statement_timeout = " + scenario.statementTimeout().toMillis());
            while (!isOver) {
                runStatement(statement, nextNumber.getAndIncrement());
            }
        } catch (SQLException failure) {
            if (!isOver) {
                violationHandler.accept("a session ended: " + failure);
            }
        }
    }

    private void runStatement(Statement statement, int number) throws SQLException {
        String sql = scenario.statements().apply(number);
        String quoted = "number=%d: %s".formatted(number, Ascii.truncate(sql, MAX_QUOTED_LENGTH, "..."));
        // The driver fetches a result in parts only within a transaction block, which a savepoint needs too.
        boolean isInBlock =
                Stream.of("SELECT", "WITH", "SUBSCRIBE", "SAVEPOINT").anyMatch(sql::startsWith);
        statement.getConnection().setAutoCommit(!isInBlock);
        statement.setFetchSize(FIRST_FETCH_ROW_COUNT);
        long startNanos = System.nanoTime();
        long replyMillis = -1;
        String outcome = "ok";
        String message = "";
        try {
            boolean hasResult = statement.execute(sql);
            replyMillis = getElapsedMillis(startNanos);
            if (hasResult) {
                readRows(statement, startNanos);
            }
        } catch (SQLException failure) {
            replyMillis = replyMillis < 0 ? getElapsedMillis(startNanos) : replyMillis;
            outcome = isOver ? "disconnected" : String.valueOf(failure.getSQLState());
            message = Ascii.truncate(String.valueOf(failure.getMessage()), MAX_QUOTED_LENGTH, "...");
        }
        recordOutcome(outcome, replyMillis);
        statementLog.accept("%s after %d ms, %s %s".formatted(outcome, replyMillis, quoted, message));
        if (outcome.startsWith("XX")) {
            violationHandler.accept("%s in statement %s".formatted(message, quoted));
        }
        if (isInBlock) {
            statement.getConnection().rollback();
        }
    }

    /** Reads rows until the end of the result or the statement timeout, which the server applies to each fetch. */
    private void readRows(Statement statement, long startNanos) throws SQLException {
        long timeoutMillis = scenario.statementTimeout().toMillis();
        try (ResultSet result = statement.getResultSet()) {
            int columnCount = result.getMetaData().getColumnCount();
            long maxRowBytes = FETCH_BYTES / 1024;
            while ((timeoutMillis == 0 || getElapsedMillis(startNanos) < timeoutMillis) && result.next()) {
                byte[] value = result.getBytes(columnCount);
                maxRowBytes = Math.max(maxRowBytes, value == null ? 0 : (long) value.length * columnCount);
                result.setFetchSize((int) (1 + FETCH_BYTES / maxRowBytes));
            }
        }
    }

    private synchronized void recordOutcome(String outcome, long replyMillis) {
        outcomeCounts.merge(outcome, 1, Integer::sum);
        if (!scenario.statementTimeout().isZero()) {
            maxTimeoutOverrunMillis = Math.max(
                    maxTimeoutOverrunMillis,
                    replyMillis - scenario.statementTimeout().toMillis());
        }
    }

    private static long getElapsedMillis(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
