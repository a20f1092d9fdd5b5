package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SnapshotTest extends MirrorFixture {
    @Test
    void withholdsTablesViewsAndSinksUntilTheFirstSnapshot() throws Exception {
        createTables(KEYED_TABLE, "INSERT INTO $t SELECT id, 1 FROM generate_series(1, 100000) id");
        executeLocally("INSERT INTO $t VALUES (0, 7)");
        List<String> totals = subscribeToTotal();
        executeLocally("CREATE SINK $t_sink FROM $t_total INTO postgres WITH (" + getOptions() + ")");
        waitUntil(() -> assertThat(queryUpstream("SELECT total FROM $t_total")).containsExactly("7"));
        waitUntil(() -> assertThat(totals).containsExactly("7"));

        createSource(getOptions());
        assertUnavailable("TABLE $t_total");
        assertUnavailable("SELECT * FROM $t WHERE id = 0");
        executeLocally("CREATE MATERIALIZED VIEW $t_later AS SELECT total + 1 AS total FROM $t_total");
        assertUnavailable("TABLE $t_later");
        waitForState("failed", "must exist and publish");
        assertThat(queryUpstream("SELECT total FROM $t_total")).containsExactly("7");

        executeUpstream("CREATE PUBLICATION $t FOR TABLE $t");
        executeLocally("ALTER SOURCE $t RETRY");
        waitUntil(() -> assertThat(queryUpstream("SELECT total FROM $t_total")).containsExactly("100000"));
        waitUntil(() -> assertThat(totals).containsExactly("7", "100000"));
    }

    @ParameterizedTest
    @ValueSource(strings = {KEYED_TABLE, "CREATE TABLE $t (id text, amount int)"})
    void replacesALargeTableAtOneTimestamp(String definition) throws Exception {
        createTables(definition, "INSERT INTO $t SELECT id, 1 FROM generate_series(1, 250000) id");
        createSource();
        List<String> totals = subscribeToTotal();
        waitUntil(() -> assertThat(totals).containsExactly("250000"));
        List<String> slots = listSlots();

        executeLocally("ALTER SOURCE $t RESNAPSHOT");
        waitUntil(() -> assertThat(listSlots()).hasSize(1).isNotEqualTo(slots));
        executeUpstream("INSERT INTO $t VALUES (0, 1)");

        waitUntil(() -> assertThat(totals).containsExactly("250000", "250001"));
    }

    @Test
    void revealsATransactionThatIsAppliedInPartsAtOneTimestamp() throws Exception {
        createTables(
                "CREATE TABLE $t (id int PRIMARY KEY, amount int, body text)",
                "INSERT INTO $t VALUES (0, 1, " + TOASTED_VALUE + ")");
        createSource();
        List<String> totals = subscribeToTotal();
        waitUntil(() -> assertThat(totals).containsExactly("1"));

        executeUpstream("""
                UPDATE $t SET body = body || 'x';
                INSERT INTO $t SELECT id, 1, repeat('x', 100000) FROM generate_series(1, 400) id;
                UPDATE $t SET id = -1, amount = 2 WHERE id = 0""");

        waitUntil(() -> assertThat(totals).containsExactly("1", "402"));
        String query = "SELECT * FROM $t WHERE id <= 0";
        assertThat(queryLocally(query)).isEqualTo(queryUpstream(query));
        waitForState("running", "null");
    }

    @Test
    void refusesOtherWritersUntilTheSourceIsDropped() throws Exception {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForEquality();

        for (String sql : List.of(
                "INSERT INTO $t VALUES (2, 2)",
                "UPDATE $t SET amount = 0",
                "TRUNCATE $t",
                "CREATE SOURCE $t_second FROM postgres INTO $t WITH (publication = $t, " + getOptions() + ")")) {
            assertRefused(sql, ErrorCode.WRONG_OBJECT_TYPE);
        }

        executeLocally("DROP SOURCE $t");
        executeLocally("INSERT INTO $t VALUES (2, 2)");
        assertThat(queryLocally("TABLE $t")).containsExactlyInAnyOrder("1|5", "2|2");
        waitUntil(() -> assertThat(listSlots()).isEmpty());
    }

    @Test
    void releasesTheTableOfASourceThatIsDroppedBeforeItStarts() {
        executeLocally(KEYED_TABLE);
        executeLocally("INSERT INTO $t VALUES (1, 5)");

        createSource(getOptions());
        executeLocally("DROP SOURCE $t");

        waitForRows("TABLE $t", List.of("1|5"));
    }

    @Test
    void neverCopiesAColumnThatThePublicationWithholds() throws Exception {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)", "CREATE PUBLICATION $t FOR TABLE $t (id)");

        createSource(getOptions());

        waitForState("failed", "has column \"amount\", which publication");
        assertThat(listSlots()).isEmpty();
        executeLocally("DROP SOURCE $t");
        waitForRows("TABLE $t", List.of());
    }
}
