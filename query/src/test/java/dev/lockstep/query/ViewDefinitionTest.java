package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The definitions in {@code pg_matviews} and {@code pg_views}. */
final class ViewDefinitionTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTable() {
        runScript(
                session,
                "CREATE TABLE quotes (buy integer, sell integer); INSERT INTO quotes VALUES (12, 11), (22, 21)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(sell, buy) AS SELECT buy, sell FROM quotes -- comment",
                "(sell, buy) AS TABLE quotes",
                "(sell) AS SELECT buy, 0 AS \"a \"\"b\" FROM quotes",
                "(sell, buy) AS WITH q AS (TABLE quotes) SELECT q.* FROM q ORDER BY sell LIMIT 2",
                "(sell) AS (SELECT buy FROM quotes) UNION SELECT 12",
                "(sell) AS VALUES (12), (22)"
            })
    void keepsTheColumnList(String definition) {
        runScript(session, "CREATE MATERIALIZED VIEW maintained " + definition);
        runScript(session, "CREATE VIEW plain " + definition);
        List<String> exported = runScript(
                session,
                "SELECT definition FROM pg_matviews; SELECT definition FROM pg_views WHERE viewname = 'plain'");
        runScript(session, Scripts.formatViews(0, exported));
        assertThat(runScript(session, "SELECT sell FROM v0; SELECT sell FROM v1"))
                .containsExactlyInAnyOrder("12", "22", "12", "22");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT buy, sell + 1 AS sell FROM quotes", "SELECT * FROM quotes"})
    void keepsTheTextIfNoColumnIsRenamed(String query) {
        runScript(session, "CREATE MATERIALIZED VIEW maintained (buy) AS " + query);
        assertThat(runScript(session, "SELECT definition FROM pg_matviews")).containsExactly(query);
    }
}
