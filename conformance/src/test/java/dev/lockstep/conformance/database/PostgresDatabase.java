package dev.lockstep.conformance.database;

import com.google.common.base.Ascii;
import dev.lockstep.conformance.database.QueryResult.Failed;
import dev.lockstep.conformance.database.QueryResult.Succeeded;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.sql.query.TypeNames;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import dev.lockstep.testing.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** An empty schema of its own in the shared PostgreSQL server. */
public final class PostgresDatabase implements SqlDatabase {
    private static final AtomicInteger SCHEMA_COUNT = new AtomicInteger();

    private final String schemaName = "conformance_" + SCHEMA_COUNT.incrementAndGet();
    private final Connection connection;

    public PostgresDatabase() {
        try {
            connection = PostgresServer.getShared().connect("postgres");
        } catch (SQLException exception) {
            throw new IllegalStateException(exception);
        }
        execute("""
                CREATE SCHEMA %1$s; SET search_path = %1$s, pg_catalog; SET conformance.now = 'epoch';
                CREATE FUNCTION now() RETURNS timestamptz STABLE RETURN current_setting('conformance.now')::timestamptz""".formatted(schemaName));
    }

    /** Sets the result of {@code now()}, which this schema overrides. */
    void setTime(Instant time) {
        execute("SET conformance.now = '%s'".formatted(time));
    }

    @Override
    public void execute(String script) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(script);
        } catch (SQLException exception) {
            throw new IllegalStateException("PostgreSQL failed on " + Ascii.truncate(script, 2000, "..."), exception);
        }
    }

    @Override
    public QueryResult query(String sql) {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql)
                    ? readRows(statement.getResultSet())
                    : new Succeeded(List.of(), List.of(), List.of());
        } catch (SQLException exception) {
            return new Failed(exception.getSQLState(), exception.getMessage());
        }
    }

    /** Returns the number of a query's columns without running it. */
    int countColumns(String query) {
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            return statement.getMetaData().getColumnCount();
        } catch (SQLException exception) {
            throw new IllegalStateException("PostgreSQL failed on " + query, exception);
        }
    }

    private static Succeeded readRows(ResultSet results) throws SQLException {
        ResultSetMetaData metadata = results.getMetaData();
        List<String> names = new ArrayList<>();
        List<TypeKind> kinds = new ArrayList<>();
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
            names.add(metadata.getColumnLabel(column));
            kinds.add(findKind(metadata.getColumnTypeName(column)));
        }
        List<List<String>> rows = new ArrayList<>();
        while (results.next()) {
            List<String> row = new ArrayList<>();
            for (int column = 1; column <= names.size(); column++) {
                row.add(results.getString(column));
            }
            rows.add(row);
        }
        return new Succeeded(names, kinds, rows);
    }

    private static TypeKind findKind(String typeName) {
        try {
            return TypeNames.resolve(new TypeName(typeName, List.of())).kind();
        } catch (LockstepException unsupportedType) {
            return TypeKind.UNKNOWN;
        }
    }

    @Override
    public void close() {
        try (var _ = connection) {
            execute("DROP SCHEMA %s CASCADE".formatted(schemaName));
        } catch (SQLException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
