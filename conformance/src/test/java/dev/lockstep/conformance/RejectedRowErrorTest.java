package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that a condition rejects must cause no error in a view. */
class RejectedRowErrorTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT count(*) FROM facts b WHERE %s)",
                "EXISTS (SELECT FROM facts b WHERE b.id = a.id AND %s)",
                "(SELECT count(b.id) FROM facts c LEFT JOIN facts b ON b.id = c.id AND %s)"
            })
    void guardsACastByANullInACorrelatedNegation(String subquery) {
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.execute("""
                    CREATE TABLE facts (id integer PRIMARY KEY, kind text, value text);
                    INSERT INTO facts VALUES (1, NULL, 'abc'), (2, 'num', '7')""");
            comparison.createView("SELECT id, %s AS result FROM facts a"
                    .formatted(subquery.formatted("NOT (b.kind <> 'num' OR b.value::integer <= a.id)")));
            comparison.compareViews("at its creation");
            assertThat(comparison.getMismatches()).isEmpty();
        }
    }
}
