package dev.lockstep.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class PostgresServerTest {
    @Test
    void keepsCommittedRowsAcrossCrash() throws SQLException {
        try (PostgresServer server = PostgresServer.start()) {
            String databaseName = server.createDatabase();
            try (Connection connection = server.connect(databaseName);
                    Statement statement = connection.createStatement()) {
                statement.execute("CREATE TABLE t AS SELECT 7 AS a");
            }
            server.crash();
            server.restart();
            try (Connection connection = server.connect(databaseName);
                    Statement statement = connection.createStatement();
                    ResultSet rows = statement.executeQuery("SELECT a FROM t")) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(7);
            }
        }
    }
}
