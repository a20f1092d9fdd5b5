package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.SqlText;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The triggers with which a sink's tables refuse other writers. Invariant: only sinks have changed a table's rows while its
 * signature is unchanged, since disabling or dropping a trigger, or rewriting a column, leaves a new version of a catalog row.
 */
final class WriteGuard {
    private static final String TRIGGER_PREFIX = "lockstep_guard_";

    /** A trigger's name ends in the OID of its table, so a table that a dump creates elsewhere stays writable. */
    private static final String FUNCTION_BODY = """
            BEGIN
                IF split_part(TG_NAME, '_', 4) = TG_RELID::text THEN
                    RAISE insufficient_privilege USING
                        MESSAGE = format('table %s is read-only, because a Lockstep sink writes it', TG_RELID::regclass),
                        HINT = 'After DROP SINK, drop its triggers lockstep_guard_* to write it.';
                END IF;
                RETURN NULL;
            END""";

    private final Connection connection;
    private final String functionName;

    /** Lets the connection's session write guarded tables, and creates the triggers' function, which a schema's sinks share. */
    WriteGuard(PostgresDatabase database, Connection connection) throws SQLException {
        this.connection = connection;
        functionName = database.qualifyName("lockstep_refuse_write") + "()";
        executeUpdate(connection, "SET lockstep.is_sink = on");
        if (hasFunction()) {
            return;
        }
        // A concurrent creation by another sink would fail, and a second one would change that sink's signature.
        queryRows(connection, "SELECT pg_advisory_xact_lock(hashtext(?))", _ -> true, functionName);
        if (!hasFunction()) {
            executeUpdate(
                    connection,
                    "CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %s"
                            .formatted(functionName, SqlText.quoteLiteral(FUNCTION_BODY)));
        }
    }

    /** Reads the catalog itself, because the session's cache is not invalidated by a wait for an advisory lock. */
    private boolean hasFunction() throws SQLException {
        return !queryRows(connection, """
                SELECT FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
                WHERE proname = 'lockstep_refuse_write' AND nspname = (parse_ident(?, false))[1]::name AND pronargs = 0 AND prosrc = ?""", _ -> true, functionName, FUNCTION_BODY)
                .isEmpty();
    }

    /** Creates and enables the table's triggers. That waits for its open writers, and blocks no reader. */
    void protectTable(String tableName) throws SQLException {
        enableTrigger(tableName, "statement", "BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE");
        // Logical replication and writes through a parent table fire only row triggers.
        enableTrigger(tableName, "row", "AFTER INSERT OR UPDATE OR DELETE");
    }

    /** Returns the versions of the catalog rows of the tables' columns, their children, their guard triggers and the function of those. */
    String fetchSignature(List<String> tableNames) throws SQLException {
        return queryRows(connection, """
                SELECT concat_ws('/', relation::oid,
                    ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = relation AND attnum > 0 ORDER BY attnum),
                    ARRAY(SELECT xmin FROM pg_inherits WHERE inhparent = relation ORDER BY inhrelid),
                    ARRAY(SELECT concat_ws(':', t.oid, t.xmin, p.xmin) FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid
                        WHERE tgrelid = relation AND starts_with(tgname, ?) ORDER BY t.oid))
                FROM unnest(?::text[]) WITH ORDINALITY AS target(name, ordinal), to_regclass(name) AS relation
                ORDER BY ordinal""", row -> row.getString(1), TRIGGER_PREFIX, tableNames.toArray(String[]::new))
                .toString();
    }

    private void enableTrigger(String tableName, String level, String events) throws SQLException {
        record Trigger(String name, boolean exists, boolean isEnabled) {}
        Trigger trigger = queryRows(
                        connection,
                        """
                SELECT name, tgname IS NOT NULL, tgenabled = 'A'
                FROM to_regclass(?) AS relation CROSS JOIN concat(?::text, relation::oid) AS name
                    LEFT JOIN pg_trigger ON tgrelid = relation AND tgname = name""",
                        row -> new Trigger(row.getString(1), row.getBoolean(2), row.getBoolean(3)),
                        tableName,
                        TRIGGER_PREFIX + level + "_")
                .getFirst();
        if (!trigger.exists) {
            // Foreign keys' actions and users' triggers write in the sink's own session, at a depth above 0.
            executeUpdate(connection, """
                    CREATE TRIGGER %s %s ON %s FOR EACH %s
                    WHEN (current_setting('lockstep.is_sink', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0)
                    EXECUTE FUNCTION %s""".formatted(trigger.name, events, tableName, level, functionName));
        }
        if (!trigger.isEnabled) {
            executeUpdate(connection, "ALTER TABLE %s ENABLE ALWAYS TRIGGER %s".formatted(tableName, trigger.name));
        }
    }
}
