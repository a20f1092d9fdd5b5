package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MissedKeyTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(3);

    private final SqlSession session = backend.openSession();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            varchar(3)    | '123' | '1234'                   | 1234
            varchar(3)    | '123' | '123 '                   | "123 "
            numeric(3,1)  | 12.3  | 1234                     | 1234.0
            bigint        | 7.0   | 8.0                      | 8
            bigint        | 7     | 123456789012345678901234 | 123456789012345678901234
            bigint        | 7     | 7.5                      | 7.5
            numeric(3,1)  | 12.3  | 12.34                    | 12.34
            integer       | 7     | 4294967303               | 4294967303
            smallint      | 7     | 65543                    | 65543
            """)
    void recordsAKeyOfAnotherTypeOrSize(String type, String presentKey, String absentKey, String expectedKey) {
        runScript(
                session,
                "CREATE TABLE accounts (id %s PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (%s, 0)"
                        .formatted(type, presentKey));
        String update = "UPDATE accounts SET balance = balance + 5 WHERE id ";

        assertThat(session.executeScript(
                        "%s = %s; %1$s = %s; %1$s IN (%2$s, %3$s)".formatted(update, presentKey, absentKey), _ -> {}))
                .containsExactly(1L, 0L, 1L);
        assertThat(runScript(session, "SELECT key FROM lockstep.missed_updates; SELECT balance FROM accounts"))
                .containsExactly("id = " + expectedKey, "id = " + expectedKey, "10");
    }

    @Test
    void recordsAKeyWithTooManyDecimalPlaces() {
        runScript(session, """
                CREATE TABLE accounts (branch text, id bigint, balance integer, PRIMARY KEY (branch, id));
                INSERT INTO accounts VALUES ('a', 7, 0), ('a', 8, 0)""");
        runScript(session, "BEGIN; SELECT 1 FROM accounts");

        assertThat(session.executeScript(
                        "UPDATE accounts SET balance = balance + 5 WHERE branch = 'a' AND id IN (7.5, 8, 8.25, 9)",
                        _ -> {}))
                .containsExactly(1L);
        runScript(session, "COMMIT");
        assertThat(runScript(session, "SELECT key FROM lockstep.missed_updates"))
                .containsExactlyInAnyOrder("branch = a, id = 7.5", "branch = a, id = 8.25", "branch = a, id = 9");
        assertThat(runScript(session, "SELECT balance FROM accounts ORDER BY id"))
                .containsExactly("0", "5");
    }
}
