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
        verifyUnderFaults("");
    }

    @Test
    void keepsEveryPromiseUnderFaultsWithAPool() throws IOException, InterruptedException {
        assertThat(verifyUnderFaults(" --pool risk=1").fieldNames())
                .toIterable()
                .contains("view_moves");
    }

    /** Returns the counts of the report. */
    private static JsonNode verifyUnderFaults(String poolOption) throws IOException, InterruptedException {
        JsonNode report =
                CHECKOUT.runForJson("verify --duration 60s --rate 2000 --clients 3 --workers 4 --node-option threads=1"
                        + " --faults kill,pause,old_disk,group_loss,full_restart,restore" + poolOption);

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
                        "faults_restore")
                .anyMatch(name -> name.startsWith("faults_") && !name.equals("faults_restore"));
        return report.get("counts");
    }
}
