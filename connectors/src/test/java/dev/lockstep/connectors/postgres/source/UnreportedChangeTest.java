package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that change rows, or their meaning, without logical replication reporting it. */
final class UnreportedChangeTest extends MirrorFixture {
    private static final String TABLE =
            "CREATE TABLE $t (id int PRIMARY KEY, amount int, other int NOT NULL, body text)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE $t_low; INSERT INTO $t VALUES (2, 1000, 2)",
                "ALTER TABLE $t DETACH PARTITION $t_low; UPDATE $t_low SET amount = 400;"
                        + " ALTER TABLE $t ATTACH PARTITION $t_low FOR VALUES FROM (0) TO (10); INSERT INTO $t VALUES (2, 600, 2)",
                "CREATE TABLE $t_new (LIKE $t); INSERT INTO $t_new VALUES (11, 600, 11);"
                        + " ALTER TABLE $t ATTACH PARTITION $t_new DEFAULT; UPDATE $t SET amount = 400 WHERE id = 1",
                "CREATE TABLE $t_new PARTITION OF $t DEFAULT; INSERT INTO $t VALUES (11, 600, 11); DROP TABLE $t_new",
                "CREATE TABLE $t_new PARTITION OF $t DEFAULT; INSERT INTO $t VALUES (11, 600, 11); TRUNCATE $t_new",
                "BEGIN; SAVEPOINT nested; CREATE TABLE $t_new PARTITION OF $t DEFAULT; INSERT INTO $t VALUES (11, 600, 11);"
                        + " TRUNCATE $t_new; INSERT INTO $t VALUES (12, 0, 12); RELEASE nested; COMMIT",
                "CREATE TABLE $t_new PARTITION OF $t DEFAULT; INSERT INTO $t VALUES (11, 0, 11), (12, 600, 12);"
                        + " TRUNCATE $t_new; INSERT INTO $t VALUES (11, 0, 11)",
                // The partition has as many rows as were streamed.
                "CREATE TABLE $t_new (LIKE $t); INSERT INTO $t_new VALUES (11, 600, 11);"
                        + " ALTER TABLE $t ATTACH PARTITION $t_new DEFAULT; INSERT INTO $t VALUES (13, 0, 13), (2, -600, 2)",
                "ALTER TABLE $t RENAME amount TO swap; ALTER TABLE $t RENAME other TO amount; ALTER TABLE $t RENAME swap TO other;"
                        + " INSERT INTO $t (id, amount, other) VALUES (2, 999, 2)"
            })
    void publishesOnlyTotalsThatTheUpstreamHasHad(String transaction) throws Exception {
        startPartitionedMirror();
        List<String> totals = subscribeToTotal();
        waitUntil(() -> assertThat(totals).containsExactly("1000"));

        executeUpstream(transaction);
        String query = "SELECT id, amount, other FROM $t";
        waitForRows(query, queryUpstream(query));
        executeUpstream("INSERT INTO $t VALUES (5, 5, 5)");

        waitUntil(() -> assertThat(totals).containsExactly("1000", "1005"));
    }

    @Test
    void needsNoSnapshotForNewPartitions() throws Exception {
        startPartitionedMirror();
        List<String> slots = listSlots();

        executeUpstream(
                "CREATE TABLE $t_a PARTITION OF $t FOR VALUES FROM (10) TO (20)",
                "INSERT INTO $t VALUES (11, 1, 11)",
                "CREATE TABLE $t_b (LIKE $t INCLUDING ALL)",
                "ALTER TABLE $t ATTACH PARTITION $t_b FOR VALUES FROM (20) TO (30)",
                "INSERT INTO $t VALUES (2, 1, 2)");
        waitForEquality();
        executeUpstream("INSERT INTO $t VALUES (21, 1, 21)");
        waitForEquality();
        waitUntil(() -> executeLocally("SET min_timestamp = 0; SET max_staleness = '2s'; TABLE $t"));
        executeWhileDisconnected(
                "CREATE TABLE $t_d PARTITION OF $t FOR VALUES FROM (40) TO (50) PARTITION BY LIST (id)",
                "CREATE TABLE $t_e PARTITION OF $t_d DEFAULT",
                "INSERT INTO $t VALUES (41, 1, 41)",
                "CREATE TABLE $t_f PARTITION OF $t FOR VALUES FROM (50) TO (60)",
                "INSERT INTO $t VALUES (51, 1, 51), (52, 1, 52)",
                "INSERT INTO $t VALUES (53, 1, 53)");

        waitForEquality();
        assertThat(listSlots()).isEqualTo(slots);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE $t_%1$d PARTITION OF $t FOR VALUES FROM (%1$d0) TO (%1$d9)",
                "CREATE TABLE $t_%1$d (LIKE $t); ALTER TABLE $t ATTACH PARTITION $t_%1$d FOR VALUES FROM (%1$d0) TO (%1$d9)"
            })
    void copiesTheRowsOfATransactionThatAddsTheirPartition(String creation) throws Exception {
        startPartitionedMirror();
        List<String> totals = subscribeToTotal();
        waitUntil(() -> assertThat(totals).containsExactly("1000"));
        String transfer =
                creation + "; INSERT INTO $t VALUES (%1$d1, 300, 0); UPDATE $t SET amount = amount - 300 WHERE id = 1";

        executeUpstream(transfer.formatted(1));
        waitForEquality();
        executeWhileDisconnected(transfer.formatted(2), "INSERT INTO $t VALUES (22, 5, 0)");
        waitForEquality();

        waitUntil(() -> assertThat(totals).containsExactly("1000", "1005"));
    }

    @Test
    void copiesAnAttachedPartitionWhoseFirstSlotIsReused() throws Exception {
        startPartitionedMirror();
        // VACUUM frees a row's slot only if no transaction of the server may see it, so an aborted row takes the first
        // one.
        executeUpstream(
                "CREATE TABLE $t_new (LIKE $t)",
                "BEGIN; INSERT INTO $t_new VALUES (11, 1, 11); ROLLBACK",
                "INSERT INTO $t_new VALUES (12, 600, 12)",
                "VACUUM $t_new");

        executeUpstream("ALTER TABLE $t ATTACH PARTITION $t_new DEFAULT; INSERT INTO $t VALUES (13, 1, 13)");

        waitForEquality();
    }

    @Test
    void publishesNoTotalFromAPartitionThatCameAndWent() throws Exception {
        startPartitionedMirror();
        List<String> totals = subscribeToTotal();
        waitUntil(() -> assertThat(totals).containsExactly("1000"));

        // The transaction between the attachment and the detachment is large enough to be sent in chunks.
        executeWhileDisconnected(
                "CREATE TABLE $t_new (LIKE $t); INSERT INTO $t_new VALUES (11, 600, 11)",
                "ALTER TABLE $t ATTACH PARTITION $t_new DEFAULT; UPDATE $t SET amount = 400 WHERE id = 1",
                "DO 'BEGIN FOR i IN 1..200 LOOP UPDATE $t SET body = repeat(i::text, 50000) WHERE id = 1; END LOOP; END'",
                "ALTER TABLE $t DETACH PARTITION $t_new; UPDATE $t SET amount = 1005");

        waitUntil(() -> assertThat(totals).endsWith("1005"));
        assertThat(totals).containsExactly("1000", "1005");
    }

    @Test
    void noticesWritesWhileATableIsBrieflyAPartition() throws Exception {
        createTables(
                KEYED_TABLE,
                "CREATE TABLE parent (LIKE $t INCLUDING ALL) PARTITION BY LIST (id); INSERT INTO $t VALUES (1, 5)",
                "CREATE PUBLICATION $t FOR ALL TABLES WITH (publish_via_partition_root)");
        createSource(getOptions());
        waitForStreaming();

        executeUpstream(
                "ALTER TABLE parent ATTACH PARTITION $t DEFAULT; UPDATE $t SET amount = 6; ALTER TABLE parent DETACH PARTITION $t");

        waitForEquality();
    }

    @Test
    void followsTheMaintenanceOfPartitions() throws Exception {
        startPartitionedMirror();
        executeUpstream(
                "CREATE TABLE $t_a PARTITION OF $t FOR VALUES FROM (10) TO (20)",
                "CREATE TABLE $t_b PARTITION OF $t FOR VALUES FROM (20) TO (30)",
                "INSERT INTO $t VALUES (2, 1, 2)");
        waitForEquality();

        executeUpstream("VACUUM FULL $t", "DROP TABLE $t_a", "INSERT INTO $t VALUES (3, 1, 3)");
        waitForEquality();

        executeUpstream("INSERT INTO $t VALUES (21, 1, 21), (4, 1, 4); TRUNCATE $t_b");
        waitForEquality();
    }

    @Test
    void keepsToastValuesWhenOnlyTheRootHasReplicaIdentityFull() throws Exception {
        startPartitionedMirror();

        executeUpstream("ALTER TABLE $t REPLICA IDENTITY FULL", "UPDATE $t SET id = 2");

        waitForEquality();
    }

    @Test
    void refusesAPartitionWhoseReplicaIdentityLacksTheKey() throws Exception {
        startPartitionedMirror();
        String useIndex = "ALTER TABLE $t_low REPLICA IDENTITY USING INDEX $t_other";
        String useKey = "ALTER TABLE $t_low REPLICA IDENTITY DEFAULT";

        executeUpstream(
                "CREATE UNIQUE INDEX $t_other ON $t_low (other)", useIndex + "; UPDATE $t SET id = 2; " + useKey);
        waitForEquality();

        executeUpstream(useIndex, "UPDATE $t SET id = 3");
        waitForState("failed", "replica identity lacks a column of the key [id]");
        assertUnavailable("TABLE $t");
    }

    @Test
    void refusesATableWithInheritanceChildren() throws Exception {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForEquality();

        executeUpstream("CREATE TABLE child () INHERITS ($t); INSERT INTO child VALUES (2, 6)");

        waitForState("failed", "has INHERITS children");
        assertUnavailable("TABLE $t");
        assertThat(listSlots()).isEmpty();
    }

    @Test
    void takesASnapshotForARenamedEnumLabelButNotForANewOne() throws Exception {
        executeUpstream(
                "CREATE TYPE status AS ENUM ('open'); CREATE TABLE $t (statuses status[]); INSERT INTO $t VALUES ('{open}')");
        executeLocally("CREATE TABLE $t (statuses text)");
        createSource();
        waitForEquality();
        List<String> slots = listSlots();

        executeUpstream("ALTER TYPE status ADD VALUE 'new' BEFORE 'open'", "INSERT INTO $t VALUES ('{new}')");
        waitForEquality();
        assertThat(listSlots()).isEqualTo(slots);

        executeUpstream("ALTER TYPE status RENAME VALUE 'open' TO 'active'");
        waitForEquality();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE $t SET UNLOGGED; UPDATE $t SET amount = 6",
                "ALTER TABLE $t SET UNLOGGED; DELETE FROM $t",
                "TRUNCATE $t; ALTER TABLE $t SET UNLOGGED; INSERT INTO $t VALUES (2, 6)",
                "TRUNCATE $t; INSERT INTO $t VALUES (2, 6); ALTER TABLE $t SET UNLOGGED; DELETE FROM $t",
                "TRUNCATE $t; INSERT INTO $t VALUES (2, 6); ALTER TABLE $t SET UNLOGGED; TRUNCATE $t;"
                        + " ALTER TABLE $t SET LOGGED; INSERT INTO $t VALUES (3, 7)",
                "TRUNCATE $t; INSERT INTO $t VALUES (2, 6); ALTER TABLE $t SET UNLOGGED; UPDATE $t SET amount = 7",
                "BEGIN; TRUNCATE $t; SAVEPOINT nested; ALTER TABLE $t SET UNLOGGED; INSERT INTO $t VALUES (2, 6);"
                        + " ALTER TABLE $t SET LOGGED; RELEASE nested; GRANT SELECT ON $t TO PUBLIC; INSERT INTO $t VALUES (3, 7); COMMIT"
            })
    void noticesWritesToABrieflyUnloggedTable(String statements) throws Exception {
        startMirrorOfAllTables(KEYED_TABLE);

        executeUpstream(statements + "; ALTER TABLE $t SET LOGGED");

        waitForEquality();
    }

    @Test
    void noticesWritesToABrieflyUnloggedEmptyPartition() throws Exception {
        startPartitionedMirror();
        executeUpstream("CREATE TABLE $t_new PARTITION OF $t DEFAULT", "INSERT INTO $t VALUES (2, 1, 2)");
        waitForEquality();

        executeUpstream(
                "ALTER TABLE $t_new SET UNLOGGED; INSERT INTO $t VALUES (11, 1, 11); ALTER TABLE $t_new SET LOGGED");

        waitForEquality();
    }

    @Test
    void needsNoSnapshotForRewritesThatKeepATableLogged() throws Exception {
        useOwnServer();
        startMirror(KEYED_TABLE, "TABLE $t");
        List<String> slots = listSlots();

        executeUpstream("VACUUM FULL $t", "INSERT INTO $t VALUES (2, 6)");
        waitForEquality();
        executeUpstream("TRUNCATE $t; INSERT INTO $t VALUES (3, 7)");
        waitForEquality();
        executeUpstream("TRUNCATE $t");
        waitForEquality();
        executeUpstream("INSERT INTO $t VALUES (4, 8)");
        waitForEquality();
        executeUpstream("INSERT INTO $t VALUES (3, 7); TRUNCATE $t");
        waitForEquality();
        executeUpstream("INSERT INTO $t VALUES (3, 7)");
        waitForEquality();

        assertThat(listSlots()).isEqualTo(slots);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE $t; INSERT", "BEGIN; TRUNCATE $t; COMMIT; INSERT"})
    void needsNoSnapshotForRepeatedReloads(String scriptStart) throws Exception {
        startMirror(KEYED_TABLE, "TABLE $t");
        List<String> slots = listSlots();
        String reload = scriptStart + " INTO $t SELECT id, %d FROM generate_series(1, %d) AS id";

        executeWhileDisconnected(reload.formatted(1, 3), reload.formatted(2, 2), "INSERT INTO $t VALUES (0, 2)");
        waitForEquality();
        // These rows fill several segments.
        executeUpstream("INSERT INTO $t VALUES (-1, 2)", reload.formatted(3, 30_000), reload.formatted(4, 20_000));
        waitForRows("SELECT count(*), sum(amount) FROM $t", List.of("20000|80000"));

        assertThat(listSlots()).isEqualTo(slots);
    }

    @Test
    void needsNoSnapshotForAReloadAfterARewrite() throws Exception {
        startMirror(KEYED_TABLE, "TABLE $t");
        List<String> slots = listSlots();

        executeWhileDisconnected(
                "VACUUM FULL $t", "TRUNCATE $t; INSERT INTO $t VALUES (2, 6)", "INSERT INTO $t VALUES (3, 6)");

        waitForEquality();
        assertThat(listSlots()).isEqualTo(slots);
    }

    @Test
    void needsNoSnapshotForAReloadThatUpdatesItsRows() throws Exception {
        startMirror(KEYED_TABLE, "TABLE $t");
        List<String> slots = listSlots();

        executeUpstream("TRUNCATE $t; INSERT INTO $t VALUES (2, 6); UPDATE $t SET amount = 7");

        waitForEquality();
        assertThat(listSlots()).as("slots after a reload with an update").isEqualTo(slots);
    }

    /** With this publication, a reload may cause a snapshot. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE $t; INSERT INTO $t VALUES (2, %d); UPDATE $t SET amount = amount + 1",
                "BEGIN; TRUNCATE $t; COMMIT; INSERT INTO $t VALUES (2, %d)"
            })
    void followsReloadsAndRewritesUnderAPublicationOfAllTables(String reload) throws Exception {
        startMirrorOfAllTables(KEYED_TABLE);

        executeUpstream(reload.formatted(10));
        waitForEquality();
        executeWhileDisconnected(
                "VACUUM FULL $t", reload.formatted(20), reload.formatted(30), "INSERT INTO $t VALUES (3, 6)");

        waitForEquality();
    }

    @Test
    void noticesThatATableWasEmptiedWhileItWasUnloggedAndTheSourceDisconnected() throws Exception {
        startMirrorOfAllTables(KEYED_TABLE);

        executeWhileDisconnected("ALTER TABLE $t SET UNLOGGED", "DELETE FROM $t", "ALTER TABLE $t SET LOGGED");

        waitForEquality();
    }

    @Test
    void distinguishesRewritesWhileDisconnectedByTheToastTable() throws Exception {
        startMirrorOfAllTables("CREATE TABLE $t (id int PRIMARY KEY, amount int, body text)");
        List<String> slots = listSlots();

        executeWhileDisconnected("TRUNCATE $t; INSERT INTO $t VALUES (2, 6)", "VACUUM FULL $t");
        waitForEquality();
        assertThat(listSlots()).isEqualTo(slots);

        executeWhileDisconnected(
                "ALTER TABLE $t SET UNLOGGED", "UPDATE $t SET amount = 7", "ALTER TABLE $t SET LOGGED");
        waitForEquality();
    }

    @Test
    void takesASnapshotForARecreatedKeyButNotForARebuiltIndex() throws Exception {
        useOwnServer();
        startMirrorOfAllTables(KEYED_TABLE);
        List<String> slots = listSlots();

        executeUpstream(
                "REINDEX TABLE CONCURRENTLY $t",
                "ALTER TABLE $t REPLICA IDENTITY FULL",
                "INSERT INTO $t VALUES (2, 6)");
        waitForEquality();
        assertThat(listSlots()).isEqualTo(slots);

        executeUpstream(
                "ALTER TABLE $t DROP CONSTRAINT $t_pkey; UPDATE $t SET id = id + 1; ALTER TABLE $t ADD PRIMARY KEY (id)");
        waitForEquality();
    }

    @Test
    void hidesATableUntilItsRenamedColumnIsRestored() throws Exception {
        startMirrorOfAllTables(KEYED_TABLE);

        executeUpstream("ALTER TABLE $t RENAME amount TO cents", "UPDATE $t SET cents = 6");
        waitForState("failed", "has no published column \"amount\"");
        assertUnavailable("TABLE $t");
        assertThat(listSlots()).isEmpty();

        executeUpstream("ALTER TABLE $t RENAME cents TO amount");
        executeLocally("ALTER SOURCE $t RETRY");
        waitForEquality();
    }

    @Test
    void withholdsACommitThatWaitsForASynchronousStandby() throws Exception {
        useOwnServer();
        executeUpstream(
                "ALTER SYSTEM SET synchronous_commit = local", "ALTER SYSTEM SET synchronous_standby_names = '*'");
        executeUpstream("SELECT pg_reload_conf()");
        startPartitionedMirror();
        List<String> totals = subscribeToTotal();
        waitUntil(() -> assertThat(totals).containsExactly("1000"));
        FutureTask<Boolean> commit = new FutureTask<>(() -> {
            executeUpstream("SET synchronous_commit = on; TRUNCATE $t_low; INSERT INTO $t VALUES (2, 1005, 2)");
            return true;
        });

        Thread.startVirtualThread(commit);
        waitForState("retrying", "a streamed commit is not visible");
        executeUpstream("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
        commit.get();

        waitUntil(() -> assertThat(totals).containsExactly("1000", "1005"));
    }

    private void startMirrorOfAllTables(String definition) throws SQLException {
        startMirror(definition, "ALL TABLES");
    }

    private void startMirror(String definition, String publishedObjects) throws SQLException {
        createTables(definition, "INSERT INTO $t VALUES (1, 5)", "CREATE PUBLICATION $t FOR " + publishedObjects);
        createSource(getOptions());
        waitForStreaming();
    }

    private void startPartitionedMirror() throws SQLException {
        executeLocally(TABLE);
        executeUpstream(
                TABLE + " PARTITION BY RANGE (id)",
                "CREATE TABLE $t_low PARTITION OF $t FOR VALUES FROM (0) TO (10)",
                "INSERT INTO $t VALUES (1, 1000, 1, " + TOASTED_VALUE + ")");
        createSource();
        waitForStreaming();
    }
}
