package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.MemoryAccount;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.transport.runtime.NodeEnvironment;
import dev.lockstep.transport.runtime.NodeOptions;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class GatewayAssemblyTest {
    /** The reservations allocate nothing. */
    @Test
    void sharesOneHeapBudgetBetweenUploadsAndQueries() throws IOException {
        Gateway gateway = startGateway();
        try (MemoryAccount.Reservation uploads = gateway.getIngest().getMemory().openReservation();
                QueryMemory.Reservation query = QueryResources.PROCESS.heap().openReservation("reader")) {
            uploads.setSizeBytes(Runtime.getRuntime().maxMemory() / 16 * 13);

            assertThatThrownBy(() -> query.resize(1 << 20)).hasMessageContaining("queries, feeds and uploads share");

            uploads.setSizeBytes(0);
            query.resize(1 << 20);
        }
    }

    /** The gateway needs no cluster for this, so its own address stands for the sequencer's. */
    private static Gateway startGateway() throws IOException {
        PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        NodeOptions options = NodeOptions.forLoopback(0, null, "secret");
        NodeEnvironment environment = NodeEnvironment.start(options, metrics);
        return GatewayAssembly.start(
                environment,
                metrics,
                new NodeDescriptor("gateway", NodeRole.GATEWAY, "", "gateway"),
                options,
                List.of(environment.getNetwork().getLocalAddress()),
                new RoleSettings.Gateway(0, 0, 0, 1, 10, "password", null, List.of()));
    }
}
