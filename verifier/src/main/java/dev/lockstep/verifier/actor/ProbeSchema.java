package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.SqlConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A user, a table of amounts with a view of their total, and a second table, outside the workload's history.
 *
 * @param name the name of the user and of the first table
 */
public record ProbeSchema(String name, String password) {
    private static final Duration DDL_TIMEOUT = Duration.ofSeconds(30);
    private static final String COLUMNS = " (amount bigint NOT NULL)";

    public static ProbeSchema createRandom() {
        return new ProbeSchema(
                "verify_probe_" + UUID.randomUUID().toString().substring(0, 8),
                UUID.randomUUID().toString());
    }

    public String getViewName() {
        return name + "_total";
    }

    String getSecondTableName() {
        return name + "_second";
    }

    public String formatCreation() {
        return """
                CREATE USER %1$s PASSWORD '%2$s'; CREATE TABLE %1$s%3$s;
                CREATE MATERIALIZED VIEW %4$s AS SELECT coalesce(sum(amount), 0)::bigint AS total FROM %1$s;
                GRANT ALL ON %1$s TO %1$s; GRANT SELECT ON %4$s TO %1$s; %5$s""".formatted(name, password, COLUMNS, getViewName(), formatSecondTableCreation());
    }

    String formatSecondTableCreation() {
        return "CREATE TABLE %1$s%2$s; GRANT ALL ON %1$s TO %3$s".formatted(getSecondTableName(), COLUMNS, name);
    }

    public String formatDeletion() {
        return "DROP TABLE IF EXISTS %1$s, %2$s CASCADE; DROP USER IF EXISTS %1$s"
                .formatted(name, getSecondTableName());
    }

    public long readTotal(Gateway gateway) throws IOException {
        try (SqlConnection connection = gateway.openSql(Context.READ_TIMEOUT)) {
            return connection.queryNumber("SELECT total FROM " + getViewName());
        }
    }

    public static List<Change> createInsert(String tableName, long amount) {
        return List.of(Change.createInsert(tableName, Map.of("amount", Long.toString(amount))));
    }

    public static void executeStatements(Gateway gateway, String statements) throws IOException {
        try (SqlConnection connection = gateway.openSql(DDL_TIMEOUT)) {
            connection.executeStatement(statements);
        }
    }
}
