package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.query.write.PendingStatement;
import dev.lockstep.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that compare a varchar key with a bpchar parameter, and so match keys with any trailing spaces. */
final class TrimmedKeyWriteTest {
    private static final List<String> CONDITIONS = List.of(
            "base = $1 AND quote = $2",
            "base = $1 AND quote IN ('USD', 'USD ')",
            "base = $1 AND base = 'EUR ' AND quote = $2",
            "(base = $1 OR base = 'EUR  ') AND quote = $2 AND rate < 3");

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(3);

    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTables() {
        runScript(session, """
                CREATE TABLE rates (rate integer, quote varchar(20), base varchar, PRIMARY KEY (base, quote));
                CREATE TABLE scanned (rate integer, quote text, base text, PRIMARY KEY (base, quote));
                CREATE MATERIALIZED VIEW total AS SELECT sum(rate) FROM rates""");
    }

    /** The same statements scan a second table. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changesTheRowsThatAScanChanges(boolean awaitsStatements) {
        Random random = new Random(1);
        for (int transaction = 0; transaction < 60; transaction++) {
            List<PendingStatement> actual = new ArrayList<>();
            List<PendingStatement> expected = new ArrayList<>();
            for (int index = 0; index < 8; index++) {
                String base = generateCode(random);
                String quote = generateCode(random);
                String condition = CONDITIONS.get(random.nextInt(CONDITIONS.size()));
                String statement = switch (random.nextInt(8)) {
                    case 0 -> "DELETE FROM rates WHERE " + condition;
                    case 1 -> "UPDATE rates SET rate = rate - 1 WHERE rate > 1";
                    case 2, 3, 4 -> "UPDATE rates SET rate = rate + 1 WHERE " + condition;
                    default -> "INSERT INTO rates VALUES (0, '%s', '%s') ON CONFLICT DO NOTHING".formatted(quote, base);
                };
                actual.add(statement.contains("$") ? addWrite(statement, base, quote) : addWrite(statement));
                expected.add(addWrite(statement
                        .replace("rates", "scanned")
                        .replace("base = $1", "rtrim(base) = rtrim('%s')".formatted(base))
                        .replace("quote = $2", "rtrim(quote) = rtrim('%s')".formatted(quote))));
                if (awaitsStatements) {
                    session.resolveWrites();
                }
            }
            session.sync();

            assertThat(actual.stream().map(PendingStatement::findTag))
                    .containsExactlyElementsOf(
                            expected.stream().map(PendingStatement::findTag).toList());
            assertThat(runScript(session, "SELECT * FROM rates ORDER BY 3, 2; SELECT * FROM total"))
                    .isEqualTo(
                            runScript(session, "SELECT * FROM scanned ORDER BY 3, 2; SELECT sum(rate) FROM scanned"));
        }
    }

    /** A condition on another column does not make a key absent, and a varchar operand matches no other padding. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsExactlyTheAbsentKeys(boolean awaitsStatements) {
        runScript(session, "CREATE MATERIALIZED VIEW misses AS SELECT count(*) FROM lockstep.missed_updates");
        Random random = new Random(1);
        Set<List<String>> storedKeys = new HashSet<>();
        List<String> expectedKeys = new ArrayList<>();
        for (int transaction = 0; transaction < 80; transaction++) {
            for (int index = 0; index < 8; index++) {
                String base = generateCode(random);
                String quote = generateCode(random);
                int choice = random.nextInt(20);
                if (choice == 0) {
                    addWrite("DELETE FROM rates WHERE quote = '%s'".formatted(quote));
                    storedKeys.removeIf(key -> key.getLast().equals(quote));
                } else if (choice < 6) {
                    addWrite("DELETE FROM rates WHERE base = '%s' AND quote = '%s'".formatted(base, quote));
                    storedKeys.remove(List.of(base, quote));
                } else if (choice < 10) {
                    addWrite("INSERT INTO rates VALUES (0, '%s', '%s') ON CONFLICT DO NOTHING".formatted(quote, base));
                    storedKeys.add(List.of(base, quote));
                } else {
                    boolean isQuoteExact = random.nextBoolean();
                    UnaryOperator<String> normalizeQuote = isQuoteExact ? code -> code : String::strip;
                    addWrite(
                            "UPDATE rates SET rate = rate + 1 WHERE rate < 1 AND base = $1 AND quote = $2"
                                    + (isQuoteExact ? " AND quote = '%s'".formatted(quote) : ""),
                            base,
                            quote);
                    if (storedKeys.stream()
                            .noneMatch(key -> key.getFirst().strip().equals(base.strip())
                                    && normalizeQuote.apply(key.getLast()).equals(normalizeQuote.apply(quote)))) {
                        expectedKeys.add("base = %s, quote = %s".formatted(base.strip(), normalizeQuote.apply(quote)));
                    }
                }
                if (awaitsStatements) {
                    session.resolveWrites();
                }
            }
            session.sync();
            assertThat(runScript(session, "SELECT key FROM lockstep.missed_updates"))
                    .containsExactlyInAnyOrderElementsOf(expectedKeys);
        }
        assertThat(runScript(session, "TABLE misses")).containsExactly(String.valueOf(expectedKeys.size()));
    }

    @Test
    void recordsTheAbsentKeysOfALongListOnce() {
        runScript(
                session,
                "CREATE TABLE notes (code varchar(8), page integer, id integer, body text, PRIMARY KEY (code, page, id))");
        runScript(
                session,
                "INSERT INTO notes SELECT 'EUR ', 1 + n / 200, 2 + n % 200 * 2, '' FROM generate_series(0, 79999) n");
        String ids = IntStream.rangeClosed(1, 401).mapToObj(String::valueOf).collect(Collectors.joining(","));
        addWrite(
                "UPDATE notes SET body = 'x' WHERE code = $1 AND page IN (" + ids + ") AND id IN (" + ids + ")", "EUR");
        session.sync();
        assertThat(
                        runScript(
                                session,
                                "SELECT count(*) FROM lockstep.missed_updates; SELECT count(DISTINCT key) FROM lockstep.missed_updates WHERE key ~ '[13579]$|page = 401'"))
                .containsExactly("80801", "80801");
    }

    @Test
    void recordsAKeyOnceThatIsNamedAsBpcharAndAsVarchar() {
        addWrite("UPDATE rates SET rate = 1 WHERE (base = $1 OR base = 'EUR') AND quote = 'USD'", "EUR ");
        session.sync();
        assertThat(runScript(session, "SELECT key FROM lockstep.missed_updates"))
                .containsExactly("base = EUR, quote = USD");
    }

    @Test
    void seesOnlyTheCommittedTransactionsOfItsTimestamp() {
        runScript(session, "INSERT INTO rates VALUES (0, 'USD', 'EUR '), (0, 'USD', 'CHF ')");
        String writes = "DELETE FROM rates WHERE base = '%s '; INSERT INTO rates VALUES (0, 'USD', '%s ')";
        List<ChangeSegment> segments = List.of(
                InterceptedSessions.captureCommit(backend, writes.formatted("EUR", "JPY") + ", (0, 'USD', 'CHF ')"),
                InterceptedSessions.captureCommit(backend, writes.formatted("CHF", "GBP")),
                InterceptedSessions.captureCommit(backend, other -> {
                    addWrite(
                            other,
                            "UPDATE rates SET rate = 1 WHERE (base = $1 OR base = $2 OR base = $3 OR base = $4) AND quote = 'USD'",
                            "EUR",
                            "JPY",
                            "CHF",
                            "GBP");
                    other.sync();
                }));
        backend.runStep(1, segments, null);

        assertThat(runScript(session, "SELECT key FROM lockstep.missed_updates ORDER BY key; TABLE total"))
                .containsExactly("base = CHF, quote = USD", "base = JPY, quote = USD", "2");
    }

    @Test
    void recordsNoKeyOfAnAbortedTransaction() {
        addWrite("UPDATE rates SET rate = 1 WHERE base = $1 AND quote = $2", "EUR", "USD");
        addWrite("INSERT INTO rates VALUES (0, 'USD', 'CHF'), (0, 'USD', 'CHF')");
        assertThatThrownBy(session::sync).hasMessageContaining("duplicate key");
        assertThat(runScript(backend.openSession(), "SELECT key FROM lockstep.missed_updates"))
                .isEmpty();
    }

    @Test
    void updatesMorePaddingsThanOneDeltaHolds() {
        runScript(
                session,
                "INSERT INTO rates SELECT 0, rpad('USD', 3 + id % 18), rpad('EUR', 3 + id / 18) FROM generate_series(1, 9000) id");

        PendingStatement update = addWrite("UPDATE rates SET rate = 1 WHERE base = $1 AND quote = $2", "EUR", "USD");
        session.sync();

        assertThat(update.findTag()).isEqualTo("UPDATE 9000");
        assertThat(runScript(session, "SELECT * FROM total")).containsExactly("9000");
    }

    @Test
    void noticesAPaddedKeyThatWasDeletedAfterTheQueriesOfItsBlock() {
        runScript(session, "INSERT INTO rates VALUES (0, 'USD', 'EUR ')");
        runScript(session, "BEGIN; SELECT * FROM rates");
        runScript(backend.openSession(), "DELETE FROM rates");

        addWrite("UPDATE rates SET rate = 1 WHERE base = $1 AND quote = $2", "EUR", "USD");
        session.resolveWrites();

        assertThat(findOutcome(session, "SELECT * FROM scanned")).isEqualTo("40001");
    }

    @Test
    void refusesALongLiteralForManyKeys() {
        runScript(session, "CREATE TABLE notes (code varchar, id integer, body text, PRIMARY KEY (code, id))");
        runScript(session, "INSERT INTO notes SELECT 'EUR', id, '' FROM generate_series(1, 2000) id");
        String ids = runScript(session, "SELECT string_agg(id::text, ',') FROM notes")
                .getFirst();

        addWrite("UPDATE notes SET body = repeat('x', 1000000) WHERE code = $1 AND id IN (" + ids + ")", "EUR");

        assertThatThrownBy(session::sync).hasMessageContaining("max_write_work=");
    }

    private static String generateCode(Random random) {
        return List.of("EUR", "USD", "a long code").get(random.nextInt(3)) + " ".repeat(random.nextInt(3));
    }

    private PendingStatement addWrite(String statement, String... values) {
        return addWrite(session, statement, values);
    }

    private static PendingStatement addWrite(SqlSession session, String statement, String... values) {
        List<Literal> parameters = Arrays.stream(values)
                .map(value -> new Literal(value, DataType.PADDED_TEXT))
                .toList();
        return ((StatementResult.Write)
                        session.execute(SqlParser.parse(statement).getFirst(), parameters))
                .statement();
    }
}
