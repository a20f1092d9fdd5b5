package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** A row that a condition rejects must cause no error in a view. */
class RejectedRowErrorTest {
    @Test
    @KnownBug(id = "R95", failure = "expected Succeeded.*actual Failed\\[sqlState=22P02")
    void guardsACastByANullInACorrelatedNegation() {
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.execute("""
                    CREATE TABLE facts (id integer PRIMARY KEY, kind text, value text);
                    INSERT INTO facts VALUES (1, NULL, 'abc'), (2, 'num', '7')""");
            comparison.createView("""
                    SELECT id, (SELECT count(*) FROM facts b WHERE NOT (b.kind <> 'num' OR b.value::integer <= a.id)) AS total
                    FROM facts a""");
            comparison.compareViews("at its creation");
            assertThat(comparison.getMismatches()).isEmpty();
        }
    }
}
