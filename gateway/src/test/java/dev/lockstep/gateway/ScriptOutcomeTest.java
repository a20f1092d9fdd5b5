package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.query.SqlSession;
import java.util.ArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class ScriptOutcomeTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final String table = cluster.createAccounts();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO @ VALUES (1, 1); COMMIT; SELECT 1 / 0  | OUTCOME_UNKNOWN
            INSERT INTO @ VALUES (1, 1); COMMIT; BEGIN         | OUTCOME_UNKNOWN
            CREATE TABLE @_new (id int); COMMIT; SELECT 1 / 0  | OUTCOME_UNKNOWN
            SELECT * FROM @; COMMIT; SELECT 1 / 0              | DIVISION_BY_ZERO
            INSERT INTO @ VALUES (1, 1); SELECT 1 / 0; COMMIT  | DIVISION_BY_ZERO
            """)
    void givesAPlainErrorOnlyIfNothingIsCommitted(String script, ErrorCode expectedCode) {
        assertThatThrownBy(() -> cluster.administrator.execute(script.replace("@", table)))
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }

    @Test
    void refusesABoundedReadBelowTheTimestampOfItsConnection() {
        long timestamp = cluster.administrator.execute("SELECT * FROM " + table).timestamp();
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);

        assertThatThrownBy(() -> ConnectionContext.executeScript(
                        session,
                        "SET min_timestamp = 0; SET max_staleness = '1h'; SELECT * FROM " + table,
                        new LongAccumulator(Math::max, 2 * timestamp),
                        _ -> {},
                        new ArrayList<>()))
                .hasMessageContaining("is below min_timestamp=" + 2 * timestamp);
    }
}
