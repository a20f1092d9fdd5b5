package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.ClientConfiguration;
import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionListener;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nothing that a callback does stops the Java client's event loops, and a failover does not change a feed's views. */
@Timeout(120)
class ClientCallbacksTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final String name = cluster.createAccounts();
    private final SubscriptionRequest request = SubscriptionRequest.of(name + "_total");
    private TcpProxy proxy;
    private LockstepClient client;

    @BeforeEach
    void connectClient() throws IOException {
        proxy = new TcpProxy(cluster.servers.getFirst().getClientPort());
        client = LockstepClient.connect(createConfiguration());
    }

    private ClientConfiguration createConfiguration() {
        return new ClientConfiguration(
                List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), proxy.getPort())),
                Gateway.SUPERUSER_NAME,
                TestCluster.PASSWORD,
                false,
                null,
                1,
                Duration.ofSeconds(30));
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
        proxy.close();
    }

    private static Throwable awaitFailure(Subscription subscription) throws Exception {
        return subscription
                .getCompletion()
                .handle((_, failure) -> failure.getCause())
                .get(30, TimeUnit.SECONDS);
    }

    @Test
    void insertsDefaultsInAListenerWithAnyEqualDefinition() throws Exception {
        client.getTable(name);
        // The client must keep the defaults although their definition is unreachable.
        System.gc();
        TableDefinition table = cluster.administrator.getTable(name);
        Producer producer = client.createProducer(name);
        CompletableFuture<Commit> outcome = new CompletableFuture<>();

        client.subscribe(request, event -> {
            if (event.isSnapshot()) {
                producer.beginTransaction()
                        .insert(table)
                        .set(0, 1)
                        .set(1, 1)
                        .commit()
                        .thenAccept(outcome::complete);
            }
        });

        assertThat(outcome.get(30, TimeUnit.SECONDS).sequence()).isEqualTo(1);
    }

    @Test
    void endsAListenersWaitForAnotherThreadsTransaction() throws Exception {
        try (LockstepClient shortTimeoutClient =
                LockstepClient.connect(createConfiguration().withRequestTimeout(Duration.ofMillis(200)))) {
            Producer producer = shortTimeoutClient.createProducer(name, 1);
            try (Transaction _ = producer.beginTransaction()) {
                Subscription subscription = shortTimeoutClient.subscribe(
                        request, _ -> producer.beginTransaction().close());

                assertThat(awaitFailure(subscription)).hasMessageContaining("another thread's transaction");
            }
        }
    }

    @Test
    void closesAProducerWithinItsTimeoutWhileATransactionIsOpen() throws Exception {
        Producer producer = client.createProducer(name);
        try (Transaction _ = producer.beginTransaction()) {
            CompletableFuture.runAsync(() -> producer.close(Duration.ofMillis(10)), Thread.ofVirtual()::start)
                    .get(30, TimeUnit.SECONDS);
        }

        assertThatThrownBy(producer::beginTransaction).hasMessageContaining("the producer is closed");
    }

    @Test
    void keepsTheValuesOfATransactionThatStaysOpenBetweenCallbacks() throws Exception {
        TableDefinition table = client.getTable(name);
        Producer producer = client.createProducer(name);
        AtomicReference<Transaction> open = new AtomicReference<>();
        AtomicInteger eventCount = new AtomicInteger();
        CompletableFuture<Commit> outcome = new CompletableFuture<>();

        client.subscribe(request, event -> {
            if (event.isSnapshot()) {
                producer.beginTransaction().insert(table).set(0, 1).set(1, 1).commit();
                open.set(producer.beginTransaction()
                        .insert(table)
                        .set(0, 2)
                        .set(1, 1)
                        .set(2, "customer number 2"));
            } else if (open.get() != null && eventCount.incrementAndGet() == 3) {
                open.get()
                        .insert(table)
                        .set(0, 3)
                        .set(1, 1)
                        .set(2, "customer number 3")
                        .commit()
                        .thenAccept(outcome::complete);
            }
        });

        assertThat(outcome.get(30, TimeUnit.SECONDS).sequence()).isEqualTo(2);
        assertThat(client.query("SELECT note FROM %s WHERE id > 1 ORDER BY id".formatted(name))
                        .toList())
                .containsExactly(List.of("customer number 2"), List.of("customer number 3"));
    }

    @Test
    void refusesABlockingCallInAListener() throws Exception {
        Subscription subscription = client.subscribe(request, _ -> client.query("SELECT 1"));

        assertThat(awaitFailure(subscription))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("must not block");
        assertThat(client.query("SELECT 1").getRowCount()).isEqualTo(1);
    }

    @Test
    void endsAFeedWhoseReconnectHandlerThrows() throws Exception {
        CompletableFuture<Void> start = new CompletableFuture<>();
        RuntimeException expected = new IllegalArgumentException("from the listener");
        Subscription subscription = client.subscribe(request, new SubscriptionListener() {
            @Override
            public void handleEvent(ChangeEvent event) {
                start.complete(null);
            }

            @Override
            public void handleReconnect(LockstepException cause) {
                throw expected;
            }
        });
        start.join();

        proxy.dropConnections();

        assertThat(awaitFailure(subscription)).isSameAs(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "DROP MATERIALIZED VIEW @_ratio, false",
        "DROP MATERIALIZED VIEW @_ratio, true",
        "ALTER MATERIALIZED VIEW @_ratio RENAME TO @_former, true"
    })
    void endsAFeedWithoutACursorWhoseViewLosesItsNameDuringAFailover(String removal, boolean isRecreated)
            throws Exception {
        assertThat(changeViewDuringFailover(removal, isRecreated)).isEqualTo(ErrorCode.VIEW_DROPPED);
    }

    @Test
    void endsAFeedWithoutACursorWhoseColumnIsRenamedDuringAFailover() throws Exception {
        assertThat(changeViewDuringFailover("ALTER MATERIALIZED VIEW @_ratio RENAME ratio TO quotient", false))
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    /** Returns the error that ends a feed which began while its view was in error. */
    private ErrorCode changeViewDuringFailover(String statement, boolean isRecreated) throws Exception {
        String creation =
                "CREATE MATERIALIZED VIEW %1$s_ratio AS SELECT 1 / balance AS ratio FROM %1$s".formatted(name);
        cluster.administrator.execute(creation);
        cluster.administrator.execute("INSERT INTO %s VALUES (1, 0)".formatted(name));
        CompletableFuture<Void> start = new CompletableFuture<>();
        Subscription subscription =
                client.subscribe(SubscriptionRequest.of(name + "_ratio"), _ -> start.complete(null));
        start.join();
        assertThat(subscription.getCursor()).isNull();

        proxy.discardReplies();
        cluster.administrator.execute("DELETE FROM " + name);
        cluster.administrator.execute(statement.replace("@", name) + "; " + (isRecreated ? creation : ""));
        proxy.restoreReplies();

        return LockstepException.from(awaitFailure(subscription)).getCode();
    }
}
