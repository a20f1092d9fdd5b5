package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code AS OF} a number that is no timestamp reads the timestamp before it, and so does its {@code now()}. */
@Timeout(120)
class AsOfBetweenTimestampsTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final String table = TestCluster.createName("quotes");

    @Test
    void givesAViewAndItsQueryTheSameRows() {
        execute("""
                CREATE TABLE %1$s (expiry timestamptz PRIMARY KEY);
                CREATE MATERIALIZED VIEW %1$s_expired AS SELECT count(*) FROM %1$s WHERE expiry <= now()""");
        // One row expires in each millisecond, so the count differs for any two values of now().
        long insertTimestamp = execute(
                "INSERT INTO %1$s SELECT now() + step * interval '1 millisecond' FROM generate_series(1, 30000) step");
        long laterTimestamp = insertTimestamp;
        while (laterTimestamp < insertTimestamp + 50) {
            laterTimestamp = execute("DELETE FROM %1$s WHERE expiry = '2000-01-01'");
        }

        for (long time = insertTimestamp; time < insertTimestamp + 50; time++) {
            List<List<Object>> expectedRows = readAsOf("SELECT * FROM %1$s_expired", time);
            assertThat(readAsOf("SELECT count(*) FROM %1$s WHERE expiry <= now()", time))
                    .as("the query as of time=%d", time)
                    .isEqualTo(expectedRows);
            // A plain scan is filtered on the workers, without a plan.
            long rowCount =
                    readAsOf("SELECT 1 FROM %1$s WHERE expiry <= now()", time).size();
            assertThat(expectedRows).as("the scan as of time=%d", time).containsExactly(List.of(rowCount));
        }
    }

    @Test
    void findsTheTimestampOnAGatewayThatHasNotSeenIt() throws IOException {
        long timestamp = execute("CREATE TABLE %1$s (id integer); INSERT INTO %1$s VALUES (1)");
        Gateway laterGateway = cluster.startGateway(table);

        for (long time = timestamp; time < timestamp + 20; time++) {
            long expectedTimestamp =
                    cluster.gateways.getFirst().findReadTimestamp(time).join();
            assertThat(expectedTimestamp).isBetween(timestamp, time);
            assertThat(laterGateway.findReadTimestamp(time).join()).isEqualTo(expectedTimestamp);
        }
    }

    @Test
    void refusesATimeBeforeTheFirstTimestamp() {
        assertThatThrownBy(() -> readAsOf("SELECT now()", 5)).hasMessageContaining("older than what is kept");
    }

    private List<List<Object>> readAsOf(String query, long time) {
        return cluster.administrator
                .query(query.formatted(table) + " AS OF " + time)
                .toList();
    }

    private long execute(String sql) {
        return cluster.administrator.execute(sql.formatted(table)).timestamp();
    }
}
