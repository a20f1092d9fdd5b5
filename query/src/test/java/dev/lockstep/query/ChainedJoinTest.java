package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two joins of one view share an index, whose delta spans many chunks. */
final class ChainedJoinTest {
    @ParameterizedTest
    @CsvSource({"1, JOIN", "2, JOIN", "3, LEFT JOIN"})
    void keepsEachPairOnceAfterALargeUpdate(int shardCount, String join) {
        String query = """
                SELECT s.country AS source, d.country AS destination, amount FROM transfers t
                %1$s countries s ON s.id = t.source %1$s countries d ON d.id = t.destination""".formatted(join);
        try (EmbeddedBackend backend = new EmbeddedBackend(shardCount)) {
            SqlSession session = backend.openSession();
            runScript(session, """
                    CREATE TABLE customers (id int PRIMARY KEY, country int);
                    CREATE TABLE accounts (id int PRIMARY KEY, customer int);
                    CREATE TABLE transfers (source int, destination int, amount int);
                    CREATE VIEW countries AS SELECT a.id, c.country FROM accounts a JOIN customers c ON c.id = a.customer;
                    CREATE MATERIALIZED VIEW flows AS\s""" + query);
            runScript(session, """
                    INSERT INTO customers SELECT x, x % 7 FROM generate_series(0, 99) x;
                    INSERT INTO accounts SELECT x, x % 100 FROM generate_series(0, 9999) x;
                    INSERT INTO transfers SELECT x % 10000, (x * 7919 + x / 10000) % 10000, x FROM generate_series(0, 29999) x""");

            for (String update : new String[] {
                "UPDATE accounts SET customer = (customer + 1) % 100",
                "UPDATE customers SET country = (country + id) % 7"
            }) {
                runScript(session, update);
                assertThat(runScript(session, "SELECT * FROM flows ORDER BY amount"))
                        .as(update)
                        .isEqualTo(runScript(session, query + " ORDER BY amount"));
            }
        }
    }
}
