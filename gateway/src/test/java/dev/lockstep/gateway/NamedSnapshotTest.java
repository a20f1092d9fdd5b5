package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Rows;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.SnapshotService;
import dev.lockstep.query.SqlSession;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.state.StateStore;
import dev.lockstep.worker.DataflowOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** CREATE SNAPSHOT through the Java client. A snapshot's timestamp is served from its stored rows at once. */
@Timeout(300)
class NamedSnapshotTest {
    private static TestCluster cluster;

    private final LockstepClient client = cluster.administrator;
    private final String name = TestCluster.createName("closing");

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(DataflowOptions.DEFAULT);
    }

    @Test
    void keepsRowsNamesAndDefinitionsThroughLaterDdl() {
        createTable();
        execute(
                "CREATE MATERIALIZED VIEW @_total AS SELECT sum(rate)::bigint AS total FROM @; CREATE VIEW @_plain AS SELECT max(rate) FROM @");
        long timestamp = createSnapshot();
        execute("UPDATE @ SET rate = 0");
        execute("ALTER TABLE @ RENAME rate TO price");
        assertThat(readValue("SELECT rate FROM @ WHERE id = 2", timestamp)).isEqualTo(20L);

        execute("DROP TABLE @ CASCADE; CREATE TABLE @ (rate uuid); CREATE TABLE @_later (id bigint)");

        assertThat(readValue("SELECT total + max + rate FROM @_total, @_plain, @ WHERE id = 1", timestamp))
                .isEqualTo(60L);
        assertThat(readValue(
                        "SELECT count(*) FROM pg_class WHERE relname IN ('@_total', '@_plain', '@_later')", timestamp))
                .isEqualTo(2L);
        assertThat(readValue("SELECT (extract(epoch FROM now()) * 1000)::bigint", timestamp))
                .isEqualTo(timestamp);
        assertThatThrownBy(() -> readValue("SELECT count(*) FROM @_later", timestamp))
                .hasMessageContaining("does not exist");
    }

    @Test
    void recoversADroppedTable() {
        createTable();
        long timestamp = createSnapshot();
        execute("DROP TABLE @");

        execute("CREATE TABLE @ AS SELECT * FROM @ AS OF " + timestamp);

        assertThat(readValue("SELECT sum(rate)::bigint FROM @", null)).isEqualTo(30L);
    }

    @Test
    void findsRowsByEachKindOfKey() {
        execute("CREATE TABLE @ (owner text, id bigint, amount numeric, note text, PRIMARY KEY (owner, id))");
        execute(
                "INSERT INTO @ SELECT CASE WHEN n % 2 = 0 THEN 'owner number ' ELSE '' END || n % 50, n - 500, power(10::numeric, n % 30), nullif(md5((n % 9000)::text), md5('7')) FROM generate_series(1, 60000) n");
        execute(
                "CREATE MATERIALIZED VIEW @_notes AS SELECT count(*), note FROM @ GROUP BY note; CREATE MATERIALIZED VIEW @_owners AS SELECT owner FROM @");
        List<String> queries = Stream.of(
                        "@",
                        "@ WHERE owner = 'owner number 4'",
                        "@ WHERE owner IN ('3', 'owner number 8', 'none') AND id IN (-497, 8, 59003)",
                        "@ WHERE id = 77",
                        "@ WHERE id BETWEEN 100 AND 200",
                        "@ WHERE owner > '4'",
                        "@ WHERE owner = NULL",
                        "@_notes WHERE note = md5('8')",
                        "@_notes WHERE note IS NULL",
                        "@_owners WHERE owner = '7'")
                .map("SELECT * FROM "::concat)
                .toList();

        long timestamp = createSnapshot();

        for (String query : queries) {
            assertThat(readRows(query, timestamp)).as(query).isEqualTo(readRows(query, null));
        }
    }

    @Test
    void reportsTheErrorThatAViewHadThen() {
        createTable();
        execute("CREATE MATERIALIZED VIEW @_ratio AS SELECT 100 / rate FROM @");
        execute("UPDATE @ SET rate = 0");
        long timestamp = createSnapshot();
        execute("UPDATE @ SET rate = 1");

        assertThatThrownBy(() -> readValue("SELECT * FROM @_ratio", timestamp))
                .hasMessageContaining("division by zero");
        assertThat(readValue("SELECT max(rate) FROM @", timestamp)).isEqualTo(0L);
    }

    @Test
    void appliesTheNewestGrantsAndThoseOfDroppedRelations() {
        createTable();
        execute("CREATE USER @ PASSWORD 'secret'; GRANT READ ON @ TO @");
        long timestamp = createSnapshot();
        String query = "SELECT count(*) FROM %s AS OF %d".formatted(name, timestamp);
        try (LockstepClient user = connectUser()) {
            assertThatThrownBy(() -> user.execute("CREATE SNAPSHOT other")).hasMessageContaining("permission denied");
            assertThatThrownBy(() -> user.execute("DROP SNAPSHOT " + name)).hasMessageContaining("permission denied");
            execute("DROP TABLE @");
            assertThat(user.query(query).getValue(0, 0)).isEqualTo(2L);
            execute("REVOKE READ ON ALL TABLES FROM @");
            assertThatThrownBy(() -> user.query(query)).hasMessageContaining("does not exist");
        }
        execute("DROP USER @");
        execute("CREATE USER @ PASSWORD 'secret'");
        try (LockstepClient namesake = connectUser()) {
            assertThatThrownBy(() -> namesake.query(query)).hasMessageContaining("does not exist");
            execute("GRANT READ ON ALL TABLES TO @");
            assertThat(namesake.query(query).getValue(0, 0)).isEqualTo(2L);
        }
    }

    @Test
    void checksNamesOptionsAndTransactionState() {
        createTable();
        long timestamp = createSnapshot();

        assertThatThrownBy(this::createSnapshot).hasMessageContaining("already exists");
        execute("CREATE SNAPSHOT IF NOT EXISTS @");
        assertThat(readValue("SELECT timestamp FROM lockstep.snapshots WHERE name = '@'", null))
                .isEqualTo(timestamp);
        assertThatThrownBy(() -> execute("BEGIN; DROP SNAPSHOT @; COMMIT")).hasMessageContaining("transaction block");
        assertThatThrownBy(() -> execute("DELETE FROM @; CREATE SNAPSHOT @_2")).hasMessageContaining("uncommitted");
        assertThatThrownBy(() -> execute("CREATE SNAPSHOT @_2 WITH (retention = '-1 day')"))
                .hasMessageContaining("positive");
        execute("DROP SNAPSHOT @");
        assertThatThrownBy(() -> execute("DROP SNAPSHOT @")).hasMessageContaining("does not exist");
        execute("DROP SNAPSHOT IF EXISTS @");
    }

    @Test
    void dropsASnapshotAfterItsRetention() {
        execute("CREATE SNAPSHOT @ WITH (retention = '1 second'); CREATE SNAPSHOT @_long WITH (retention = '35 days')");

        TestCluster.waitUntil(() -> readValue("SELECT count(*) FROM lockstep.snapshots WHERE name = '@'", null)
                .equals(0L));

        assertThat(readValue("SELECT expiry_timestamp - timestamp FROM lockstep.snapshots WHERE name = '@_long'", null))
                .isEqualTo(Duration.ofDays(35).toMillis());
    }

    @Test
    void appliesTheGrantsOfARewrittenTable() {
        createTable();
        execute("CREATE USER @ PASSWORD 'secret'");
        long timestamp = createSnapshot();
        execute("ALTER TABLE @ ALTER rate TYPE numeric(14,6)");
        execute("ALTER TABLE @ ALTER rate TYPE numeric(14,2); GRANT READ ON @ TO @");
        String query = "SELECT rate FROM %s WHERE id = 1 AS OF %d".formatted(name, timestamp);
        try (LockstepClient user = connectUser()) {
            assertThat(user.query(query).getValue(0, 0)).isEqualTo(10L);
            execute("REVOKE READ ON @ FROM @");
            assertThatThrownBy(() -> user.query(query)).hasMessageContaining("permission denied");
        }
    }

    @Test
    void appliesALaterGrantOnAllTablesToADroppedTable() {
        createTable();
        execute("CREATE USER @ PASSWORD 'secret'");
        String query = "SELECT rate FROM %s WHERE id = 1 AS OF %d".formatted(name, createSnapshot());
        execute("DROP TABLE @");
        try (LockstepClient user = connectUser()) {
            assertThatThrownBy(() -> user.query(query)).isInstanceOf(LockstepException.class);
            execute("GRANT READ ON ALL TABLES TO @");
            assertThat(user.query(query).getValue(0, 0)).isEqualTo(10L);
        }
    }

    @Test
    void preparesAQueryOfATableThatOnlyASnapshotHas() {
        createTable();
        createSnapshot();
        execute("DROP TABLE @");
        Gateway gateway = cluster.gateways.getFirst();
        long dropTimestamp = gateway.fetchStrictSnapshot().join().timestamp();
        for (long ageMillis : List.of(StateStore.HISTORY_MILLIS / 2, StateStore.HISTORY_MILLIS)) {
            TestCluster.waitUntil(() -> gateway.getPublishedTimestamp() > dropTimestamp + ageMillis);
        }

        String query = "SELECT rate FROM %s AS OF $1".formatted(name);
        assertThat(new SqlSession(gateway, Gateway.SUPERUSER_NAME)
                        .prepare(SqlParser.parse(query).getFirst(), List.of())
                        .columns())
                .hasSize(1);
    }

    @Test
    void checksAgainIfCatalogChangesBeforeCommit() {
        Gateway gateway = cluster.gateways.getLast();
        SnapshotService snapshots = gateway.findSnapshotService().orElseThrow();
        Runnable commitCheck = () -> {
            if (gateway.getCachedCatalog().findUser(name) != null) {
                throw new LockstepException(ErrorCode.PERMISSION_DENIED, "revoked");
            }
            client.execute("CREATE USER " + name);
        };

        assertThatThrownBy(snapshots.createSnapshot(name, null, commitCheck)::join)
                .hasMessageContaining("revoked");
        createSnapshot();
        execute("DROP USER @");
        assertThatThrownBy(snapshots.dropSnapshot(name, commitCheck)::join).hasMessageContaining("revoked");

        execute("DROP SNAPSHOT @");
    }

    private LockstepClient connectUser() {
        return TestCluster.connect(name, "secret", cluster.servers.getFirst().getClientPort());
    }

    private void createTable() {
        execute("CREATE TABLE @ (id bigint PRIMARY KEY, rate bigint); INSERT INTO @ VALUES (1, 10), (2, 20)");
    }

    private long createSnapshot() {
        execute("CREATE SNAPSHOT @");
        return (Long) readValue("SELECT timestamp FROM lockstep.snapshots WHERE name = '@'", null);
    }

    /** Every gateway knows the statement's DDL afterward. */
    private void execute(String sql) {
        client.execute(sql.replace("@", name));
        cluster.gateways.forEach(gateway -> gateway.fetchCatalog().join());
    }

    private Object readValue(String query, Long timestamp) {
        return runQuery(query, timestamp).getValue(0, 0);
    }

    private Multiset<List<Object>> readRows(String query, Long timestamp) {
        return HashMultiset.create(runQuery(query, timestamp).toList());
    }

    private Rows runQuery(String query, Long timestamp) {
        return client.query(query.replace("@", name) + (timestamp == null ? "" : " AS OF " + timestamp));
    }
}
