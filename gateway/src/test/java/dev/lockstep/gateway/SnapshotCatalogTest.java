package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.core.DataType;
import dev.lockstep.query.PreparedStatement;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The system catalogs and the descriptions of statements at a snapshot whose tables have since been dropped. */
@Timeout(120)
class SnapshotCatalogTest {
    private static final String RECREATE = "DROP TABLE @; CREATE TABLE @ (id text PRIMARY KEY, rate text)";

    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String name = TestCluster.createName("rates");
    private final SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
    private final long timestamp =
            execute("CREATE TABLE @ (id bigint PRIMARY KEY, rate bigint); INSERT INTO @ VALUES (1, 10)");

    @Test
    void listsOnlyTheCurrentTablesAsOfAnEarlierTimestamp() {
        execute(RECREATE);
        execute("CREATE TABLE @_staging (id bigint)");
        execute("DROP TABLE @_staging");

        assertThat(readAsOf("SELECT count(*) FROM pg_class WHERE relname IN ('@', '@_staging')"))
                .isEqualTo(1L);
        assertThat(readAsOf("SELECT count(*) FROM information_schema.columns WHERE table_name = '@'"))
                .isEqualTo(2L);
        assertThat(readAsOf("SELECT max(rate) + count(*) FROM @, pg_class WHERE relname = '@'"))
                .isEqualTo(11L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE @", RECREATE})
    void preparesAQueryAgainstTheSnapshotOfItsBlock(String change) {
        runInSession("BEGIN", "SELECT * FROM @");
        execute(change);

        verifyPreparedQueries();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE @", RECREATE})
    void preparesAQueryAgainstTheAsOfOfItsBlock(String change) {
        execute(change);
        runInSession("BEGIN", "SELECT * FROM @ AS OF " + timestamp);

        verifyPreparedQueries();
    }

    @Test
    void preparesWritesAndQueriesOfNewTablesAgainstTheNewestCatalog() {
        runInSession("BEGIN", "SELECT * FROM @");
        execute(RECREATE + "; CREATE TABLE @_new (id text)");

        assertThat(prepareStatement("SELECT * FROM @_new").columns()).hasSize(1);
        assertThat(prepareStatement("DELETE FROM @ WHERE id = $1").parameterTypes())
                .containsExactly(DataType.TEXT);
        session.abort();
    }

    private void verifyPreparedQueries() {
        String query = "SELECT rate FROM @ WHERE id = $1";
        assertThat(prepareStatement(query).parameterTypes()).containsExactly(DataType.BIGINT);
        assertThat(prepareStatement("DECLARE rows CURSOR FOR " + query).parameterTypes())
                .containsExactly(DataType.BIGINT);
        assertThat(prepareStatement("COPY (" + query + ") TO STDOUT").parameterTypes())
                .containsExactly(DataType.BIGINT);
        ((StatementResult.Rows) session.execute(prepareStatement("SELECT rate FROM @"), List.of()))
                .cursor()
                .close();
        runInSession("COMMIT");
    }

    private void runInSession(String... statements) {
        for (String statement : statements) {
            if (session.execute(parseStatement(statement), List.of()) instanceof StatementResult.Rows rows) {
                rows.cursor().close();
            }
        }
    }

    private PreparedStatement prepareStatement(String sql) {
        return session.prepare(parseStatement(sql), List.of());
    }

    private ParsedStatement parseStatement(String sql) {
        return SqlParser.parse(sql.replace("@", name)).getFirst();
    }

    private Object readAsOf(String query) {
        return client.query(query.replace("@", name) + " AS OF " + timestamp).getValue(0, 0);
    }

    private long execute(String sql) {
        return client.execute(sql.replace("@", name)).timestamp();
    }
}
