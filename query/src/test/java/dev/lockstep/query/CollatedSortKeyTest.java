package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Collated sort keys that PostgreSQL rejects, and that earlier releases bound to the output column. */
final class CollatedSortKeyTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTable() {
        runScript(session, """
                CREATE TABLE payments (id integer PRIMARY KEY, currency text);
                INSERT INTO payments VALUES (1, 'USD'), (2, 'eur')""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT upper(currency) AS currency FROM payments GROUP BY 1 ORDER BY currency",
                "SELECT min(upper(currency)) AS currency FROM payments ORDER BY currency",
                "SELECT DISTINCT upper(currency) AS currency FROM payments ORDER BY currency",
                "SELECT DISTINCT ON (currency) upper(currency) AS currency FROM payments ORDER BY currency",
                "SELECT upper(a.currency) AS currency FROM payments a JOIN payments b USING (id) ORDER BY currency",
                "SELECT upper(currency) AS id FROM payments ORDER BY id"
            })
    void sortsByTheOutputIfTheInputColumnIsNoValidKey(String select) {
        String query = select + " COLLATE \"C\" LIMIT 1";
        runScript(session, "CREATE MATERIALIZED VIEW stored AS " + query);
        Catalog catalog = backend.getCachedCatalog();
        CatalogView stored = (CatalogView) catalog.getRelation("stored");

        assertThat(ViewRebinder.rebindView(catalog, stored).plan()).isEqualTo(stored.plan());
        assertThat(runScript(session, "TABLE stored; " + query)).containsExactly("EUR", "EUR");
    }

    @Test
    void reportsAnotherUngroupedColumn() {
        assertThat(
                        findOutcome(
                                session,
                                "SELECT upper(currency) AS currency, id FROM payments GROUP BY 1 ORDER BY currency COLLATE \"C\""))
                .isEqualTo("42803");
    }

    @Test
    @Timeout(60)
    void bindsNestedQueriesInPolynomialTime() {
        String query = "TABLE payments";
        for (int depth = 0; depth < 25; depth++) {
            query = "SELECT DISTINCT upper(currency) AS currency FROM (%s) q ORDER BY currency COLLATE \"C\""
                    .formatted(query);
        }
        assertThat(runScript(session, query)).containsExactly("EUR", "USD");
    }
}
