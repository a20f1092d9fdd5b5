package dev.lockstep.conformance.suites;

import com.google.common.io.Resources;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The tables and queries of TPC-H as SQL text. */
final class TpchSql {
    static final int QUERY_COUNT = 22;

    private static final Map<String, String> PRIMARY_KEYS =
            Map.of("lineitem", "l_orderkey, l_linenumber", "partsupp", "ps_partkey, ps_suppkey");

    private TpchSql() {}

    /** Returns the definitions that a query needs, and then the query. */
    static List<String> readQuery(int number) {
        try {
            String text = Resources.toString(
                    Resources.getResource("io/trino/tpch/queries/q" + number + ".sql"), StandardCharsets.UTF_8);
            return SqlParser.parse(text).stream().map(ParsedStatement::text).toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static String formatDefinition(TpchTable<?> table) {
        String columns = table.getColumns().stream()
                .map(column -> column.getColumnName() + " " + getTypeName(column) + " NOT NULL")
                .collect(Collectors.joining(", "));
        String primaryKey = PRIMARY_KEYS.getOrDefault(
                table.getTableName(), table.getColumns().getFirst().getColumnName());
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s))".formatted(table.getTableName(), columns, primaryKey);
    }

    private static String getTypeName(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "bigint";
            case INTEGER -> "integer";
            case DATE -> "date";
            case DOUBLE -> "numeric(15,2)";
            case VARCHAR -> "text";
        };
    }
}
