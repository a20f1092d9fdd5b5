package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import dev.lockstep.testing.PostgresServer;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Driver;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the clients that query the system catalogs or pass arrays. */
@Timeout(120)
final class CatalogClientsTest {
    private final TestServer server = new TestServer();

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void printsWhatPostgresPrintsForArraysCatalogsAndSavepoints() throws Exception {
        String script = Resources.toString(Resources.getResource("arrays-and-catalogs.sql"), UTF_8);

        assertThat(runPsql(script)).contains("{9,10}").isEqualTo(runOnPostgres(script));
    }

    @Test
    void keepsControlCharactersAtTheEndsOfAnArrayElement() throws Exception {
        assertThat(server.queryRows("SELECT length((ARRAY[E'\\x01x\\x02'])[1])"))
                .containsExactly("3");
    }

    @Test
    void keepsTheSnapshotAcrossRepeatedRollbacksToASavepoint() throws Exception {
        createAccounts();
        try (Connection connection = server.connect("");
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; SAVEPOINT early; ROLLBACK TO early; SELECT count(*) FROM accounts");
            server.executeScript("DELETE FROM accounts");
            statement.execute("ROLLBACK TO early");

            try (ResultSet rows = statement.executeQuery("SELECT count(*) FROM accounts")) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getLong(1)).isEqualTo(3);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ARRAY[10] < ARRAY[9]",
                "SELECT ARRAY[id] FROM accounts ORDER BY 1",
                "SELECT max(ARRAY[id]) FROM accounts",
                "SELECT DISTINCT ARRAY[balance, 1] FROM accounts",
                "SELECT ARRAY[ARRAY[1]]",
                "SELECT unnest(ARRAY[1, 2]), row_number() OVER () FROM accounts",
                "SELECT json_build_object('name', relname) FROM pg_class",
                "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r",
                "WITH RECURSIVE r (n) AS (SELECT 1 FROM pg_database UNION ALL SELECT n + 1 FROM r WHERE n < 9) SELECT count(*) FROM r",
                "CREATE MATERIALIZED VIEW ids AS SELECT array_agg(id) FROM accounts",
                "CREATE VIEW caller AS SELECT current_user",
                "BEGIN; DELETE FROM accounts; SAVEPOINT late; ROLLBACK TO late"
            })
    void refusesWhatItCannotAnswerAsPostgresDoes(String statement) {
        createAccounts();

        assertThatThrownBy(() -> server.queryRows(statement)).hasFieldOrPropertyWithValue("SQLState", "0A000");
    }

    @Test
    void newestPsqlDescribesRelations() throws Exception {
        createAccounts();

        assertThat(server.runClient(
                        "\\d accounts\n\\d+ total\n\\d accounts_pkey\n\\di\n\\dp\n\\df\n\\dT\n\\dx\n\\du\n\\l",
                        getCondaProgram("psql"),
                        "-XqA",
                        "-v",
                        "ON_ERROR_STOP=1"))
                .contains(
                        "balance|numeric(18,2)||not null|",
                        "\"accounts_pkey\" PRIMARY KEY",
                        "SELECT sum(balance)",
                        "reader=r/lockstep");
    }

    @Test
    void pythonClientsReflectAndPassLists() throws Exception {
        createAccounts();

        assertThat(server.runClient("""
                import asyncio, asyncpg, pandas, psycopg, sqlalchemy
                QUERY = "SELECT array_agg(id ORDER BY id) FROM accounts WHERE id = ANY(%s)"
                async def query_pool() -> None:
                    async with asyncpg.create_pool(min_size=1) as pool:
                        print(await pool.fetchval(QUERY % "$1", [3, 1]), await pool.fetchval("SELECT total FROM total"))
                asyncio.run(query_pool())
                print(*psycopg.connect().execute(QUERY, [[2, 7]]).fetchone())
                for driver in ("psycopg", "psycopg2"):
                    engine = sqlalchemy.create_engine(f"postgresql+{driver}://")
                    metadata = sqlalchemy.MetaData()
                    metadata.reflect(engine, views=True)
                    print(sorted(metadata.tables), [(str(c.type), c.primary_key) for c in metadata.tables["accounts"].columns])
                    print(pandas.read_sql("accounts", engine).balance.sum(), pandas.read_sql("TABLE total", engine).total[0])
                """, getCondaProgram("python"), "-"))
                .isEqualTo("[1, 3] 60.00\n[2]\n"
                        + "['accounts', 'total'] [('BIGINT', True), ('NUMERIC(18, 2)', False)]\n60.0 60.0\n".repeat(2));
    }

    @Test
    void postgresFdwImportsTheSchema() throws Exception {
        createAccounts();

        assertThat(runOnPostgres("""
                CREATE EXTENSION postgres_fdw;
                CREATE SERVER bank FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'lockstep');
                CREATE USER MAPPING FOR postgres SERVER bank OPTIONS (user '%s', password '%s');
                IMPORT FOREIGN SCHEMA public FROM SERVER bank INTO public;
                SELECT id, balance, total FROM accounts, total WHERE id IN (1, 3) ORDER BY id""".formatted(server.getPort(), TestServer.USER_NAME, TestServer.PASSWORD)))
                .isEqualTo("1|10.00|60.00\n3|30.00|60.00\n");
    }

    @Test
    void olderJdbcDriverReadsKeysAndTypesAndPassesArrays() throws Exception {
        createAccounts();
        Properties login = new Properties();
        login.putAll(Map.of("user", TestServer.USER_NAME, "password", TestServer.PASSWORD));
        URL[] classPath = {Path.of("target/older-driver/postgresql.jar").toUri().toURL()};
        try (URLClassLoader loader = new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader());
                Connection connection = loader.loadClass("org.postgresql.Driver")
                        .asSubclass(Driver.class)
                        .getConstructor()
                        .newInstance()
                        .connect(server.getJdbcUrl(), login);
                PreparedStatement lookup =
                        connection.prepareStatement("SELECT id FROM accounts WHERE id = ANY(?) ORDER BY 1")) {
            DatabaseMetaData metadata = connection.getMetaData();
            lookup.setArray(1, connection.createArrayOf("int8", new Long[] {3L, null, 2L}));

            assertThat(metadata.getDriverVersion()).isEqualTo("42.7.7");
            assertThat(TestServer.readRows(
                            metadata.getPrimaryKeys(null, "public", "accounts"), "COLUMN_NAME", "KEY_SEQ"))
                    .containsExactly("id|1");
            assertThat(TestServer.readRows(metadata.getTypeInfo(), "TYPE_NAME", "DATA_TYPE"))
                    .contains("numeric|2", "_int8|2003");
            assertThat(TestServer.readRows(lookup.executeQuery(), "id")).containsExactly("2", "3");
        }
    }

    private void createAccounts() {
        server.executeScript("""
                CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL);
                CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS total FROM accounts;
                CREATE USER reader;
                GRANT SELECT ON total TO reader;
                INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30)""");
    }

    private String runOnPostgres(String script) throws Exception {
        PostgresServer postgres = PostgresServer.getShared();
        return runPsql("\\connect %s postgres 127.0.0.1 %d\n%s"
                .formatted(postgres.createDatabase(), postgres.getPort(), script));
    }

    private String runPsql(String script) throws Exception {
        return server.runClient(
                script, PostgresServer.getProgram("psql"), "-XqAt", "-v", "VERBOSITY=sqlstate", "-P", "null=(null)");
    }

    private static String getCondaProgram(String name) {
        String directory = System.getenv("TEST_PROGRAMS_BIN");
        assumeTrue(directory != null, "TEST_PROGRAMS_BIN is not set");
        return directory + "/" + name;
    }
}
