package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.Test;

class ExtremeIntervalTest {
    private final LockstepClient client = TestCluster.getShared().administrator;
    private final String table = TestCluster.createName("contracts");

    @Test
    @KnownBug(id = "R620", failure = "out of range")
    void groupsByAnIntervalWithoutANormalForm() {
        client.execute(
                "CREATE TABLE %1$s (term interval); INSERT INTO %1$s VALUES ('178956970 years 7 months 2147483647 days 24 hours')"
                        .formatted(table));
        assertThat(client.query("SELECT count(*) FROM %s GROUP BY term".formatted(table))
                        .getValue(0, 0))
                .isEqualTo(1L);
    }
}
