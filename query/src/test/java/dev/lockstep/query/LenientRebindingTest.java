package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored views with input that earlier releases accepted and PostgreSQL rejects. */
final class LenientRebindingTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'13/02/2024'::date IS NOT NULL",
                "booked::date = '2024-02-13'",
                "id = trunc('1.5')",
                "id < ALL (ARRAY['2'])"
            })
    void keepsAViewThatANewStatementCannotCreate(String condition) {
        SqlSession session = backend.openSession();
        String query = "SELECT id FROM postings WHERE " + condition;
        runScript(
                session,
                "CREATE TABLE postings (id integer, booked text); INSERT INTO postings VALUES (1, '13.02.2024')");
        LenientBinding.callLeniently(() -> runScript(session, "CREATE MATERIALIZED VIEW stored AS " + query));
        Catalog catalog = backend.getCachedCatalog();
        CatalogView stored = (CatalogView) catalog.getRelation("stored");

        assertThat(ViewRebinder.rebindView(catalog, stored).plan()).isEqualTo(stored.plan());
        assertThat(runScript(session, "TABLE stored")).containsExactly("1");
        assertThat(findOutcome(session, query)).isIn("22008", "42883");
    }
}
