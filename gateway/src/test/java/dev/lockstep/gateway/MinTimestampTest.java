package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.query.SqlSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every read of a session obeys its min_timestamp, however the read gets its timestamp. */
@Timeout(120)
class MinTimestampTest {
    private final Gateway gateway = TestCluster.getShared().gateways.getFirst();
    private final LockstepClient client = TestCluster.getShared().administrator;
    private final String name = TestCluster.createName("balances");
    private final SqlSession session = new SqlSession(gateway, Gateway.SUPERUSER_NAME);
    private long timestamp;

    @BeforeEach
    void createTable() {
        timestamp = client.execute("CREATE TABLE %1$s (amount int); INSERT INTO %1$s VALUES (1)".formatted(name))
                .timestamp();
    }

    @AfterEach
    void closeSession() {
        session.close();
    }

    @Test
    void refusesABlockThatAlreadyReadsAnEarlierTimestamp() {
        execute("BEGIN; TABLE @; SET min_timestamp = #; TABLE @");
        timestamp = client.execute("DELETE FROM " + name).timestamp();

        assertThatThrownBy(() -> execute("SET min_timestamp = #; TABLE @"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SERIALIZATION_FAILURE);

        execute("ROLLBACK; SET min_timestamp = #; TABLE @");
        assertThat(session.getLastReadTimestamp()).isGreaterThanOrEqualTo(timestamp);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s; TABLE @ AS OF #",
                "%s; CREATE TABLE @_copy AS TABLE @; ROLLBACK",
                "%s; INSERT INTO @ TABLE @ AS OF #",
                "%s; SELECT count(*) FROM pg_views",
                "%s; EXPLAIN TABLE @",
                "%s; CREATE TABLE @_new (id int); EXPLAIN TABLE @; ROLLBACK",
                "%s; CREATE TABLE @_new (id int); SELECT count(*) FROM pg_views; ROLLBACK",
                "TABLE @; %s; TABLE @"
            })
    void refusesACursorOfAnotherHistory(String script) {
        Cursor cursor = gateway.createCursor(timestamp);
        execute(script.formatted("SET LOCAL min_timestamp = '%s'".formatted(cursor)));
        Cursor foreign = new Cursor(timestamp, cursor.lineageId() ^ 1, true);

        assertThatThrownBy(() -> execute(script.formatted("SET LOCAL min_timestamp = '%s'".formatted(foreign))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_MISMATCH);
    }

    private void execute(String script) {
        session.executeScript(script.replace("@", name).replace("#", Long.toString(timestamp)), _ -> {});
    }
}
