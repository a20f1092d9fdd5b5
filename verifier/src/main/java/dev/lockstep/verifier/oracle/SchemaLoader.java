package dev.lockstep.verifier.oracle;

import com.google.common.base.Ascii;
import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.model.Schema;
import dev.lockstep.verifier.model.Table;
import dev.lockstep.verifier.model.View;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.Parser;

/** Creates a workload's relations in PostgreSQL, which describes them, and adds the verifier's own relations. */
final class SchemaLoader {
    private static final Pattern TABLE = Pattern.compile("(?is)CREATE\\s+TABLE\\s+(?:IF\\s+NOT\\s+EXISTS\\s+)?(\\w+)");
    private static final Pattern VIEW = Pattern.compile(
            "(?is)CREATE\\s+(MATERIALIZED\\s+)?VIEW\\s+(?:IF\\s+NOT\\s+EXISTS\\s+)?(\\w+)\\s*(\\([^)]*\\))?\\s*(?:WITH\\s*\\([^)]*\\)\\s*)?AS\\b(.*)");
    private static final Pattern COMMENT_LINE = Pattern.compile("(?m)^\\s*--.*$");
    private static final Pattern CURRENT_TIME =
            Pattern.compile("(?i)\\b(now\\(\\)|(current_timestamp|localtimestamp|current_date)\\b)");

    private final Connection connection;
    private final List<Table> tables = new ArrayList<>();
    private final List<View> views = new ArrayList<>();
    private final List<String> statements = new ArrayList<>();
    private final List<String> viewStatements = new ArrayList<>();

    SchemaLoader(Connection connection) {
        this.connection = connection;
    }

    Schema loadSchema(String script) throws SQLException {
        String text = COMMENT_LINE
                .matcher(OrderWitness.DEFINITION + script.replace("\uFEFF", ""))
                .replaceAll("");
        for (var query : Parser.parseJdbcSql(text, true, false, true, false, false)) {
            if (!query.nativeSql.isBlank()) {
                loadStatement(query.nativeSql.strip());
            }
        }
        for (Table table : tables) {
            addInternalView(
                    Schema.getMirrorName(table.name()),
                    View.Kind.MIRROR,
                    "SELECT * FROM " + table.name(),
                    table.columns());
        }
        addInternalView(
                "verify_missed_updates",
                View.Kind.MISSED_UPDATES,
                "SELECT commit_timestamp, table_name FROM lockstep.missed_updates",
                List.of(new Column("commit_timestamp", "int8"), new Column("table_name", "text")));
        return new Schema(tables, views, statements);
    }

    /** Returns the statements that have created the views in PostgreSQL. */
    List<String> getViewStatements() {
        return viewStatements;
    }

    private void loadStatement(String text) throws SQLException {
        statements.add(text);
        Matcher table = TABLE.matcher(text);
        Matcher view = VIEW.matcher(text);
        if (table.lookingAt()) {
            executeStatement(text);
            String name = Ascii.toLowerCase(table.group(1));
            tables.add(new Table(name, describeColumns(name, true), describeKey(name)));
        } else if (view.matches()) {
            String name = Ascii.toLowerCase(view.group(2));
            String columnNames = Objects.requireNonNullElse(view.group(3), "");
            String query = "SELECT * FROM (%s\n) AS definition %s".formatted(view.group(4), columnNames);
            viewStatements.add("CREATE VIEW %s AS %s".formatted(name, replaceCurrentTime(query)));
            executeStatement(viewStatements.getLast());
            if (view.group(1) != null) {
                views.add(new View(views.size(), name, View.Kind.QUERY, query, describeColumns(name, false)));
            }
        } else {
            throw new IllegalArgumentException(
                    "statement=%s is not CREATE TABLE or CREATE [MATERIALIZED] VIEW".formatted(text));
        }
    }

    private void addInternalView(String name, View.Kind kind, String query, List<Column> columns) {
        views.add(new View(views.size(), name, kind, query, columns));
        statements.add("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, query));
    }

    private static String replaceCurrentTime(String query) {
        return CURRENT_TIME.matcher(query).replaceAll(match -> switch (Ascii.toLowerCase(match.group())) {
            case "localtimestamp" -> "CAST(logical_now() AS timestamp)";
            case "current_date" -> "CAST(logical_now() AS date)";
            default -> "logical_now()";
        });
    }

    private List<Column> describeColumns(String relationName, boolean isTable) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT * FROM " + relationName + " LIMIT 0")) {
            ResultSetMetaData metadata = result.getMetaData();
            List<Column> columns = new ArrayList<>();
            for (int index = 1; index <= metadata.getColumnCount(); index++) {
                int scale = isTable && metadata.getPrecision(index) > 0 ? metadata.getScale(index) : Column.NO_SCALE;
                columns.add(new Column(
                        metadata.getColumnName(index),
                        metadata.getColumnTypeName(index),
                        metadata.getPrecision(index),
                        scale));
            }
            return columns;
        }
    }

    private List<String> describeKey(String tableName) throws SQLException {
        try (ResultSet result = connection.getMetaData().getPrimaryKeys(null, connection.getSchema(), tableName)) {
            List<String> names = new ArrayList<>();
            while (result.next()) {
                names.add(result.getString("COLUMN_NAME"));
            }
            return names;
        }
    }

    private void executeStatement(String text) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(text);
        }
    }
}
