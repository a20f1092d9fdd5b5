package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mirrored table has a parent or a child only between two reads of the upstream's catalog. */
final class TransientHierarchyTest extends MirrorFixture {
    /** The rows fill a segment, so the transaction before them gets a timestamp without the later ones. */
    private static final String LARGE_UPDATE =
            "DO 'BEGIN FOR i IN 1..200 LOOP UPDATE $t SET body = repeat(i::text, 50000) WHERE id = 1; END LOOP; END'";

    private static final String TABLE = "CREATE TABLE $t (id int PRIMARY KEY, amount int, body text)";

    private static final String FILTERED_ROOT = "CREATE TABLE parent (LIKE $t INCLUDING ALL) PARTITION BY RANGE (id)";

    private static final String MOVE_TO_CHILD = """
            CREATE TABLE child () INHERITS ($t);
            INSERT INTO child SELECT 2, amount - 400, '' FROM $t;
            UPDATE $t SET amount = 400 WHERE id = 1""";

    @Test
    void copiesANewPartitionThatWasWrittenUnderAnotherRoot() throws Exception {
        executeLocally(KEYED_TABLE);
        executeUpstream(
                KEYED_TABLE + " PARTITION BY RANGE (id)",
                "CREATE TABLE parent (LIKE $t INCLUDING ALL) PARTITION BY RANGE (id)",
                "CREATE TABLE $t_a PARTITION OF $t FOR VALUES FROM (0) TO (10); INSERT INTO $t VALUES (1, 5)",
                "CREATE PUBLICATION $t FOR ALL TABLES WITH (publish_via_partition_root)");
        createSource(getOptions());
        waitForStreaming();

        executeUpstream("""
                ALTER TABLE parent ATTACH PARTITION $t DEFAULT;
                CREATE TABLE $t_b PARTITION OF $t FOR VALUES FROM (10) TO (20);
                INSERT INTO $t VALUES (11, 6);
                ALTER TABLE parent DETACH PARTITION $t""");

        waitForEquality();
    }

    @Test
    void copiesARowThatTheFilterOfAFormerRootHasSuppressed() throws Exception {
        createTables(
                KEYED_TABLE,
                FILTERED_ROOT,
                "CREATE PUBLICATION $t FOR TABLE $t, parent WHERE (id < 0) WITH (publish_via_partition_root)");
        createSource(getOptions());
        waitForStreaming();

        executeUpstream(
                "ALTER TABLE parent ATTACH PARTITION $t DEFAULT; INSERT INTO $t VALUES (1, 5); ALTER TABLE parent DETACH PARTITION $t");

        waitForEquality();
    }

    /** As one transaction, the backlog would exceed 64 MiB, and so be written in parts while the table is unavailable. */
    @ParameterizedTest
    @ValueSource(strings = {"ANALYZE $t", "CREATE INDEX ON $t (amount)"})
    void appliesABacklogSinglyIfTheTableIsUnaltered(String statement) throws Exception {
        assertBacklogAppliesSingly(statement);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE $t", "GRANT SELECT ON $t TO PUBLIC", "ALTER TABLE $t ADD extra int"})
    @KnownBug(id = "R74", failure = "the last part after the backlog")
    void appliesABacklogSinglyIfTheTableHasHadNoChild(String statement) throws Exception {
        assertBacklogAppliesSingly(statement);
    }

    private void assertBacklogAppliesSingly(String statement) throws Exception {
        createTables(TABLE, "INSERT INTO $t VALUES (0, 1, '')");
        createSource();
        waitForStreaming();
        String partQuery = """
                SELECT value FROM lockstep.source_positions p JOIN lockstep.connectors c ON id = source_id
                WHERE c.name = '$t' AND p.name = 'part'""";
        List<String> lastPart = queryLocally(partQuery);
        List<String> scripts = new ArrayList<>(List.of(statement, "INSERT INTO $t VALUES (1, 1, '')"));
        scripts.addAll(Collections.nCopies(10, LARGE_UPDATE));
        scripts.add("UPDATE $t SET amount = 2 WHERE id = 1");

        executeWhileDisconnected(scripts.toArray(String[]::new));

        waitForRows("SELECT amount FROM $t WHERE id = 1", List.of("2"));
        assertThat(queryLocally(partQuery))
                .as("the last part after the backlog")
                .isEqualTo(lastPart);
    }

    @Test
    void publishesNoTotalWithoutTheRowsOfADroppedChild() throws Exception {
        assertTotalsAfterDroppedChild("SELECT 1", 1);
    }

    @Test
    void publishesNoTotalWithoutTheRowsOfAChildWhoseTraceAnalyzeHasCleared() throws Exception {
        // In one round, the wrong state may share its timestamp with the next transaction.
        assertTotalsAfterDroppedChild("ANALYZE $t", 10);
    }

    @Test
    void publishesNoTotalWithoutTheRowsOfAChildThatCameAndWentWhileTheStreamWasPaused() throws Exception {
        createTables(TABLE, "INSERT INTO $t VALUES (1, 1000, '')", "CREATE PUBLICATION $t FOR TABLE $t");
        try (PausingProxy proxy = new PausingProxy(server.getPort(), Duration.ofSeconds(2))) {
            createSource(getOptions(proxy.getPort(), "postgres"));
            waitForStreaming();
            List<String> totals = subscribeToTotal();
            waitUntil(() -> assertThat(totals).containsExactly("1000"));
            executeUpstream("UPDATE $t SET body = '%s' || repeat('x', 100000)".formatted(PausingProxy.TRIGGER));
            waitUntil(() -> assertThat(proxy.getPauseCount()).isPositive());

            executeUpstream(
                    MOVE_TO_CHILD + "; UPDATE $t SET body = ''",
                    LARGE_UPDATE,
                    "DROP TABLE child; UPDATE $t SET amount = 1001",
                    "ANALYZE $t");

            waitUntil(() -> assertThat(totals).endsWith("1001"));
            assertThat(totals).containsExactly("1000", "1001");
        }
    }

    private void assertTotalsAfterDroppedChild(String lastScript, int roundCount) throws Exception {
        createTables(TABLE, "ALTER TABLE $t SET (autovacuum_enabled = false)", "INSERT INTO $t VALUES (1, 1000, '')");
        createSource();
        waitForStreaming();
        List<String> totals = subscribeToTotal();
        waitUntil(() -> assertThat(totals).containsExactly("1000"));

        List<String> expectedTotals = new ArrayList<>(List.of("1000"));
        for (int round = 1; round <= roundCount; round++) {
            String total = Integer.toString(1000 + round);
            expectedTotals.add(total);
            executeWhileDisconnected(
                    MOVE_TO_CHILD,
                    LARGE_UPDATE,
                    "DROP TABLE child; UPDATE $t SET amount = " + total,
                    lastScript,
                    "VACUUM pg_inherits");

            waitUntil(() -> assertThat(totals).endsWith(total));
            assertThat(totals).as("published totals").isEqualTo(expectedTotals);
        }
    }
}
