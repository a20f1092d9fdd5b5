package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs psql, pgbench, psycopg and node-postgres. */
@Timeout(120)
class ClientProgramsTest {
    private final TestServer server = new TestServer();

    @BeforeEach
    void createSchema() {
        server.executeScript("""
                CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL DEFAULT 0);
                CREATE TABLE postings (account_id bigint, amount numeric(18,2), booked_at timestamp);
                CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS total FROM accounts;
                INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)""");
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void psqlDescribesAndCopies(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("accounts.csv"), "id,balance\n4,0.5\n");
        assertThat(runPsql("\\dt")).isEqualTo("public|accounts|table|lockstep\npublic|postings|table|lockstep\n");
        assertThat(runPsql("\\dm t*")).isEqualTo("public|total|materialized view|lockstep\n");
        assertThat(runPsql("\\d")).hasLineCount(3);
        assertThat(runPsql("\\pset tuples_only off\n\\d accounts"))
                .contains("balance|numeric(18,2)||not null|0.00", "PRIMARY KEY, hash (id)");
        assertThat(runPsql("\\pset tuples_only off\n\\d+ total")).contains("SELECT sum(balance)");
        assertThat(runPsql("\\dt+\n\\dv\n\\dn\n\\du\n\\l"))
                .contains("accounts", "public|pg_database_owner", "Superuser", "UTF8");
        assertThat(runPsql("\\copy accounts FROM '" + file + "' CSV HEADER\n\\copy (SELECT * FROM total) TO stdout"))
                .isEqualTo("300.50\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended", "prepared"})
    void pgbenchTransfersPreserveTheTotal(String queryMode) throws Exception {
        String script = """
                \\set source random(1, 3)
                \\set target random(1, 3)
                \\set amount random(1, 50)
                BEGIN;
                UPDATE accounts SET balance = balance - :amount WHERE id = :source;
                UPDATE accounts SET balance = balance + :amount WHERE id = :target;
                INSERT INTO postings VALUES (:source, :amount, CURRENT_TIMESTAMP);
                END;
                """;
        server.runClient(
                script, PostgresServer.getProgram("pgbench"), "-n", "-f", "-", "-c", "4", "-t", "50", "-M", queryMode);
        assertThat(server.queryRows("SELECT total, (SELECT count(*) FROM postings) FROM total"))
                .containsExactly("300.00|200");
    }

    @Test
    void psycopgUsesBinaryPipelinesCopyAndCursors() throws Exception {
        String output = server.runClient("""
                import datetime, decimal, psycopg
                with psycopg.connect() as connection:
                    connection.cursor().executemany(
                        "INSERT INTO accounts VALUES (%s, %b)", [(n, decimal.Decimal("0.25")) for n in range(10, 20)])
                    with connection.cursor().copy("COPY postings FROM STDIN") as copy:
                        copy.write_row((1, None, datetime.datetime(2024, 5, 1, 9, 30)))
                    connection.commit()
                    print(*connection.execute("SELECT total, %b FROM total", [datetime.timedelta(1, 2)], binary=True).fetchone())
                    with connection.cursor("named") as cursor:
                        print(*cursor.execute("SELECT * FROM postings WHERE account_id = %s", [1]).fetchone())
                """, "/usr/bin/python3", "-");
        assertThat(output).isEqualTo("302.50 1 day, 0:00:02\n1 None 2024-05-01 09:30:00\n");
    }

    @Test
    void nodePostgresRunsNamedStatementsAndRecoversFromErrors() throws Exception {
        server.runClient(
                "",
                "npm",
                "install",
                "--prefer-offline",
                "--ignore-scripts",
                "--no-audit",
                "--prefix",
                TestServer.NODE_DIRECTORY.toString(),
                "pg@8.23.1");
        String output = server.runClient("""
                const client = new (require("pg").Client)();
                (async () => {
                  await client.connect();
                  for (const id of [1, 2]) {
                    await client.query({name: "credit", text: "UPDATE accounts SET balance = balance + $1 WHERE id = $2", values: ["0.10", id]});
                  }
                  await client.query("SELECT 1 / $1::int", [0]).catch(error => console.log(error.code));
                  const result = await client.query("SELECT total, $1::timestamptz AS at FROM total", [new Date(0)]);
                  console.log(JSON.stringify(result.rows));
                  await client.end();
                })();
                """, "node", "-");
        assertThat(output).isEqualTo("22012\n[{\"total\":\"300.20\",\"at\":\"1970-01-01T00:00:00.000Z\"}]\n");
    }

    private String runPsql(String script) throws IOException, InterruptedException {
        return server.runClient(script, PostgresServer.getProgram("psql"), "-XqAt", "-v", "ON_ERROR_STOP=1");
    }
}
