package dev.lockstep.verifier.oracle;

import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A PostgreSQL schema that shadows the oracle's while cells are overflowed. Each table with such a cell is a view here, which casts
 * exact sums to the columns' types. So exactly the queries that evaluate the cell fail.
 */
record OverflowSchema(Connection connection, String name, String baseName) {
    private static final String GROUPING_ERROR = "42803";

    /** Returns the name of the table that holds the exact rows of {@code tableName}. */
    String getExactName(String tableName) {
        return name + ".verify_exact_" + tableName;
    }

    void dropSchema() throws SQLException {
        executeStatement("DROP SCHEMA IF EXISTS " + name + " CASCADE");
    }

    /** Shadows {@code tables}, and then the workload's views by {@code viewStatements}. */
    void createSchema(List<Table> tables, List<String> viewStatements) throws SQLException {
        executeStatement("CREATE SCHEMA " + name);
        for (Table table : tables) {
            shadowTable(table);
        }
        executeStatement("SET search_path = %s, %s".formatted(name, baseName));
        for (String text : viewStatements) {
            try {
                executeStatement(text);
            } catch (SQLException failure) {
                // A view has no primary key to group by. The base schema's view then serves, with 0 in the cell.
                if (!GROUPING_ERROR.equals(failure.getSQLState())) {
                    throw failure;
                }
            }
        }
        executeStatement("SET search_path = " + baseName);
    }

    private void shadowTable(Table table) throws SQLException {
        String exactName = getExactName(table.name());
        executeStatement("CREATE TABLE %s (LIKE %s)".formatted(exactName, table.name()));
        for (Column column : table.columns()) {
            if (isBounded(column)) {
                executeStatement("ALTER TABLE %s ALTER \"%s\" TYPE numeric".formatted(exactName, column.name()));
            }
        }
        String columns =
                table.columns().stream().map(OverflowSchema::castColumn).collect(Collectors.joining(", "));
        executeStatement("CREATE VIEW %s.%s AS SELECT %s FROM %s".formatted(name, table.name(), columns, exactName));
    }

    private static boolean isBounded(Column column) {
        return column.isInteger() || (column.type().equals("numeric") && column.scale() != Column.NO_SCALE);
    }

    private static String castColumn(Column column) {
        String quoted = '"' + column.name() + '"';
        String type =
                column.isInteger() ? column.type() : "numeric(%d, %d)".formatted(column.precision(), column.scale());
        return isBounded(column) ? "CAST(%s AS %s) AS %s".formatted(quoted, type, quoted) : quoted;
    }

    private void executeStatement(String text) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(text);
        }
    }
}
