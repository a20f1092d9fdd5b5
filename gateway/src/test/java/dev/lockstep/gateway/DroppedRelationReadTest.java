package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableListMultimap;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.gateway.ingest.DroppedTables;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.query.ViewRebuilds;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** AS OF a timestamp before a relation was dropped or rebuilt. */
@Timeout(120)
class DroppedRelationReadTest {
    private static final String RECREATE = "DROP TABLE @; CREATE TABLE @ (id bigint PRIMARY KEY, rate bigint)";

    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String name = TestCluster.createName("rates");

    @ParameterizedTest
    @ValueSource(strings = {"(id bigint PRIMARY KEY, rate bigint)", "(id bigint, rate bigint)"})
    void readsTheTableThatHadTheNameAtEachTimestamp(String columns) {
        long first = execute("CREATE TABLE @ " + columns + "; INSERT INTO @ VALUES (1, 10)");
        long second = execute(RECREATE + "; INSERT INTO @ VALUES (1, 20)");
        long third = execute(RECREATE + "; INSERT INTO @ VALUES (1, 30)");
        verifyRate(first, 10);
        verifyRate(second - 1, 10);
        verifyRate(second, 20);
        verifyRate(third, 30);
        assertThat(client.query("SELECT rate FROM " + name).getValue(0, 0)).isEqualTo(30L);

        execute("DROP TABLE @");

        verifyRate(first, 10);
        verifyRate(third, 30);
        assertThatThrownBy(() -> client.query("SELECT rate FROM " + name)).hasMessageContaining("does not exist");
        assertThatThrownBy(() -> readRate(client, first - 1)).hasMessageContaining("was created after");
    }

    @Test
    void refusesALookupInAPlainViewThatWasCreatedLater() {
        long timestamp = createTable();
        execute("CREATE VIEW @_copy AS SELECT id, rate FROM @");
        List<String> query = List.of("SELECT rate FROM %s_copy WHERE id = 1".formatted(name));

        assertThatThrownBy(() -> client.query(query, new QueryOptions(timestamp, null)))
                .hasMessageContaining("was created after");
    }

    @Test
    void preparesAQueryOfADroppedTable() {
        long timestamp = createTable();
        execute("DROP TABLE @");
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
        String query = "SELECT rate FROM %s AS OF %d".formatted(name, timestamp);

        assertThat(session.prepare(SqlParser.parse(query).getFirst(), List.of()).columns())
                .hasSize(1);
    }

    @Test
    void preparesAQueryWithTheColumnTypesOfItsTimestamp() {
        long timestamp = createTable();
        execute("DROP TABLE @; CREATE TABLE @ (rate uuid)");
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
        String query = "SELECT rate FROM %s AS OF %d".formatted(name, timestamp);

        assertThat(session.prepare(SqlParser.parse(query).getFirst(), List.of()).columns())
                .singleElement()
                .matches(column -> column.type().isInteger());
    }

    @Test
    void appliesTheNewestGrants() {
        long timestamp = createTable();
        execute("CREATE USER @ PASSWORD 'secret'; " + RECREATE + "; GRANT READ ON @ TO @");
        try (LockstepClient user =
                TestCluster.connect(name, "secret", cluster.servers.getFirst().getClientPort())) {
            assertThatThrownBy(() -> readRate(user, timestamp)).hasMessageContaining("permission denied");
            assertThatThrownBy(() -> lookUpRate(user, timestamp)).hasMessageContaining("permission denied");

            execute("GRANT READ ON ALL TABLES TO @");
            assertThat(readRate(user, timestamp)).isEqualTo(10L);

            execute("REVOKE READ ON ALL TABLES FROM @; DROP TABLE @");
            assertThatThrownBy(() -> readRate(user, timestamp)).hasMessageContaining("does not exist");
        }
    }

    @Test
    void refusesAViewWhoseEarlierColumnNamesAreNotKept() {
        createTable();
        execute("CREATE MATERIALIZED VIEW @_copy AS SELECT id, /* %s */ rate FROM @".formatted("x".repeat(1 << 20)));
        long timestamp = execute("INSERT INTO @ VALUES (2, 20)");
        execute("ALTER TABLE @_copy RENAME rate TO price; ALTER TABLE @_copy RENAME id TO rate");

        assertThatThrownBy(() -> client.query("SELECT max(rate) FROM %s_copy AS OF %d".formatted(name, timestamp)))
                .hasMessageContaining("got its name after");
    }

    @Test
    void readsADroppedView() {
        createTable();
        execute("CREATE MATERIALIZED VIEW @_total AS SELECT count(*) FROM @");
        long timestamp = execute("INSERT INTO @ VALUES (2, 20)");
        execute("DROP MATERIALIZED VIEW @_total");

        assertThat(client.query("SELECT * FROM %s_total AS OF %d".formatted(name, timestamp))
                        .getValue(0, 0))
                .isEqualTo(2L);
    }

    @Test
    void readsAViewThatWasRebuiltInALaterError() {
        createTable();
        execute("CREATE MATERIALIZED VIEW @_total AS SELECT id % 2 AS parity, sum(100 / rate) FROM @ GROUP BY 1");
        long timestamp = execute("INSERT INTO @ VALUES (2, 20)");
        execute("UPDATE @ SET rate = 0");
        execute(
                "CREATE MATERIALIZED VIEW @_details AS SELECT id % 2 AS parity, sum(100 / rate) AS share, sum(rate), count(*) FROM @ GROUP BY 1");
        execute("UPDATE @ SET rate = 5");

        assertThat(client.query("SELECT count(*) FROM %s_total AS OF %d".formatted(name, timestamp))
                        .getValue(0, 0))
                .isEqualTo(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"VIEW", "MATERIALIZED VIEW"})
    void readsTheRelationThatHadAViewsNameAtEachTimestamp(String kind) {
        long beforeCreation =
                execute("CREATE TABLE @_base (id bigint, rate bigint); INSERT INTO @_base VALUES (1, 10)");
        execute("CREATE %s @ AS SELECT id, rate FROM @_base".formatted(kind));
        long first = execute("INSERT INTO @_base VALUES (2, 20); DELETE FROM @_base WHERE id = 2");
        execute("DROP %1$s @; CREATE %1$s @ AS SELECT id, 2 * rate AS rate FROM @_base".formatted(kind));
        long second = execute("UPDATE @_base SET rate = 15");
        long third = execute(
                "DROP TABLE @_base CASCADE; CREATE TABLE @ (id bigint, rate bigint); INSERT INTO @ VALUES (1, 50)");
        execute("DROP TABLE @");

        verifyRate(first, 10);
        verifyRate(second, 30);
        verifyRate(third, 50);
        assertThatThrownBy(() -> readRate(client, beforeCreation)).hasMessageContaining("created");
    }

    @Test
    void evaluatesDroppedViewsWhoseRowsAreFreed() {
        createTable();
        execute(
                "CREATE MATERIALIZED VIEW @_total AS SELECT id % 2 AS parity, sum(100 / rate) AS share FROM @ GROUP BY 1");
        execute("CREATE MATERIALIZED VIEW @_top AS SELECT max(share) FROM @_total");
        long healthy = execute("INSERT INTO @ VALUES (2, 5)");
        long inError = execute("UPDATE @ SET rate = 0 WHERE id = 1");
        execute(
                "CREATE MATERIALIZED VIEW @_details AS SELECT id % 2 AS parity, sum(100 / rate) AS share, sum(rate), count(*) FROM @ GROUP BY 1");
        execute("DROP TABLE @ CASCADE");

        assertThat(client.query("SELECT max::bigint FROM %s_top AS OF %d".formatted(name, healthy))
                        .getValue(0, 0))
                .isEqualTo(20L);
        assertThat(client.query("SELECT share::bigint FROM %s_total ORDER BY parity AS OF %d".formatted(name, healthy))
                        .toList())
                .containsExactly(List.of(20L), List.of(10L));
        assertThatThrownBy(
                        () -> client.query("SELECT * FROM %s_total WHERE parity = 0 AS OF %d".formatted(name, inError)))
                .hasMessageContaining("is in error");
    }

    @Test
    void needsAGrantOnAllTablesForADroppedView() {
        createTable();
        execute("CREATE MATERIALIZED VIEW @_copy AS SELECT * FROM @");
        long timestamp = execute("CREATE USER @ PASSWORD 'secret'; GRANT READ ON @ TO @; INSERT INTO @ VALUES (2, 20)");
        execute("DROP MATERIALIZED VIEW @_copy; CREATE VIEW @_copy AS SELECT 1 AS rate; GRANT READ ON @_copy TO @");
        try (LockstepClient user =
                TestCluster.connect(name, "secret", cluster.servers.getFirst().getClientPort())) {
            assertThatThrownBy(() -> user.query("SELECT rate FROM %s_copy AS OF %d".formatted(name, timestamp)))
                    .hasMessageContaining("permission denied");
        }
    }

    @Test
    @KnownBug(id = "R6", failure = "does not exist")
    void readsADroppedTableWithTheGrantThatItHad() {
        createTable();
        long timestamp = execute("CREATE USER @ PASSWORD 'secret'; GRANT READ ON @ TO @; INSERT INTO @ VALUES (2, 10)");
        execute("DROP TABLE @");
        try (LockstepClient user =
                TestCluster.connect(name, "secret", cluster.servers.getFirst().getClientPort())) {
            assertThat(readRate(user, timestamp)).isEqualTo(10L);
        }
    }

    @Test
    @KnownBug(id = "R6", failure = "column \"rate\" does not exist")
    void preparesAQueryOfAnEarlierColumnWhoseTimestampIsAParameter() {
        createTable();
        execute("DROP TABLE @; CREATE TABLE @ (price bigint)");
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);

        session.prepare(
                SqlParser.parse("SELECT rate FROM %s AS OF $1".formatted(name)).getFirst(), List.of());
    }

    @Test
    void preparesAQueryOfADroppedTableWhoseTimestampIsAParameter() {
        createTable();
        execute("DROP TABLE @");
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
        String query = "SELECT rate FROM %s AS OF $1".formatted(name);

        assertThat(session.prepare(SqlParser.parse(query).getFirst(), List.of()).columns())
                .hasSize(1);
    }

    @Test
    @KnownBug(id = "R6", failure = "_large\" does not exist")
    void readsADroppedViewWithALargeDefinition() {
        createTable();
        execute("CREATE VIEW @_large AS SELECT rate, '" + "x".repeat(600_000) + "' AS padding FROM @");
        long timestamp = execute("INSERT INTO @ VALUES (2, 10)");
        execute("DROP VIEW @_large");

        assertThat(client.query("SELECT rate FROM %s_large AS OF %d".formatted(name, timestamp))
                        .getRowCount())
                .isEqualTo(2);
    }

    @Test
    @KnownBug(id = "R46", failure = "query (heap|native) memory")
    void readsARebuiltViewWhoseQueryExceedsTheAdHocLimits() {
        createTable();
        execute("INSERT INTO @ SELECT id, 1 FROM generate_series(2, 100000) id");
        execute("CREATE MATERIALIZED VIEW @_total AS SELECT count(DISTINCT id) FROM @");
        long timestamp = execute("INSERT INTO @ VALUES (0, 20)");
        Gateway gateway = cluster.gateways.getFirst();
        SqlSession session =
                new SqlSession(gateway, Gateway.SUPERUSER_NAME, QueryResources.create(64 << 20, 1 << 20, 4));
        rebuildView(name + "_total");

        session.executeScript("SELECT * FROM %s_total AS OF %d".formatted(name, timestamp), result -> {
            try (RowCursor cursor = ((StatementResult.Rows) result).cursor()) {
                assertThat(cursor.fetchBatch().getWord(0, 0)).isEqualTo(100_001);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, payee FROM @ ORDER BY rate LIMIT 1",
                "SELECT DISTINCT ON (rate) id, payee FROM @",
                "SELECT id, payee FROM (SELECT *, row_number() OVER (ORDER BY rate) AS number FROM @) ranked WHERE number = 1",
                "SELECT id, payee FROM (SELECT *, sum(rate) OVER (ORDER BY rate ROWS 1 PRECEDING) FROM @) sums WHERE sum = 1"
            })
    void refusesARebuiltViewThatBreaksTies(String query) {
        long timestamp = rebuildPayeeView(query);

        assertThatThrownBy(() -> readPayee(timestamp)).hasMessageContaining("may break ties differently");
    }

    @Test
    @KnownBug(id = "R46", failure = "may break ties differently")
    void readsARebuiltViewThatBreaksTies() {
        assertThat(readPayee(rebuildPayeeView("SELECT id, payee FROM @ ORDER BY rate LIMIT 1")))
                .isEqualTo("zoe");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, payee FROM @ ORDER BY rate, id LIMIT 1",
                "SELECT id, payee FROM @ WHERE payee NOT IN (SELECT payee FROM @ WHERE payee < 'z')",
                "SELECT id, payee FROM @ WHERE payee >= ALL (SELECT payee FROM @)",
                "SELECT id, payee FROM @, (SELECT * FROM (VALUES ('zoe'), ('bo')) v (name) LIMIT 2) v WHERE payee = name",
                "SELECT payee, sum(rate) FROM @ GROUP BY 1 ORDER BY 2, 1 DESC LIMIT 1",
                "SELECT id, payee FROM (SELECT *, rank() OVER (ORDER BY payee DESC) FROM @) ranked WHERE rank = 1"
            })
    void readsARebuiltViewWhoseTiesDoNotMatter(String query) {
        assertThat(readPayee(rebuildPayeeView(query))).isEqualTo("zoe");
    }

    @Test
    void readsARebuiltViewThatRejectedItsInputsError() {
        createTable();
        execute("CREATE MATERIALIZED VIEW @_ratios AS SELECT id, 100 / rate AS ratio FROM @");
        execute("CREATE MATERIALIZED VIEW @_valid AS SELECT count(*) FROM @_ratios WHERE id <> 2");
        long timestamp = execute("INSERT INTO @ VALUES (2, 0)");
        rebuildView(name + "_valid");

        assertThat(client.query("SELECT * FROM %s_valid AS OF %d".formatted(name, timestamp))
                        .getValue(0, 0))
                .isEqualTo(1L);
        assertThatThrownBy(() -> client.query(
                        "SELECT id FROM %1$s_valid, %1$s_ratios WHERE id = 1 AS OF %2$d".formatted(name, timestamp)))
                .hasMessageContaining("is in error");
    }

    @Test
    void refusesAParameterThatHasARecreatedColumnsType() {
        long timestamp = execute("CREATE TABLE @ (paid_at timestamp); INSERT INTO @ VALUES ('2027-01-01 05:00')");
        execute("DROP TABLE @; CREATE TABLE @ (paid_at date)");

        assertThatThrownBy(() -> executeWithDateParameter(List.of(), timestamp))
                .hasMessageContaining("parameter $1 was prepared as date");
        executeWithDateParameter(List.of(DataType.DATE), timestamp);
    }

    @Test
    @KnownBug(id = "R6", failure = "was prepared as date")
    void infersAParameterFromAnEarlierColumnWhoseTimestampIsAParameter() {
        long timestamp = execute("CREATE TABLE @ (paid_at timestamp); INSERT INTO @ VALUES ('2027-01-01 05:00')");
        execute("DROP TABLE @; CREATE TABLE @ (paid_at date)");

        executeWithDateParameter(List.of(), timestamp);
    }

    @Test
    void acceptsAParameterWhoseColumnWasRecreatedWithItsType() {
        long timestamp = execute("CREATE TABLE @ (paid_at date); INSERT INTO @ VALUES ('2027-01-01')");
        execute("DROP TABLE @; CREATE TABLE @ (paid_at date)");

        executeWithDateParameter(List.of(), timestamp);
    }

    /** The DDL is committed on the other gateway, so that the session's gateway must decode it. */
    @ParameterizedTest
    @ValueSource(
            strings = {"DROP TABLE @ CASCADE", "CREATE OR REPLACE VIEW @_copy AS SELECT id, rate FROM @ WHERE id < 0"})
    void keepsABlocksAccessToADroppedViewUntilARevocation(String change) {
        createTable();
        execute(
                "CREATE VIEW @_copy AS SELECT * FROM @; CREATE USER @_kept; CREATE USER @_revoked; GRANT READ ON @_copy TO @_kept, @_revoked");
        Gateway gateway = cluster.gateways.getLast();
        gateway.fetchCatalog().join();
        SqlSession kept = new SqlSession(gateway, name + "_kept");
        SqlSession revoked = new SqlSession(gateway, name + "_revoked");
        String query = "SELECT * FROM %s_copy".formatted(name);
        kept.executeScript("BEGIN; " + query, _ -> {});
        revoked.executeScript("BEGIN; " + query, _ -> {});

        execute("REVOKE READ ON @_copy FROM @_revoked");
        execute(change);
        gateway.fetchCatalog().join();

        kept.executeScript(
                query,
                rows -> assertThat(rows.cursor().fetchBatch().getRowCount()).isEqualTo(1));
        assertThatThrownBy(() -> revoked.executeScript(query, _ -> {})).hasMessageContaining("permission denied");
    }

    @Test
    void readsAPlainViewThatWasCreatedDuringABackfill() {
        createTable();
        long beforeCreation = execute("INSERT INTO @ SELECT id, id % 2 FROM generate_series(2, 20000) id");
        CompletableFuture<Void> backfill = startCreation(
                "_pairs",
                "CREATE MATERIALIZED VIEW @_pairs AS SELECT count(*) FROM @ a JOIN @ b USING (rate) WHERE md5((a.id + b.id)::text) < '8'");
        CompletableFuture<Void> creation =
                startCreation("_first", "CREATE VIEW @_first AS SELECT rate FROM @ WHERE id = 1");
        long timestamp =
                cluster.gateways.getFirst().fetchStrictSnapshot().join().timestamp();
        String query = "SELECT rate FROM " + name + "_first AS OF ";
        try {
            assertThat(client.query(query + timestamp).getValue(0, 0)).isEqualTo(10L);
            assertThatThrownBy(() -> client.query(query + beforeCreation)).hasMessageContaining("was created after");
        } finally {
            execute("DROP MATERIALIZED VIEW IF EXISTS @_pairs");
            CompletableFuture.allOf(backfill, creation).exceptionally(_ -> null).join();
        }
    }

    /** Returns once {@code sql}, which creates the relation with {@code nameSuffix}, is committed. */
    private CompletableFuture<Void> startCreation(String nameSuffix, String sql) {
        Gateway gateway = cluster.gateways.getFirst();
        CompletableFuture<Void> creation = CompletableFuture.runAsync(
                () -> new SqlSession(gateway, Gateway.SUPERUSER_NAME).executeScript(sql.replace("@", name), _ -> {}),
                Thread::startVirtualThread);
        TestCluster.waitUntil(
                () -> creation.isDone() || gateway.getCachedCatalog().findRelation(name + nameSuffix) != null);
        return creation;
    }

    private void executeWithDateParameter(List<DataType> declaredTypes, long timestamp) {
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
        String query = "SELECT count(*) FROM %s WHERE paid_at >= $1 AS OF $2".formatted(name);
        StatementResult result = session.execute(
                session.prepare(SqlParser.parse(query).getFirst(), declaredTypes),
                List.of(new Literal(null, DataType.DATE), new Literal(timestamp, DataType.BIGINT)));
        ((StatementResult.Rows) result).cursor().close();
    }

    /** Returns a timestamp before the rebuild, at which the view's only payee was zoe. */
    private long rebuildPayeeView(String query) {
        execute("CREATE TABLE @ (id bigint PRIMARY KEY, rate bigint, payee text); CREATE MATERIALIZED VIEW @_first AS "
                + query);
        long timestamp = execute("INSERT INTO @ VALUES (1, 1, 'zoe'), (2, 1, 'adam')");
        assertThat(readPayee(timestamp)).isEqualTo("zoe");
        rebuildView(name + "_first");
        return timestamp;
    }

    private Object readPayee(long timestamp) {
        return client.query("SELECT payee FROM %s_first AS OF %d".formatted(name, timestamp))
                .getValue(0, 0);
    }

    private void rebuildView(String viewName) {
        Gateway gateway = cluster.gateways.getFirst();
        Catalog catalog = gateway.fetchCatalog().join();
        gateway.changeCatalog(ViewRebuilds.upgradeViews(
                        catalog, Set.of(catalog.getRelation(viewName).id())))
                .join();
    }

    private long createTable() {
        return execute("CREATE TABLE @ (id bigint PRIMARY KEY, rate bigint); INSERT INTO @ VALUES (1, 10)");
    }

    private void verifyRate(long timestamp, long expected) {
        assertThat(readRate(client, timestamp)).isEqualTo(expected);
        assertThat(lookUpRate(client, timestamp)).isEqualTo(expected);
    }

    private Object lookUpRate(LockstepClient reader, long timestamp) {
        String query = "SELECT rate FROM %s WHERE id = 1".formatted(name);
        return reader.query(List.of(query), new QueryOptions(timestamp, null))
                .results()
                .getFirst()
                .getValue(0, 0);
    }

    private Object readRate(LockstepClient reader, long timestamp) {
        return reader.query("SELECT rate FROM %s AS OF %d".formatted(name, timestamp))
                .getValue(0, 0);
    }

    private long execute(String sql) {
        return client.execute(sql.replace("@", name)).timestamp();
    }

    @Test
    @KnownBug(id = "R6", failure = "the dropped view of an earlier release")
    void restoresADroppedViewThatAnEarlierReleaseHadBound() {
        execute("CREATE VIEW @ AS SELECT 1 AS rate");
        CatalogView view = (CatalogView) TestCluster.getShared()
                .gateways
                .getFirst()
                .fetchStrictSnapshot()
                .join()
                .catalog()
                .getRelation(name);

        assertThat(isRestored(view, CatalogView.BINDING_REVISION)).isTrue();
        assertThat(isRestored(view, CatalogView.BINDING_REVISION - 1))
                .as("the dropped view of an earlier release")
                .isTrue();
    }

    private static boolean isRestored(CatalogView view, int bindingRevision) {
        CatalogView stored = new CatalogView(
                view.id(),
                view.name(),
                view.columns(),
                view.materialized(),
                view.plan(),
                view.ordering(),
                view.queryText(),
                view.dependencyIds(),
                view.historyRetention(),
                bindingRevision,
                view.zone());
        DroppedTables dropped = new DroppedTables(
                2,
                2,
                List.of(),
                ImmutableListMultimap.of(),
                ImmutableListMultimap.of(),
                List.of(new DroppedTables.ViewEntry(() -> new Catalog.RelationEntry(stored, 1), 2)));
        return dropped.restoreRelations(Catalog.EMPTY, 1).findRelation(view.id()) != null;
    }
}
