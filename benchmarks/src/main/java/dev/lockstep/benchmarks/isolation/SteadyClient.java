package dev.lockstep.benchmarks.isolation;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.TableDefinition;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * The user whom the scenarios must not disturb. It commits transfers at a fixed rate, subscribes to their totals and queries
 * them. A transfer's latency runs from when it was due until the feed shows it.
 */
final class SteadyClient implements AutoCloseable {
    private static final int ACCOUNT_COUNT = 1000;
    private static final long TRANSFER_INTERVAL_NANOS = 2_000_000;
    private static final long READ_INTERVAL_NANOS = 20_000_000;
    private static final String TOTALS = "iso_totals";

    /** The latencies in milliseconds of an interval. */
    record Latencies(Histogram visible, Histogram reads) {}

    private final LockstepClient client;
    private final GatewayAccount account;
    private final Consumer<String> violationHandler;
    private final Recorder visibleMillis = new Recorder(3);
    private final Recorder readMillis = new Recorder(3);
    private final Map<List<@Nullable Object>, Long> totals = new HashMap<>();
    private final Subscription subscription;
    private final long startNanos;
    private volatile long visibleCount;
    private volatile long lastReadStartNanos;
    private volatile boolean isClosed;

    /** Creates the tables and views, and starts the traffic. */
    SteadyClient(LockstepClient client, GatewayAccount account, Consumer<String> violationHandler) {
        this.client = client;
        this.account = account;
        this.violationHandler = violationHandler;
        client.execute("""
                CREATE TABLE iso_accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, debit_count bigint NOT NULL);
                CREATE MATERIALIZED VIEW iso_balances AS SELECT id, balance FROM iso_accounts;
                CREATE MATERIALIZED VIEW iso_totals AS SELECT sum(balance) AS balance, sum(debit_count) AS n FROM iso_accounts
                """);
        client.execute("INSERT INTO iso_accounts VALUES " + Scenarios.joinTerms(ACCOUNT_COUNT, ", ", "(%d, 0, 0)"));
        startNanos = System.nanoTime();
        lastReadStartNanos = startNanos;
        subscription = client.subscribe(SubscriptionRequest.of(TOTALS), this::handleEvent);
        startThread("feed", () -> subscription.getCompletion().join());
        startThread("writer", this::writeTransfers);
        startThread("reader", this::readTotals);
    }

    /** Waits until everything that is due has completed, and returns the latencies since the last call. */
    Latencies takeLatencies(Duration timeout) {
        long nowNanos = System.nanoTime();
        long dueCount = (nowNanos - startNanos) / TRANSFER_INTERVAL_NANOS;
        while (visibleCount < dueCount || lastReadStartNanos < nowNanos) {
            if (System.nanoTime() - nowNanos > timeout.toNanos()) {
                violationHandler.accept("the steady client has not caught up within timeout=" + timeout);
                visibleMillis.recordValue(getAgeMillis(visibleCount));
                break;
            }
            LockSupport.parkNanos(READ_INTERVAL_NANOS);
        }
        return new Latencies(visibleMillis.getIntervalHistogram(), readMillis.getIntervalHistogram());
    }

    @Override
    public void close() {
        isClosed = true;
        subscription.close();
    }

    private void startThread(String name, Runnable task) {
        Thread.ofPlatform()
                .daemon()
                .name("steady-" + name)
                .uncaughtExceptionHandler((_, failure) -> reportFailure(name, failure))
                .start(task);
    }

    private void reportFailure(String name, Throwable failure) {
        if (!isClosed) {
            violationHandler.accept("the steady %s failed: %s".formatted(name, failure));
        }
    }

    private void writeTransfers() {
        TableDefinition table = client.getTable("iso_accounts");
        SplittableRandom random = new SplittableRandom(1);
        try (Producer producer = client.createProducer("iso-steady")) {
            for (long index = 0; !isClosed; index++) {
                LockSupport.parkNanos(startNanos + index * TRANSFER_INTERVAL_NANOS - System.nanoTime());
                long amount = random.nextLong(1, 100);
                Transaction transaction = producer.beginTransaction();
                transaction
                        .update(table)
                        .set("id", random.nextLong(ACCOUNT_COUNT))
                        .add("balance", -amount)
                        .add("debit_count", 1L);
                transaction
                        .update(table)
                        .set("id", random.nextLong(ACCOUNT_COUNT))
                        .add("balance", amount);
                var _ = transaction.commit().whenComplete((_, failure) -> {
                    if (failure != null) {
                        reportFailure("writer", failure);
                    }
                });
            }
        }
    }

    private void readTotals() {
        try (Connection connection = account.connectSql();
                Statement statement = connection.createStatement()) {
            while (!isClosed && !connection.isClosed()) {
                long readStartNanos = System.nanoTime();
                long minCount = visibleCount;
                try (ResultSet result =
                        statement.executeQuery("SELECT sum(balance), sum(debit_count) FROM iso_accounts")) {
                    result.next();
                    checkTotals("query", result.getLong(1), result.getLong(2), minCount);
                } catch (SQLException failure) {
                    reportFailure("reader", failure);
                }
                readMillis.recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readStartNanos));
                lastReadStartNanos = readStartNanos;
                LockSupport.parkNanos(READ_INTERVAL_NANOS);
            }
        } catch (SQLException failure) {
            reportFailure("reader", failure);
        }
    }

    private void handleEvent(ChangeEvent event) {
        event.getChanges(TOTALS).applyTo(totals);
        if (!event.getErrors().isEmpty() || !List.copyOf(totals.values()).equals(List.of(1L))) {
            violationHandler.accept("the steady feed has rows=%s and errors=%s".formatted(totals, event.getErrors()));
            return;
        }
        List<@Nullable Object> row = totals.keySet().iterator().next();
        long count = ((Number) requireNonNull(row.get(1))).longValue();
        checkTotals("feed", ((Number) requireNonNull(row.get(0))).longValue(), count, visibleCount);
        for (long index = visibleCount; index < count; index++) {
            visibleMillis.recordValue(getAgeMillis(index));
        }
        visibleCount = count;
    }

    private void checkTotals(String source, long balance, long count, long minCount) {
        long maxCount = (System.nanoTime() - startNanos) / TRANSFER_INTERVAL_NANOS + 2;
        if (balance != 0 || count < minCount || count > maxCount) {
            violationHandler.accept("the steady %s shows balance=%d and transferCount=%d, expected 0 and %d to %d"
                    .formatted(source, balance, count, minCount, maxCount));
        }
    }

    private long getAgeMillis(long transferIndex) {
        return Math.max(
                0,
                TimeUnit.NANOSECONDS.toMillis(
                        System.nanoTime() - startNanos - transferIndex * TRANSFER_INTERVAL_NANOS));
    }
}
