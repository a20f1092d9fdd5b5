package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.gateway.status.ConnectorMonitor;
import dev.lockstep.gateway.status.ConnectorStatus;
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
    void namesNoConnectorWithoutCredentials() {
        monitor.setStatuses(List.of(new ConnectorStatus("merger_target", "source", null, "running", 1, null)));

        TestHttpClient.Reply reply =
                new TestHttpClient(cluster.servers.getFirst().getHttpPort(), Map.of()).get("/health");

        assertThat(reply.status()).isEqualTo(200);
        assertThat(reply.body()).as("the body of /health without credentials").doesNotContain("merger_target");
    }

    @Test
    void listsConnectorsOnlyForValidCredentials() {
        monitor.setStatuses(List.of(new ConnectorStatus("merger_target", "source", null, "failed", 1, null)));
        TestHttpClient http = cluster.createHttpClient(0);

        TestHttpClient.Reply reply =
                http.withUser(Gateway.SUPERUSER_NAME, "wrong").get("/health");

        assertThat(reply.status()).isEqualTo(200);
        assertThat(reply.body()).isEqualTo("{\"status\":\"degraded\"}");
        assertThat(http.get("/health").body()).contains("degraded", "merger_target");
    }
}
