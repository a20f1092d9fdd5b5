package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The isolation level, the access mode and the time of a transaction. */
final class TransactionModesTest {
    /** 2001-09-09, far from the clock. */
    private static final long START_TIMESTAMP = 1_000_000_000_000L;

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(new LocalEngine(2, false), START_TIMESTAMP);

    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTable() {
        runScript(session, "CREATE TABLE events (id integer, created timestamptz DEFAULT now())");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SET transaction_isolation = 'read committed'; SET default_transaction_isolation = serializable | BEGIN | 0A000
            SET default_transaction_isolation = serializable | BEGIN; RESET default_transaction_isolation | 0A000
            SELECT 1 | BEGIN ISOLATION LEVEL SERIALIZABLE; RESET ALL                                      | 0A000
            SELECT 1 | BEGIN READ ONLY; RESET ALL                                                         | 25006
            SET transaction_read_only = off; SET default_transaction_read_only = on | BEGIN               | 25006
            SET transaction_read_only = on | BEGIN                                                        | ok
            SET transaction_isolation = serializable | BEGIN                                              | ok
            SELECT 1 | BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1; SET TRANSACTION ISOLATION LEVEL READ COMMITTED | 25001
            SELECT 1 | BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE                              | 25001
            SELECT 1 | BEGIN READ ONLY; SET TRANSACTION READ WRITE                                        | ok
            SELECT 1 | BEGIN; SELECT 1; SET TRANSACTION READ ONLY                                         | 25006
            """)
    void fixesTheModesOfEachTransaction(String earlierScript, String start, String expectedOutcome) {
        runScript(session, earlierScript);

        assertThat(findOutcome(session, start + "; SELECT * FROM events; INSERT INTO events VALUES (1); COMMIT"))
                .isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SELECT * FROM events AS OF %d;"})
    void takesTheTimeOfAWriteFromTheCluster(String query) {
        long earlierTimestamp = backend.getTimestamp();
        backend.advanceTime(5000);
        long timestamp = backend.getTimestamp();

        runScript(session, query.formatted(earlierTimestamp) + "INSERT INTO events VALUES (1), (2)");

        assertThat(runScript(session, "SELECT DISTINCT (extract(epoch FROM created) * 1000)::bigint FROM events"))
                .containsExactly(Long.toString(timestamp));
    }

    @Test
    void rollsBackHoweverLongTheGatewayIsDelayed() throws InterruptedException {
        ParsedStatement rollback = SqlParser.parse("ROLLBACK").getFirst();
        runScript(session, "BEGIN");
        session.execute(SqlParser.parse("SET LOCAL statement_timeout = 1").getFirst(), List.of());
        PreparedStatement prepared = session.prepare(rollback, List.of());
        Thread.sleep(5);

        session.execute(prepared, List.of());

        assertThat(session.getTransactionStatus()).isEqualTo(TransactionStatus.IDLE);
    }
}
