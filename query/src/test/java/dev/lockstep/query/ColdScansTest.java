package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No DDL that would scan a table's runs is admitted during an outage of cold storage. */
final class ColdScansTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT avg(-id) FROM events | 57P03
            ALTER TABLE events ALTER id DROP NOT NULL                                | 57P03
            CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT avg(id) FROM rates   | ok
            """)
    void refusesAPreparedPlanThatScansRuns(String statement, String expectedOutcome) {
        try (OffloadingEngine engine = new OffloadingEngine()) {
            runScript(engine.backend.openSession(), """
                    CREATE TABLE events (id int NOT NULL, note text);
                    CREATE TABLE rates (id int);
                    INSERT INTO events SELECT id, md5(id::text) FROM generate_series(1, 50000) id;
                    CREATE MATERIALIZED VIEW total AS SELECT avg(id) FROM events""");
            engine.restoreShards(2);
            Backend outage = Reflection.newProxy(
                    Backend.class,
                    (_, method, arguments) -> method.getName().equals("hasColdStorageOutage")
                            ? true
                            : method.invoke(engine.backend, arguments));

            assertThat(findOutcome(new SqlSession(outage, EmbeddedBackend.USER_NAME), statement))
                    .isEqualTo(expectedOutcome);
        }
    }
}
