package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.LockstepClient;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ClientFailoverTest {
    private static final String MARKER = "lost statement";

    private final TestCluster cluster = TestCluster.getShared();

    @Test
    void answersReadsWhileAnExecuteIsStuck() throws IOException {
        try (TcpProxy first = new TcpProxy(cluster.servers.getFirst().getClientPort());
                TcpProxy second = new TcpProxy(cluster.servers.getLast().getClientPort());
                LockstepClient client = TestCluster.connect(
                        Gateway.SUPERUSER_NAME, TestCluster.PASSWORD, first.getPort(), second.getPort())) {
            CompletableFuture<?> loss =
                    CompletableFuture.anyOf(first.discardRequestsFrom(MARKER), second.discardRequestsFrom(MARKER));
            CompletableFuture<?> stuck = CompletableFuture.supplyAsync(
                    () -> client.execute("SELECT '%s'".formatted(MARKER)), Thread::startVirtualThread);
            loss.join();

            assertThat(client.query("SELECT 1").getRowCount()).isEqualTo(1);
            assertThat(stuck).isNotDone();
        }
    }
}
