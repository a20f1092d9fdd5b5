package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.testing.PostgresServer;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AccessTest {
    @Test
    void unknownUserFailsLikeAWrongPassword() {
        try (TestServer server = new TestServer()) {
            JdbcTest.assertSqlState(
                    () -> DriverManager.getConnection(server.getJdbcUrl(), TestServer.USER_NAME, "wrong"), "28P01");
            JdbcTest.assertSqlState(
                    () -> DriverManager.getConnection(server.getJdbcUrl(), "stranger", TestServer.PASSWORD), "28P01");
        }
    }

    @Test
    void refusesLoginWhosePasswordEndsBeforeItsProof() throws IOException {
        try (TestServer server = new TestServer()) {
            for (String change :
                    List.of("DROP USER guest; CREATE USER guest PASSWORD 'new'", "ALTER USER guest PASSWORD 'new'")) {
                server.executeScript("DROP USER IF EXISTS guest; CREATE USER guest PASSWORD 'old'");
                try (ProtocolClient client = new ProtocolClient(server)) {
                    client.beginLogin("guest");
                    server.executeScript(change);

                    assertThat(client.finishLogin("old")).as(change).isEqualTo("E 42501");
                }
            }
        }
    }

    @Test
    void copyAndSubscribeNeedGrants() throws SQLException {
        try (TestServer server = new TestServer()) {
            server.executeScript(
                    "CREATE TABLE t (a int); CREATE MATERIALIZED VIEW v AS SELECT * FROM t; CREATE USER guest PASSWORD 'pw'");
            try (Connection connection = DriverManager.getConnection(server.getJdbcUrl(), "guest", "pw");
                    Statement statement = connection.createStatement()) {
                for (String text : List.of("COPY t FROM STDIN", "COPY t TO STDOUT", "SUBSCRIBE v")) {
                    JdbcTest.assertSqlState(() -> statement.execute(text), "42501");
                }
            }
        }
    }

    @Test
    void refusesConnectionsOverTheLimit() throws SQLException {
        try (TestServer server = new TestServer(null, 1);
                Connection first = server.connect("")) {
            assertThatThrownBy(() -> server.connect("")).hasMessageContaining("too many connections");
            assertThat(first.isValid(0)).isTrue();
        }
    }

    @Test
    void serverWithCertificateRequiresTls(@TempDir Path directory) throws Exception {
        Path keyStore = directory.resolve("server.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=localhost",
                        "-storepass",
                        "secret",
                        "-keystore",
                        keyStore.toString())
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(keyStore.toFile(), "secret".toCharArray()), "secret".toCharArray());
        try (TestServer server =
                new TestServer(SslContextBuilder.forServer(keys).build(), 5)) {
            assertThatThrownBy(() -> server.connect("sslmode=disable")).hasMessageContaining("requires TLS");
            assertThat(server.queryRows("SELECT repeat('x', 100000)").getFirst())
                    .hasSize(100_000);
            assertThat(server.runClient("\\conninfo", PostgresServer.getProgram("psql"), "-X"))
                    .contains("SSL connection");

            // With TLS records above 8 KiB, some of these results never arrive in libpq's asynchronous API.
            server.runClient("""
                    import psycopg, signal
                    signal.alarm(50)
                    for row_count in range(1, 70):
                        with psycopg.connect() as connection:
                            connection.execute(f"SELECT id, repeat('x', 960) FROM generate_series(1, {row_count}) id")
                    """, "/usr/bin/python3");
        }
    }
}
