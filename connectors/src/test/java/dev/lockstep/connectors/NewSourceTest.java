package dev.lockstep.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.ReservedPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
final class NewSourceTest {
    /** The replacement prepares a plan, whose catalog reserves the source's id before the transaction commits. */
    @Test
    void hidesItsTableBesideAReplacedView() throws Exception {
        ConnectorCluster cluster = new ConnectorCluster();
        cluster.execute("CREATE MATERIALIZED VIEW early_total AS SELECT 3::bigint AS total");
        cluster.execute("""
                BEGIN;
                CREATE TABLE early (id int PRIMARY KEY);
                CREATE SOURCE early FROM postgres INTO early WITH (host = '127.0.0.1', port = %d, database = d, user = u, publication = p);
                CREATE OR REPLACE MATERIALIZED VIEW early_total AS SELECT count(*) AS total FROM early;
                COMMIT""".formatted(ReservedPorts.reservePort()));

        assertThat(cluster.queryRows("SELECT reason FROM lockstep.unavailable_tables WHERE table_name = 'early'"))
                .containsExactly("the first snapshot has not started");
        cluster.execute("DROP TABLE early CASCADE");
    }
}
