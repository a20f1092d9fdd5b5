package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Intervals beyond 2^31 months and 2^31 days are valid, but have no normal form. */
final class ExtremeIndexKeyTest {
    private static final String LONGEST = "178956970 years 7 months 2147483647 days 24 hours";
    private static final String SHORTEST = "-178956970 years -8 months -2147483648 days -1 hours";

    @AutoClose
    private final OffloadingEngine engine = new OffloadingEngine();

    private final SqlSession session = engine.backend.openSession();

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void findsThemThroughAnIndex(String key) {
        createContracts(key);
        runScript(session, "CREATE INDEX ON contracts (term)");
        runScript(session, "INSERT INTO contracts VALUES (0, '%s')".formatted(SHORTEST));

        for (int round = 0; round < 2; round++) {
            assertThat(findContracts(LONGEST)).containsExactly("-1");
            assertThat(findContracts(SHORTEST)).containsExactly("0");
            assertThat(findContracts("48 hours")).containsExactly("2");
            engine.restoreShards(1);
        }
    }

    @Test
    void comparesThemInASortedJoin() {
        createContracts("");
        runScript(session, """
                CREATE TABLE limits (term interval);
                CREATE MATERIALIZED VIEW longer AS SELECT c.id FROM contracts c JOIN limits l ON l.term < c.term""");
        runScript(session, "INSERT INTO limits VALUES ('4999 days'), ('%s')".formatted(LONGEST));

        assertThat(runScript(session, "TABLE longer")).containsExactlyInAnyOrder("-1", "5000");
    }

    private void createContracts(String key) {
        runScript(session, """
                CREATE TABLE contracts (id integer %s, term interval);
                INSERT INTO contracts SELECT n, n * interval '1 day' FROM generate_series(1, 5000) n;
                INSERT INTO contracts VALUES (-1, '%s')""".formatted(key, LONGEST));
    }

    private List<String> findContracts(String term) {
        return runScript(session, "SELECT id FROM contracts WHERE term BETWEEN '%1$s' AND '%1$s'".formatted(term));
    }
}
