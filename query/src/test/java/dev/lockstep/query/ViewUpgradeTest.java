package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stands in for an earlier binder by storing the plan of one query with the text of another. */
final class ViewUpgradeTest {
    private final EmbeddedBackend backend = new EmbeddedBackend(2);
    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTable() {
        runScript(session, """
                CREATE TABLE t (id integer PRIMARY KEY, amount numeric(12,2), at timestamptz);
                INSERT INTO t VALUES (1, 100.50, '2026-03-01 23:30+00'), (2, NULL, '2026-03-02 12:00+00')""");
    }

    @AfterEach
    void closeBackend() {
        backend.close();
    }

    /** The stored plan has {@code max} and the text has {@code min}, so the result 2 shows a kept plan. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            Europe/Rome; id > 0;                                                                       1
            Europe/Rome; at::date = '2026-03-02';                                                      1
            CET;         at::date = '2026-03-02';                                                      1
            UTC;         at::date <= '2026-03-02' AND at AT TIME ZONE 'Europe/Rome' >= '2026-03-02';   1
            Europe/Rome; at::date = '2026-03-02' AND at AT TIME ZONE 'Europe/Rome' >= '2026-03-02';    1
            UTC;         at >= '2026-03-01';                                                           1
            Europe/Rome; at >= '2026-03-02';                                                           1
            Asia/Kolkata; at >= '2026-03-02 05:00';                                                    1
            Europe/Rome; at >= '2026-03-02' AND at < '2026-07-01';                                     1
            """)
    void bindsAViewAgainOnlyInItsOwnZone(String zoneName, String condition, String expectedRow) {
        runScript(
                session,
                "SET TIME ZONE '%s'; CREATE MATERIALIZED VIEW v (id) AS SELECT max(id) FROM t WHERE %s"
                        .formatted(zoneName, condition));
        storeOldView("v", "SELECT min(id) FROM t WHERE " + condition);
        upgradeViews();

        assertThat(runScript(session, "TABLE v")).containsExactly(expectedRow);
    }

    /** The text's {@code id + 1} stands for a correction that adds a constant. Only Rome has both rows on 2 March. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            Europe/Rome;      at::date = '2026-03-02';                  min(id);     1
            Europe/Rome;      at::date = '2026-03-02';                  min(id + 1); 2
            America/New_York; at::date = '2026-03-02';                  min(id + 1); 3
            UTC;              at::date = '2026-03-02';                  min(id + 1); 3
            Europe/Rome;      date_trunc('day', at) > '2026-03-01 12:00+00'; min(id + 1); 2
            Europe/Rome;      at > '2026-03-02';                        min(id + 1); 2
            Europe/Rome;      at::timestamp > '2026-03-02';             min(id + 1); 2
            Europe/Rome;      at::timestamp IS NOT NULL;                min(id + 1); 0A000
            """)
    void tellsTheSessionZoneFromTheZonesThatTheTextNames(
            String zoneName, String condition, String correctedOutput, String expectedOutcome) {
        String query = "SELECT %s FROM t WHERE " + condition
                + " AND at AT TIME ZONE 'Europe/Rome' IS NOT NULL AND at AT TIME ZONE 'America/New_York' IS NOT NULL";
        runScript(
                session,
                "SET TIME ZONE '%s'; CREATE MATERIALIZED VIEW v (id) AS %s"
                        .formatted(zoneName, query.formatted("max(id)")));
        storeOldView("v", query.formatted(correctedOutput));
        upgradeViews();

        String outcome = Scripts.findOutcome(session, "TABLE v");
        assertThat(outcome.equals("ok") ? runScript(session, "TABLE v").getFirst() : outcome)
                .isEqualTo(expectedOutcome);
    }

    /** In each condition, the constants of the view's zone are among those of UTC, which selects another row. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            Europe/Rome; at >= '2026-03-02' AND at <> '2026-03-02 00:00+01';                                1
            Europe/Rome; at >= '2026-03-02' AND at <> '2026-03-02 00:00+01' AND at <> '2026-03-02 00:00+00'; 1
            UTC;         at >= '2026-03-02' AND at <> '2026-03-02 00:00+01' AND at <> '2026-03-02 00:00+00'; 2
            Europe/Rome; at >= '2026-03-02' AND at <> '2026-03-02 00:00+01' AND at AT TIME ZONE 'Asia/Tokyo' IS NOT NULL; 1
            """)
    void infersTheZoneOfAnInstantThatIsAlsoWrittenWithAnOffset(String zoneName, String condition, String expectedRow) {
        bindsAViewAgainOnlyInItsOwnZone(zoneName, condition, expectedRow);
    }

    /** The instant is on a Monday in Rome and on a Sunday in UTC. The text's {@code min} stands for a correction. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            Europe/Rome;  extract(isodow FROM timestamptz '2026-01-04 23:00+00') < 6;  max; 2
            UTC;          extract(isodow FROM timestamptz '2026-01-04 23:00+00') < 6;  max; 100.50
            Europe/Rome;  timestamptz '2026-01-04 23:00+00' >= '2026-01-05';           max; 2
            Asia/Kolkata; extract(minute FROM timestamptz '2026-01-04 23:00+00') = 30; max; 2
            Europe/Rome;  extract(isodow FROM timestamptz '2026-01-04 23:00+00') < 6;  min; 0A000
            Europe/Rome;  extract(year FROM timestamptz '2026-01-04 23:00+00') = 2026; min; 1
            Europe/Rome;  current_setting('timezone') = 'Europe/Rome';                 min; 0A000
            Europe/Rome;  timestamptz '2026-01-04 23:00+00' >= '2026-01-05';           min; 0A000
            Europe/Rome;  id IN (SELECT id FROM t ORDER BY id LIMIT extract(day FROM timestamptz '2026-01-01 23:00+00')); min; 0A000
            Europe/Rome;  (timestamptz '2026-01-04 22:30+00' < '2026-01-05') = (at < '2026-07-01'); max; 2
            Europe/Rome;  (timestamptz '2026-01-04 22:30+00' < '2026-01-05') = (at < '2026-07-01'); min; 0A000
            Europe/Rome;  timestamptz '2026-01-04 22:30+00' < '2026-01-05' AND timestamptz '2026-07-04 22:30+00' >= '2026-07-05'; max; 2
            """)
    void infersAZoneThatDecidedOnlyAFoldedCondition(
            String zoneName, String condition, String correctedFunction, String expectedOutcome) {
        String query = "SELECT %s(CASE WHEN " + condition + " THEN id ELSE amount END) FROM t";
        runScript(
                session,
                "SET TIME ZONE '%s'; CREATE MATERIALIZED VIEW v (id) AS %s"
                        .formatted(zoneName, query.formatted("max")));
        storeOldView("v", query.formatted(correctedFunction));
        upgradeViews();

        String outcome = Scripts.findOutcome(session, "TABLE v");
        assertThat(outcome.equals("ok") ? runScript(session, "TABLE v").getFirst() : outcome)
                .isEqualTo(expectedOutcome);
    }

    @Test
    @KnownBug(id = "W69", failure = "the outcome of a read after the upgrade.*0A000")
    void rebuildsACorrectedViewWhoseZoneDecidedAFoldedCondition() {
        upgradeViewWithFoldedCondition();

        assertThat(Scripts.findOutcome(session, "TABLE v"))
                .as("the outcome of a read after the upgrade")
                .isEqualTo("ok");
    }

    @Test
    void explainsTheRefusalOfAViewWhoseZoneDecidedAFoldedCondition() {
        upgradeViewWithFoldedCondition();

        assertThat(Scripts.findOutcome(session, "TABLE v")).isEqualTo("0A000");
        assertThatThrownBy(() -> runScript(session, "TABLE v")).hasMessageContaining("SET TIME ZONE");
    }

    private void upgradeViewWithFoldedCondition() {
        String query =
                "SELECT %s(CASE WHEN timestamptz '2026-01-04 23:00+00' >= '2026-01-05' THEN id ELSE amount END) FROM t";
        runScript(session, "SET TIME ZONE 'Europe/Rome'; CREATE MATERIALIZED VIEW v (id) AS " + query.formatted("max"));
        storeOldView("v", query.formatted("min"));
        upgradeViews();
    }

    @Test
    void guessesNoZoneForAViewThatAnEarlierUpgradeRefused() {
        runScript(session, "CREATE MATERIALIZED VIEW v AS SELECT id FROM t");
        storeOldView("v", "SELECT missing FROM t");
        upgradeViews();
        storeOldView("v", "SELECT id FROM t WHERE extract(hour FROM to_timestamp(id)) = 1", 3);
        upgradeViews();
        assertThatThrownBy(() -> runScript(session, "TABLE v"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.VIEW_ZONE_UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM t WHERE id::varchar(3) = ANY (ARRAY['1 ', '2'])",
                "SELECT id FROM t ORDER BY amount LIMIT 1"
            })
    void keepsAnUnaffectedViewOfRevision3(String query) {
        runScript(session, "CREATE MATERIALIZED VIEW v AS " + query);
        int viewId = backend.getCachedCatalog().getRelation("v").id();
        storeOldView("v", query, 3);
        long creationVersion = backend.getCachedCatalog().getCreationVersion(viewId);
        upgradeViews();
        assertThat(backend.getCachedCatalog().getCreationVersion(viewId)).isEqualTo(creationVersion);
    }

    /** The text's 8 stands for a correction that replaces a constant. Only Rome has both rows on 2 March. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            UTC;         at::date >= '2026-03-02'; 10
            Europe/Rome; at::date >= '2026-03-02'; 9
            UTC;         at >= '2026-03-02';       10
            Europe/Rome; at >= '2026-03-02';       9
            """)
    void infersTheZoneIfACorrectionReplacesAConstant(String zoneName, String condition, String expectedRow) {
        String query = "SELECT min(id + %d) FROM t WHERE " + condition;
        runScript(
                session,
                "SET TIME ZONE '%s'; CREATE MATERIALIZED VIEW v (id) AS %s".formatted(zoneName, query.formatted(7)));
        storeOldView("v", query.formatted(8));
        upgradeViews();

        assertThat(runScript(session, "TABLE v")).containsExactly(expectedRow);
    }

    @Test
    void keepsAViewWithoutColumns() {
        runScript(session, "CREATE MATERIALIZED VIEW v AS SELECT FROM t");
        storeOldView("v", "SELECT FROM t");
        upgradeViews();

        assertThat(runScript(session, "SELECT count(*) FROM v")).containsExactly("2");
    }

    @Test
    void bindsTheReadersOfAnInputWhoseEncodingChanges() {
        runScript(session, """
                CREATE MATERIALIZED VIEW amounts AS SELECT coalesce(amount, 0.00) AS amount FROM t;
                CREATE VIEW plain AS SELECT sum(amount) FROM amounts;
                CREATE MATERIALIZED VIEW stored AS SELECT sum(amount) FROM amounts""");
        storeOldView("amounts", "SELECT coalesce(amount, 0) FROM t");
        storeOldView("plain", "SELECT sum(amount) FROM amounts");
        storeOldView("stored", "SELECT sum(amount) FROM amounts");
        upgradeViews();

        assertThat(runScript(session, "TABLE amounts")).containsExactlyInAnyOrder("100.50", "0");
        assertThat(runScript(session, "TABLE plain; TABLE stored")).containsExactly("100.50", "100.50");
    }

    @Test
    void bindsAgainTheViewsThatAreCreatedOnAnOldViewBeforeTheUpgrade() {
        runScript(session, "CREATE VIEW stored AS SELECT max(id) AS id FROM t");
        storeOldView("stored", "SELECT min(id) FROM t");
        runScript(session, """
                CREATE VIEW plain AS SELECT id + 10 AS id FROM stored;
                CREATE MATERIALIZED VIEW direct AS SELECT id FROM stored;
                CREATE MATERIALIZED VIEW nested AS SELECT id FROM plain""");
        upgradeViews();

        assertThat(runScript(session, "TABLE plain; TABLE direct; TABLE nested"))
                .containsExactly("11", "1", "11");
    }

    @Test
    void upgradesTheOtherViewsIfOneIsRefusedOrNamesANewTable() {
        runScript(session, """
                CREATE TABLE status (id integer);
                INSERT INTO status VALUES (7);
                CREATE MATERIALIZED VIEW renamed_input AS SELECT -id FROM status;
                CREATE MATERIALIZED VIEW unbindable AS SELECT id FROM t;
                CREATE MATERIALIZED VIEW invalid AS SELECT max(id) FROM t;
                CREATE VIEW too_deep AS SELECT max(id) FROM t;
                CREATE MATERIALIZED VIEW unplannable AS SELECT at FROM t;
                CREATE MATERIALIZED VIEW corrected AS SELECT max(id) FROM t""");
        TableDefinition status = backend.getCachedCatalog().getTable("status").definition();
        Catalog base = backend.getCachedCatalog();
        commit(base.buildNextVersion()
                .putRelation(CatalogTable.of(new TableDefinition(
                        status.id(), ConnectorTable.PREVIOUS_STATUS_NAME, status.columns(), List.of())))
                .putRelation(CatalogTable.of(
                        new TableDefinition(base.getNextId(), "lockstep.connectors", status.columns(), List.of()))));
        storeOldView("renamed_input", "SELECT id FROM lockstep.connectors");
        storeOldView("invalid", "SELECT no_longer_valid FROM t");
        storeOldView("too_deep", "SELECT %s1%s FROM t".formatted("(".repeat(300), ")".repeat(300)));
        storeOldView("unbindable", "SELECT id FROM t FOR UPDATE");
        storeOldView("unplannable", "SELECT now() FROM t");
        storeOldView("corrected", "SELECT min(id) FROM t");
        upgradeViews();

        assertThat(runScript(session, "TABLE renamed_input; TABLE corrected")).containsExactly("7", "1");
        for (String name : List.of("unbindable", "unplannable", "invalid", "too_deep")) {
            assertThatThrownBy(() -> runScript(session, "TABLE " + name))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.VIEW_QUERY_REFUSED);
        }
    }

    @Test
    void rebuildsAnOldFamilyThatAStatementReplansBeforeTheUpgrade() {
        String query = "SELECT amount FROM t WHERE id = ";
        runScript(session, Scripts.formatViews(1, List.of(query + 1, query + 2)));
        storeOldView("v1", query + 1);
        runScript(session, "DROP MATERIALIZED VIEW v2");

        Catalog catalog = backend.getCachedCatalog();
        assertThat(catalog.getCreationVersion(catalog.getRelation("v1").id())).isEqualTo(catalog.getVersion());
        assertThat(runScript(session, "TABLE v1")).containsExactly("100.50");
    }

    @ParameterizedTest
    @ValueSource(strings = {"IN", "NOT IN"})
    void keepsAViewThatTheNewGuardsWouldMakeTooDeep(String operator) {
        String branches = IntStream.range(0, 30)
                .mapToObj(index ->
                        "WHEN id %s (SELECT reference::integer FROM tags WHERE owner = t.id AND position = %2$d) THEN %2$d"
                                .formatted(operator, index))
                .collect(Collectors.joining(" "));
        runScript(session, """
                CREATE TABLE tags (position integer PRIMARY KEY, owner integer, reference text);
                INSERT INTO tags SELECT n, 1, CASE WHEN (n = 28) = %b THEN '1' ELSE '2' END FROM generate_series(0, 29) n""".formatted(operator.equals("IN")));
        runScript(session, "CREATE MATERIALIZED VIEW v AS SELECT position FROM t, tags");
        storeOldView("v", "SELECT CASE %s END FROM t WHERE id = 1".formatted(branches));

        upgradeViews();

        assertThat(runScript(session, "TABLE v")).containsExactly("28");
    }

    @Test
    void rebuildsTheViewsOfATableWithoutAKeyThatHasAnAddedColumn() {
        runScript(session, """
                CREATE TABLE widened (id integer); CREATE TABLE unchanged (id integer); CREATE VIEW plain AS TABLE widened;
                CREATE MATERIALIZED VIEW direct AS SELECT id FROM widened; CREATE MATERIALIZED VIEW indirect AS SELECT id FROM plain;
                CREATE MATERIALIZED VIEW keyed AS SELECT id FROM t; CREATE MATERIALIZED VIEW keyless AS SELECT id FROM unchanged""");
        runScript(session, "ALTER TABLE widened ADD note text; ALTER TABLE t ADD note text");
        storeOldView("direct", "SELECT id FROM widened", 4);
        storeOldView("keyed", "SELECT id FROM t", 4);
        storeOldView("keyless", "SELECT id FROM unchanged", 4);

        upgradeViews();

        Catalog catalog = backend.getCachedCatalog();
        assertThat(catalog.getViews())
                .filteredOn(view -> catalog.getCreationVersion(view.id()) == catalog.getVersion())
                .extracting(CatalogView::name)
                .containsExactlyInAnyOrder("direct", "indirect");
    }

    @Test
    void keepsTheBoundsOfAnOldViewUntilItIsReplaced() {
        String query = "SELECT max(amount) FROM t";
        LenientBinding.callLeniently(() -> runScript(session, "CREATE MATERIALIZED VIEW v AS " + query));
        storeOldView("v", query, 4);

        upgradeViews();

        assertThat(backend.getCachedCatalog().getRelation("v").getColumnTypes()).hasToString("[numeric(12,2)]");
        runScript(
                session,
                "CREATE VIEW plain (largest) AS TABLE v; CREATE TABLE copy AS SELECT largest, amount FROM plain, t");
        assertThat(backend.getCachedCatalog().getRelation("copy").getColumnTypes())
                .hasToString("[numeric, numeric(12,2)]");
        runScript(session, "CREATE OR REPLACE MATERIALIZED VIEW v AS " + query);
        assertThat(backend.getCachedCatalog().getRelation("v").getColumnTypes()).hasToString("[numeric]");
    }

    private void storeOldView(String name, String queryText) {
        storeOldView(name, queryText, 2);
    }

    private void storeOldView(String name, String queryText, int bindingRevision) {
        CatalogView view = (CatalogView) backend.getCachedCatalog().getRelation(name);
        commit(backend.getCachedCatalog()
                .buildNextVersion()
                .putRelation(new CatalogView(
                        view.id(),
                        name,
                        view.columns(),
                        view.materialized(),
                        view.plan(),
                        view.ordering(),
                        queryText,
                        view.dependencyIds(),
                        view.historyRetention(),
                        bindingRevision,
                        null)));
    }

    private void commit(Catalog.Builder next) {
        backend.changeCatalog(Optimizer.attachPlan(next.build())).join();
    }

    private void upgradeViews() {
        backend.changeCatalog(ViewRebuilds.upgradeViews(backend.getCachedCatalog(), Set.of()))
                .join();
        assertThat(ViewRebuilds.hasOldBindings(backend.getCachedCatalog())).isFalse();
    }
}
