package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.LockstepClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What reads refuse, and what their errors reveal. */
@Timeout(120)
class ReadChecksTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient http = cluster.createHttpClient(0);
    private final String table = TestCluster.createName("employees");
    private final String view = table + "_salaries";
    private final String user = TestCluster.createName("analyst");
    private final long insertTimestamp;

    ReadChecksTest() {
        execute("CREATE TABLE %1$s (tax_id text PRIMARY KEY, salary integer); CREATE USER %3$s PASSWORD 'secret'");
        insertTimestamp = execute("INSERT INTO %1$s VALUES ('hidden', 900)");
    }

    @Test
    void namesARowsKeyOnlyToAUserWhoMayReadItsTable() {
        execute("CREATE VIEW %2$s AS SELECT salary FROM %1$s; GRANT READ ON %2$s TO %3$s");
        try (LockstepClient analyst = connectUser()) {
            String division = "SELECT * FROM %s WHERE 1 / (salary - 900) = 7".formatted(view);
            assertThatThrownBy(() -> analyst.query(division))
                    .hasMessageContaining("division by zero")
                    .hasMessageNotContaining("hidden");

            http.post(
                    "/v1/transactions",
                    "{'changes':[{'op':'update','table':'%s','key':{'tax_id':'hidden'},'add':{'salary':2147483647}}]}"
                            .formatted(table));
            for (String query :
                    List.of("SELECT sum(salary) FROM " + view, "SELECT * FROM " + view + " WHERE salary = 1")) {
                assertThatThrownBy(() -> analyst.query(query))
                        .hasMessageContaining("out of range")
                        .hasMessageNotContaining("hidden");
                assertThatThrownBy(() -> cluster.administrator.query(query)).hasMessageContaining("(tax_id)=(hidden)");
            }
        }
    }

    @Test
    void refusesAsOfBeforeAPlainViewsCreation() {
        execute("CREATE VIEW %2$s AS SELECT salary FROM %1$s");
        long laterTimestamp = execute("INSERT INTO %1$s VALUES ('other', 1)");

        assertThatThrownBy(() -> execute("SELECT * FROM %2$s AS OF " + insertTimestamp))
                .hasMessageContaining("was created after");
        assertThat(cluster.administrator
                        .query("SELECT * FROM %s AS OF %d".formatted(view, laterTimestamp))
                        .toList())
                .hasSize(2);
    }

    @Test
    void refusesAnAsOfThatIsNotPositiveAsTheCallersFault() {
        for (long timestamp : List.of(0L, -5L, Long.MIN_VALUE)) {
            String request = "{'queries':['SELECT count(*) FROM %s'],'as_of':%d}".formatted(table, timestamp);
            assertThat(http.post("/v1/query", request).status()).isBetween(400, 499);
        }
    }

    @Test
    void requiresAdminToRefreshAHealthyView() {
        execute("CREATE MATERIALIZED VIEW %2$s AS SELECT salary FROM %1$s; GRANT READ ON %2$s TO %3$s");
        try (LockstepClient analyst = connectUser()) {
            assertThatThrownBy(() -> analyst.execute("REFRESH MATERIALIZED VIEW " + view))
                    .hasMessageContaining("ADMIN");
            execute("GRANT ADMIN ON %2$s TO %3$s");
            analyst.execute("REFRESH MATERIALIZED VIEW " + view);
        }
    }

    private LockstepClient connectUser() {
        return TestCluster.connect(user, "secret", cluster.servers.getFirst().getClientPort());
    }

    private long execute(String sql) {
        return cluster.administrator.execute(sql.formatted(table, view, user)).timestamp();
    }
}
