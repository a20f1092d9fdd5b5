package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A WITH query or plain view with tied rows, which a statement reads both directly and in a guarded subquery. */
final class SharedTieBreakTest {
    private static final String WINNER =
            "SELECT bidder, id FROM bids WHERE total / units > 10 ORDER BY total DESC LIMIT 1";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTables() {
        runScript(session, """
                CREATE TABLE bids (id integer PRIMARY KEY, bidder text, total integer, units integer);
                INSERT INTO bids VALUES (1, 'zoe', 100, 1), (2, 'adam', 100, 1), (3, 'max', 50, 1);
                CREATE TABLE lots (id integer PRIMARY KEY, is_open boolean);
                INSERT INTO lots VALUES (1, true);
                CREATE VIEW winner AS\s""" + WINNER);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "WITH winner AS (" + WINNER + ") ",
                "WITH winner AS (SELECT DISTINCT ON (total) bidder, id FROM bids WHERE total / units > 60) "
            })
    void choosesOneRowForBothReferences(String withClause) {
        assertThat(
                        runScript(
                                session,
                                withClause
                                        + "SELECT bidder || CASE WHEN is_open THEN (SELECT id FROM winner) END FROM lots, winner"))
                .singleElement()
                .isIn("zoe1", "adam2");
    }

    @Test
    void choosesOneRowOfACorrelatedWithQuery() {
        assertThat(runScript(session, """
                SELECT (WITH best AS (SELECT bidder, bids.id FROM bids WHERE units = lots.id ORDER BY total DESC LIMIT 1)
                    SELECT bidder || CASE WHEN id > 0 THEN (SELECT id FROM best WHERE 10 / id > 0) END FROM best) FROM lots""")).singleElement().isIn("zoe1", "adam2");
    }
}
