package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.gateway.status.ConnectorMonitor;
import dev.lockstep.gateway.status.ConnectorStatus;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PublicHealthTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final ConnectorMonitor monitor =
            cluster.gateways.getFirst().getStatusReporter().getConnectors();

    @AfterEach
    void clearStatuses() {
        monitor.setStatuses(List.of());
    }

    @Test
    @KnownBug(id = "R16", failure = "the body of /health without credentials")
    void namesNoConnectorWithoutCredentials() {
        monitor.setStatuses(List.of(new ConnectorStatus("merger_target", "source", null, "running", 1, null)));

        TestHttpClient.Reply reply =
                new TestHttpClient(cluster.servers.getFirst().getHttpPort(), Map.of()).get("/health");

        assertThat(reply.status()).isEqualTo(200);
        assertThat(reply.body()).as("the body of /health without credentials").doesNotContain("merger_target");
    }
}
