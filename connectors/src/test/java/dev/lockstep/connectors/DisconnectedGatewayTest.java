package dev.lockstep.connectors;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.source.SourceWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What connectors may do on a gateway that does not hear from the cluster. Their external system closes every connection. */
@Timeout(300)
final class DisconnectedGatewayTest {
    private static final ConnectorCluster CLUSTER = new ConnectorCluster();

    private final AtomicInteger connectionCount = new AtomicInteger();
    private ServerSocket listener;

    @BeforeEach
    void startListener() throws IOException {
        listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(new FutureTask<Void>(() -> {
            while (true) {
                listener.accept().close();
                connectionCount.incrementAndGet();
            }
        }));
    }

    @AfterEach
    void closeListener() throws IOException {
        listener.close();
    }

    @Test
    void appliesNothingOfASourceAfterItsDrop() throws Throwable {
        GatewayAccess otherGateway = CLUSTER.addGateway();
        CLUSTER.execute("CREATE TABLE events (id bigint)");
        CLUSTER.execute(
                "CREATE SOURCE feed FROM kafka INTO events WITH (bootstrap_servers = '127.0.0.1:%d', topic = events)"
                        .formatted(listener.getLocalPort()));
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                CLUSTER.getCatalog().findConnector("feed"),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));
        try (SourceWriter writer = SourceWriter.open(context)) {
            Drafts.insertRow(
                    new ChangeDraft(CLUSTER.getCatalog().getTable("events").definition(), writer.getBuilder()), 1L);
            writer.commitTransaction("0", 1);
            FutureTask<Void> save = new FutureTask<>(writer::saveCommitted, null);

            CLUSTER.runWhileDisconnected(() -> {
                otherGateway.openSession().executeScript("DROP SOURCE feed", _ -> {});
                Thread sourceThread = Thread.ofPlatform().start(save);
                waitUntil(() ->
                        assertThat(sourceThread.getState()).isIn(Thread.State.TIMED_WAITING, Thread.State.TERMINATED));
            });

            assertThatThrownBy(save::get).hasCauseInstanceOf(ConnectorException.class);
        }
        assertThat(CLUSTER.queryRows("TABLE events")).isEmpty();
    }

    @Test
    void startsNoAttemptThatWouldEndTheSessionsOfASuccessor() throws Throwable {
        CLUSTER.execute("CREATE MATERIALIZED VIEW totals AS SELECT 1 AS value");
        CLUSTER.execute("""
                CREATE SINK reports FROM totals INTO postgres
                WITH (host = '127.0.0.1', port = %d, database = reports, user = writer, sslmode = 'disable')""".formatted(listener.getLocalPort()));
        waitUntil(() -> assertThat(connectionCount).hasPositiveValue());

        CLUSTER.runWhileDisconnected(() -> {
            int initialCount = connectionCount.get();
            Thread.sleep(Duration.ofSeconds(3));
            // One connection may not have been counted yet, and one attempt may have begun. Six would follow otherwise.
            assertThat(connectionCount.get() - initialCount).isLessThanOrEqualTo(2);
        });
        CLUSTER.execute("DROP SINK reports");
    }
}
