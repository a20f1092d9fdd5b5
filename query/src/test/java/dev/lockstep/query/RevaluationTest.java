package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RevaluationTest {
    private static final String QUERY =
            "SELECT a.id, round(a.balance * r.rate, 2) AS value FROM accounts a JOIN rates r USING (currency)";
    private static final List<String> WRITES = List.of(
            "UPDATE rates SET rate = rate + 0.01 WHERE currency = %d;",
            "UPDATE rates SET rate = rate - 0.01 WHERE currency <> %d;",
            "UPDATE accounts SET balance = balance + 1 WHERE id %% 50 = %d;",
            "UPDATE accounts SET currency = (currency + 1) %% 3 WHERE id %% 70 = %d;",
            "DELETE FROM rates WHERE currency = %1$d; INSERT INTO rates VALUES (%1$d, 2);");

    @Test
    void revaluesEachAccountInPlaceWhileRatesAndAccountsChangeTogether() {
        try (EmbeddedBackend backend = new EmbeddedBackend(3)) {
            SqlSession session = backend.openSession();
            runScript(session, """
                    CREATE TABLE rates (currency int PRIMARY KEY, rate numeric(12, 6) NOT NULL);
                    CREATE TABLE accounts (id int PRIMARY KEY, currency int NOT NULL, balance numeric(18, 2));
                    CREATE MATERIALIZED VIEW valuation AS\s""" + QUERY);
            runScript(session, """
                    INSERT INTO rates VALUES (0, 1), (1, 1), (2, 1);
                    INSERT INTO accounts SELECT g, g % 3, nullif(g % 100, 7) FROM generate_series(1, 5000) g""");
            assertThat(runScript(session, "EXPLAIN MATERIALIZED VIEW valuation"))
                    .anyMatch(line -> line.matches(".*Exchange #\\d+ by \\(id\\).*"));

            Random random = new Random(1);
            for (int round = 0; round < 20; round++) {
                StringBuilder script = new StringBuilder();
                random.ints(8, 0, WRITES.size())
                        .forEach(index -> script.append(WRITES.get(index).formatted(random.nextInt(3))));
                runScript(session, script.toString());
                assertThat(runScript(session, "TABLE valuation ORDER BY id"))
                        .as("%s", script)
                        .isEqualTo(runScript(session, QUERY + " ORDER BY id"));
            }
        }
    }
}
