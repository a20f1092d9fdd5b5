package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionListener;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.server.GatewayServer;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A gateway that cannot confirm its catalog does not know whether a subscriber still has its grant. */
@Timeout(240)
class OutdatedGrantsTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final AtomicInteger snapshotCount = new AtomicInteger();
    private final Queue<String> reconnectCauses = new ConcurrentLinkedQueue<>();

    private final SubscriptionListener listener = new SubscriptionListener() {
        @Override
        public void handleEvent(ChangeEvent event) {
            snapshotCount.addAndGet(event.isSnapshot() ? 1 : 0);
        }

        @Override
        public void handleReconnect(LockstepException cause) {
            reconnectCauses.add(cause.getMessage());
        }
    };

    @Test
    void interruptsAJavaFeedUntilTheCatalogIsConfirmed() throws IOException {
        String table = cluster.createAccounts();
        Gateway gateway = cluster.startGateway(TestCluster.createName("gateway"));
        try (GatewayServer server = TestCluster.startServer(gateway, null, 10);
                LockstepClient client =
                        TestCluster.connect(Gateway.SUPERUSER_NAME, TestCluster.PASSWORD, server.getClientPort())) {
            Subscription subscription = client.subscribe(SubscriptionRequest.of(table + "_total"), listener);
            TestCluster.waitUntil(() -> subscription.getCursor() != null);

            TestCluster.blockEventLoopUntil(
                    gateway,
                    () -> reconnectCauses.stream().anyMatch(cause -> cause.contains("grants may be outdated")));

            long timestamp = cluster.administrator
                    .execute("INSERT INTO %s VALUES (1, 5)".formatted(table))
                    .timestamp();
            TestCluster.waitUntil(() -> TestCluster.getCursorTimestamp(subscription) >= timestamp);
            assertThat(snapshotCount).hasValue(1);
        }
    }
}
