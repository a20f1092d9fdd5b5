package dev.lockstep.cli;

import static dev.lockstep.cli.LockstepCommand.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
final class VerifyIT {
    @Test
    void keepsEveryPromiseUnderFaults() throws IOException, InterruptedException {
        JsonNode report = CHECKOUT.runForJson(
                "verify --duration 60s --rate 2000 --clients 3 --workers 4 --pool risk=1 --node-option threads=1"
                        + " --faults kill,pause,old_disk,group_loss,full_restart,restore");

        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("counts").fieldNames())
                .toIterable()
                .contains(
                        "transactions",
                        "sql_transactions",
                        "strict_sql_reads",
                        "feed_events",
                        "oracle_nonempty_views",
                        "http_producer_probes",
                        "java_producer_probes",
                        "view_moves",
                        "faults_restore")
                .anyMatch(name -> name.startsWith("faults_") && !name.equals("faults_restore"));
    }
}
