package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.parser.SqlParser;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session sees the definitions that another gateway has committed, with or without a freshness bound. */
final class StaleDescriptionTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void describesAQueryByTheDefinitionsThatAnotherGatewayHasCommitted(boolean isBounded) {
        PreparedStatement prepared = openLaggingSession(isBounded)
                .prepare(SqlParser.parse("SELECT at FROM v WHERE at > $1").getFirst(), List.of());

        assertThat(prepared.parameterTypes()).containsExactly(DataType.TIMESTAMP);
        assertThat(prepared.columns()).extracting(Column::type).containsExactly(DataType.TIMESTAMP);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsTheSystemCatalogsThatAnotherGatewayHasCommitted(boolean isBounded) {
        assertThat(runScript(openLaggingSession(isBounded), "SELECT definition FROM pg_views WHERE viewname = 'v'"))
                .singleElement()
                .asString()
                .doesNotContain("date");
    }

    @ParameterizedTest
    @CsvSource({"off, CATALOG_CONFLICT", "1min, STALENESS_EXCEEDED"})
    void refusesAParameterThatWasConvertedByANewerDefinition(String bound, ErrorCode expectedCode) {
        runScript(backend.openSession(), "CREATE TABLE t (at timestamp); CREATE VIEW v AS SELECT at FROM t");
        SqlSession block = backend.openSession();
        runScript(block, "SET max_staleness = '%s'; SET min_timestamp = 0; BEGIN; TABLE t".formatted(bound));
        runScript(backend.openSession(), "DROP VIEW v; CREATE VIEW v AS SELECT at::date FROM t");
        PreparedStatement prepared = backend.openSession()
                .prepare(SqlParser.parse("SELECT count(*) FROM v WHERE at > $1").getFirst(), List.of());

        assertThatThrownBy(() -> block.execute(prepared, List.of(new Literal(LocalDate.EPOCH, DataType.DATE))))
                .hasFieldOrPropertyWithValue("code", expectedCode)
                .hasMessageContaining("was prepared as date");
    }

    @Test
    void keepsTheTypesOfAStatementThatIsOlderThanItsSnapshot() {
        SqlSession session = backend.openSession();
        runScript(session, "CREATE TABLE t (id int)");
        PreparedStatement prepared = session.prepare(
                SqlParser.parse("SELECT count(*) FROM t WHERE id = $1").getFirst(), List.of());
        runScript(session, "ALTER TABLE t ALTER id TYPE bigint; COMMIT; BEGIN; TABLE t");
        runScript(backend.openSession(), "CREATE TABLE unrelated (id int)");

        assertThat(session.execute(prepared, List.of(new Literal(1L, DataType.INTEGER))))
                .isInstanceOf(StatementResult.Rows.class);
    }

    @Test
    void describesAQueryWithAnAsOfParameterByTheNewestDefinitions() {
        SqlSession session = openLaggingSession(false);
        runScript(session, "SET max_staleness = '10s'; SET min_timestamp = 0");

        assertThat(session.prepare(
                                SqlParser.parse("SELECT at FROM v WHERE at > $1 AS OF $2")
                                        .getFirst(),
                                List.of())
                        .parameterTypes())
                .startsWith(DataType.TIMESTAMP);
    }

    @Test
    void describesAQueryWithAnAsOfParameterWhileTheBoundIsExceeded() {
        runScript(backend.openSession(), "CREATE TABLE t (at timestamp)");

        assertThat(openStalledSession()
                        .prepare(SqlParser.parse("TABLE t AS OF $1").getFirst(), List.of())
                        .parameterTypes())
                .containsExactly(DataType.BIGINT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nodes", "pools", "view_status"})
    void readsTheStatusWhileTheBoundIsExceeded(String name) {
        SqlSession session = openStalledSession();
        runScript(session, "SET min_timestamp = 1");

        assertThat(runScript(session, "SELECT count(*) FROM lockstep." + name)).hasSize(1);
        assertThatThrownBy(() -> runScript(session, "SELECT count(*) FROM pg_class, lockstep." + name))
                .hasMessageContaining("stalled");
    }

    @Test
    void answersARequestForTheStatusWhileItsBoundIsExceeded() {
        Backend stalled = Reflection.newProxy(
                Backend.class,
                (_, method, arguments) -> method.getName().equals("acquireSnapshot")
                                && Long.valueOf(1000).equals(((ReadOptions) arguments[0]).maxStalenessMillis())
                        ? CompletableFuture.failedFuture(new LockstepException(ErrorCode.STALENESS_EXCEEDED, "stalled"))
                        : method.invoke(backend, arguments));
        SqlSession session = new SqlSession(stalled, EmbeddedBackend.USER_NAME);
        ReadOptions options = new ReadOptions(null, 1000L, 0);

        assertThat(session.executeQueries(List.of("TABLE lockstep.nodes", "TABLE lockstep.pools"), options, _ -> {}))
                .isEqualTo(backend.getTimestamp());
        assertThatThrownBy(() ->
                        session.executeQueries(List.of("TABLE lockstep.nodes", "TABLE pg_class"), options, _ -> {}))
                .hasMessageContaining("stalled");
    }

    private SqlSession openStalledSession() {
        Backend stalled = Reflection.newProxy(
                Backend.class,
                (_, method, arguments) -> method.getName().equals("acquireSnapshot")
                        ? CompletableFuture.failedFuture(new LockstepException(ErrorCode.STALENESS_EXCEEDED, "stalled"))
                        : method.invoke(backend, arguments));
        SqlSession session = new SqlSession(stalled, EmbeddedBackend.USER_NAME);
        runScript(session, "SET max_staleness = '1s'; SET min_timestamp = 0");

        return session;
    }

    /** Its catalog lacks the last change until it awaits a timestamp, which with a bound must not need the sequencers. */
    private SqlSession openLaggingSession(boolean isBounded) {
        runScript(backend.openSession(), "CREATE TABLE t (at timestamp); CREATE VIEW v AS SELECT at::date FROM t");
        AtomicReference<Catalog> cached = new AtomicReference<>(backend.getCachedCatalog());
        Backend lagging = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            if (method.getName().equals(isBounded ? "acquireSnapshot" : "fetchCatalog")) {
                cached.set(backend.getCachedCatalog());
            }
            return method.getName().equals("getCachedCatalog") ? cached.get() : method.invoke(backend, arguments);
        });
        SqlSession session = new SqlSession(lagging, EmbeddedBackend.USER_NAME);
        if (isBounded) {
            runScript(session, "SET max_staleness = '10s'; SET min_timestamp = 0");
        }
        runScript(backend.openSession(), "DROP VIEW v; CREATE VIEW v AS SELECT at FROM t");
        return session;
    }
}
