package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.sql.parser.SqlParser;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another session alters a column while a transaction is open. */
final class ConcurrentColumnChangeTest {
    private static final List<Literal> DATE_VALUES = List.of(new Literal(LocalDate.EPOCH, DataType.DATE));

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession session = backend.openSession();
    private final SqlSession other = backend.openSession();

    @BeforeEach
    void createTable() {
        runScript(other, "CREATE TABLE t (id int, at date, code varchar(5))");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"INSERT INTO t VALUES (1, $1)", "DELETE FROM t WHERE at < $1", "SELECT id FROM t WHERE at < $1"})
    void refusesAParameterWhoseTypeHasChangedSinceItsParse(String text) {
        PreparedStatement prepared = prepareStatement(text);
        runScript(other, "ALTER TABLE t ALTER at TYPE timestamp");

        assertThatThrownBy(() -> session.execute(prepared, DATE_VALUES))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SERIALIZATION_FAILURE)
                .hasMessageContaining("was prepared as date");
    }

    @Test
    void refusesSuchAParameterAfterOwnDdlToo() {
        runScript(session, "BEGIN");
        PreparedStatement prepared = prepareStatement("INSERT INTO t VALUES (1, $1)");
        runScript(other, "ALTER TABLE t ALTER at TYPE timestamp");
        runScript(session, "CREATE TABLE progress (id int)");

        assertThatThrownBy(() -> session.execute(prepared, DATE_VALUES))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SERIALIZATION_FAILURE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "own"})
    void keepsTheTypesThatOnlyOwnDdlHasChanged(String table) {
        runScript(session, "BEGIN");
        runScript(other, "CREATE TABLE unrelated (id int)");
        runScript(session, "CREATE TABLE own (id int, at date)");
        PreparedStatement prepared = prepareStatement("INSERT INTO %s VALUES (1, $1)".formatted(table));
        runScript(session, "ALTER TABLE %s ALTER at TYPE timestamp".formatted(table));

        session.execute(prepared, DATE_VALUES);

        assertThat(findOutcome(session, "COMMIT")).isEqualTo("ok");
    }

    @Test
    void keepsTheTypesOfAnEarlierTransactionsStatement() {
        PreparedStatement prepared = prepareStatement("INSERT INTO t VALUES (1, $1)");
        session.sync();
        runScript(session, "BEGIN");
        runScript(other, "ALTER TABLE t ALTER at TYPE timestamp");

        session.execute(prepared, DATE_VALUES);

        assertThat(findOutcome(session, "COMMIT")).isEqualTo("ok");
    }

    @Test
    void acceptsParametersWhoseColumnsWereWidened() {
        PreparedStatement prepared = prepareStatement("INSERT INTO t VALUES ($1, NULL, $2)");
        runScript(other, "ALTER TABLE t ALTER id TYPE bigint, ALTER code TYPE text");

        session.execute(
                prepared,
                List.of(
                        new Literal(1L, DataType.INTEGER),
                        new Literal("a", prepared.parameterTypes().getLast())));
        session.sync();

        assertThat(runScript(other, "TABLE t")).containsExactly("1|null|a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "CASE WHEN now() > '1960-01-01' THEN 2 END"})
    void predictsTheDefaultOfAColumnThatWasAddedAfterAnInsert(String defaultValue) {
        runScript(session, "BEGIN; INSERT INTO t VALUES (1)");
        runScript(other, "ALTER TABLE t ADD tier int DEFAULT 1, ALTER tier SET DEFAULT " + defaultValue);

        assertThat(session.executeScript("UPDATE t SET id = 5 WHERE tier = 2", _ -> {}))
                .containsExactly(1L);
        runScript(session, "COMMIT");

        assertThat(runScript(other, "SELECT id, tier FROM t")).containsExactly("5|2");
    }

    @Test
    void storesNoNullForAnAddedNotNullColumnThatAnInsertLacks() {
        SqlSession stream = ChangeStreamSessions.openSession(backend);
        runScript(stream, "BEGIN; INSERT INTO t VALUES (1)");
        runScript(
                other,
                "ALTER TABLE t ADD tier int NOT NULL DEFAULT 1, ALTER tier SET DEFAULT CASE WHEN now() < '1960-01-01' THEN 1 END");
        runScript(stream, "COMMIT");

        assertThat(findOutcome(other, "SELECT tier FROM t")).isEqualTo("23502");
    }

    private PreparedStatement prepareStatement(String text) {
        return session.prepare(SqlParser.parse(text).getFirst(), List.of());
    }
}
