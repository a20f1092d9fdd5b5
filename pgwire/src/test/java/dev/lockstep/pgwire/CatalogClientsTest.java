package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import dev.lockstep.testing.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the clients that query the system catalogs or pass arrays. */
@Timeout(120)
final class CatalogClientsTest {
    private static final String RESTORE_CHECK = """
            INSERT INTO accounts VALUES (1);
            INSERT INTO accounts VALUES (4);
            SELECT balance, "Name", due > opened FROM accounts WHERE id = 4;
            SELECT * FROM level_1 ORDER BY account_id""";
    private static final String RESTORED_ROWS = "ERROR:  23505\n0.00|it's|t\n60.00|2\n60.00|3\n";

    private final TestServer server = new TestServer();

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void printsWhatPostgresPrintsForArraysCatalogsAndSavepoints() throws Exception {
        String script = Resources.toString(Resources.getResource("arrays-and-catalogs.sql"), UTF_8);

        assertThat(runPsql(Map.of(), script)).contains("{9,10}").isEqualTo(runPsql(createPostgresDatabase(), script));
    }

    @Test
    void copyNamesTheTablesColumnCountForAnExtraColumn() throws Exception {
        assertThat(server.runClient(
                        "CREATE TABLE fees (id int, amount numeric); COPY fees FROM STDIN CSV HEADER;\nid,amount,approver\n1,4.50,desk\n\\.\n",
                        PostgresServer.getProgram("psql"),
                        "-Xq"))
                .contains("expected 2 fields but found 3");
    }

    @Test
    void reportsALongSeriesWhateverConditionReadsItsValues() throws Exception {
        createAccounts();
        for (String query : List.of(
                "SELECT g FROM accounts, generate_series(1, id * 200) g WHERE g > 150",
                "SELECT g FROM accounts LEFT JOIN generate_series(1, id * 200) g ON g = 150",
                "SELECT id FROM accounts WHERE 'z' NOT IN (SELECT unnest(string_to_array(repeat('a,', id::int * 200) || 'z', ',')))")) {
            assertThatThrownBy(() -> server.queryRows(query)).as(query).hasMessageContaining("limit exceeded");
        }
    }

    @Test
    void printsDefaultsThatCanBeParsedAgain() throws Exception {
        runPsql(Map.of(), """
                CREATE TABLE events (started timestamptz DEFAULT now() - interval '1 day',
                    seconds numeric DEFAULT extract(epoch FROM now()), ceiling float8 DEFAULT 'Infinity')""");

        assertThat(server.queryRows("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef"))
                .hasSize(3)
                .allSatisfy(definition ->
                        assertThat(server.queryRows("SELECT " + definition)).hasSize(1));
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
                "SELECT pg_advisory_lock(1)",
                "LOCK accounts",
                "SELECT id, unnest(ARRAY[1, 2]) FROM accounts ORDER BY id FETCH FIRST 1 ROW WITH TIES",
                "SELECT array_agg(DISTINCT id::float8) FROM accounts",
                "SET ROLE another",
                "SELECT DISTINCT ON (id) unnest(ARRAY[5, 6]) FROM accounts",
                "SELECT count(*), unnest(ARRAY[5, 6]) FROM accounts",
                "SELECT '{{1},{2}}'::int[]",
                "SELECT ARRAY[1] @> ARRAY[1]",
                "CREATE TABLE keyless (id int); COMMIT; INSERT INTO keyless VALUES (1); ALTER TABLE keyless ADD PRIMARY KEY (id)",
                "CREATE MATERIALIZED VIEW ids AS SELECT array_agg(id) FROM accounts",
                "CREATE VIEW paths AS WITH RECURSIVE r (path) AS (SELECT ARRAY[1] UNION SELECT path FROM r) TABLE r",
                "CREATE VIEW caller AS SELECT current_user",
                "BEGIN; DELETE FROM accounts; SAVEPOINT late; INSERT INTO accounts VALUES (7); ROLLBACK TO late"
            })
    void refusesWhatItCannotAnswerAsPostgresDoes(String statement) throws IOException {
        createAccounts();

        assertThatThrownBy(() -> server.queryRows(statement)).hasFieldOrPropertyWithValue("SQLState", "0A000");
    }

    @Test
    void keepsCommentsThroughARewrite() throws SQLException {
        try (Connection connection = server.connect("");
                Statement statement = connection.createStatement()) {
            statement.execute("""
            CREATE TABLE notes (id int, dropped int, body text);
            COMMENT ON TABLE notes IS 'All notes';
            COMMENT ON COLUMN notes.id IS 'Removed';
            COMMENT ON COLUMN notes.dropped IS 'Dropped';
            COMMENT ON COLUMN public.notes.body IS 'The text'""");
            statement.execute(
                    "COMMENT ON COLUMN notes.id IS NULL; ALTER TABLE notes DROP dropped, ADD PRIMARY KEY (id)");
        }

        assertThat(server.queryRows("""
            SELECT concat_ws(', ', obj_description(oid, 'pg_class'), col_description(oid, 3),
                (SELECT count(*) FROM pg_description WHERE objoid = pg_class.oid))
            FROM pg_class WHERE relname = 'notes'""")).asString().contains("All notes, The text, 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void psqlDescribesEveryKindOfObject(boolean isNewest) throws Exception {
        createAccounts();
        server.executeScript("CREATE USER reader; GRANT SELECT ON total TO reader");
        String commands =
                "d+ accounts,d+ total,d+ large,d accounts_pkey,sv large,d+,da,dA,dAc,dAf,dAo,dAp,db+,dc,dconfig,dC,dd,dD,ddp,dE,"
                        + "des,det,deu,dew,df+,dF,dFd,dFp,dFt,di+,dl,dL,dm+,dn+,do,dO,dp,dP,drds,dRp,dRs,ds,dt+,dT+,du+,dv+,dx,dX,dy,l+";
        assertThat(server.runClient(
                        "\\" + commands.replace(",", "\n\\"),
                        getPostgresProgram("psql", isNewest),
                        "-XqA",
                        "-v",
                        "ON_ERROR_STOP=1"))
                .contains(
                        "balance|numeric(18,2)||not null|",
                        "\"accounts_pkey\" PRIMARY KEY, hash (id)",
                        "SELECT sum(balance)",
                        "reader=r/lockstep");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dumpRestoresIntoLockstep(boolean isNewest) throws Exception {
        createAccounts();
        server.executeScript("CREATE USER writer; GRANT ALL ON accounts TO writer");
        String dumpProgram = getPostgresProgram("pg_dump", isNewest);
        try (TestServer target = new TestServer()) {
            target.executeScript("CREATE USER writer");
            for (String section : List.of("--schema-only", "--data-only")) {
                target.runClient(
                        server.runClient("", dumpProgram, section),
                        getPostgresProgram("psql", isNewest),
                        "-Xq1",
                        "-v",
                        "ON_ERROR_STOP=1",
                        "-f",
                        "-");
            }
            assertThat(runPsql(Map.of("PGPORT", Integer.toString(target.getPort())), RESTORE_CHECK))
                    .isEqualTo(RESTORED_ROWS);
            assertThat(target.queryRows("SELECT relacl[2] FROM pg_class WHERE relname = 'accounts'"))
                    .containsExactly("writer=arwd/lockstep");
        }
    }

    @Test
    void dumpRestoresIntoPostgres() throws Exception {
        createAccounts();
        Map<String, String> postgres = createPostgresDatabase();
        assertThat(runPsql(postgres, server.runClient("", PostgresServer.getProgram("pg_dump"), "--no-owner")))
                .isBlank();
        assertThat(runPsql(postgres, RESTORE_CHECK)).isEqualTo(RESTORED_ROWS);
    }

    @Test
    void dumpOmitsADroppedColumn() throws Exception {
        server.executeScript("CREATE TABLE deals (code text, id int PRIMARY KEY, book text DEFAULT 'banking')");
        server.executeScript("INSERT INTO deals VALUES ('x', 1, 'trading')");
        server.executeScript("ALTER TABLE deals DROP COLUMN code");
        Map<String, String> postgres = createPostgresDatabase();
        assertThat(runPsql(postgres, server.runClient("", PostgresServer.getProgram("pg_dump"), "--no-owner")))
                .isBlank();
        assertThat(runPsql(postgres, "INSERT INTO deals VALUES (1); INSERT INTO deals VALUES (2); TABLE deals"))
                .isEqualTo("ERROR:  23505\n1|trading\n2|banking\n");
    }

    @Test
    void pythonClientsReadWhatTheyReadFromPostgres() throws Exception {
        compareWithPostgres(getInstalledProgram("PYTHON_CLIENTS_BIN", "python"), "src/test/python/database_clients.py");
    }

    @Test
    void odbcDriverReadsWhatItReadsFromPostgres() throws Exception {
        compareWithPostgres("/usr/bin/python3", "src/test/python/odbc_metadata.py");
    }

    @Test
    void postgresFdwImportsTheSchema() throws Exception {
        createAccounts();
        assertThat(runPsql(createPostgresDatabase(), """
                CREATE EXTENSION postgres_fdw;
                CREATE SERVER bank FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'lockstep');
                CREATE USER MAPPING FOR postgres SERVER bank OPTIONS (user '%s', password '%s');
                IMPORT FOREIGN SCHEMA public FROM SERVER bank INTO public;
                SELECT id, balance, total FROM accounts, total WHERE id IN (1, 3) ORDER BY id""".formatted(
                                server.getPort(), TestServer.USER_NAME, TestServer.PASSWORD)))
                .isEqualTo("1|10.00|60.00\n3|30.00|60.00\n");
    }

    private void compareWithPostgres(String... command) throws Exception {
        createAccounts();
        Map<String, String> postgres = createPostgresDatabase();
        runPsql(postgres, readSchema());
        assertThat(server.runClient("", command)).isNotBlank().isEqualTo(server.runClient(postgres, "", command));
    }

    private void createAccounts() throws IOException {
        server.executeScript(readSchema());
    }

    static String readSchema() throws IOException {
        return Resources.toString(Resources.getResource("client-schema.sql"), UTF_8);
    }

    /** Returns the connection variables of a new database. */
    private static Map<String, String> createPostgresDatabase() throws SQLException {
        PostgresServer postgres = PostgresServer.getShared();
        return Map.of(
                "PGPORT",
                Integer.toString(postgres.getPort()),
                "PGUSER",
                "postgres",
                "PGDATABASE",
                postgres.createDatabase());
    }

    private String runPsql(Map<String, String> variables, String script) throws Exception {
        return server.runClient(
                variables,
                script,
                PostgresServer.getProgram("psql"),
                "-XqAt",
                "-v",
                "VERBOSITY=sqlstate",
                "-P",
                "null=(null)");
    }

    private static String getPostgresProgram(String name, boolean isNewest) {
        return isNewest ? getInstalledProgram("POSTGRES_NEWEST_BIN", name) : PostgresServer.getProgram(name);
    }

    private static String getInstalledProgram(String directoryVariable, String name) {
        String directory = System.getenv(directoryVariable);
        assumeTrue(directory != null, directoryVariable + " is not set");
        return directory + "/" + name;
    }
}
