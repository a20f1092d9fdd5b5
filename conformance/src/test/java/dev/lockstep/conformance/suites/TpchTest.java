package dev.lockstep.conformance.suites;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import dev.lockstep.conformance.database.ViewComparison;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The 22 TPC-H queries as views that exist before the load, compared after the load, deletes and updates. */
class TpchTest {
    private static final double SCALE = Double.parseDouble(System.getProperty("lockstep.tpch.scale", "0.01"));
    private static final int QUERY_COUNT = 22;
    private static final int ROWS_PER_INSERT = 5000;
    private static final Map<String, String> PRIMARY_KEYS =
            Map.of("lineitem", "l_orderkey, l_linenumber", "partsupp", "ps_partkey, ps_suppkey");

    @Test
    void agreesWithPostgres() throws IOException {
        try (ViewComparison comparison = new ViewComparison(4)) {
            TpchTable.getTables().forEach(table -> comparison.execute(formatDefinition(table)));
            for (int number = 1; number <= QUERY_COUNT; number++) {
                List<ParsedStatement> statements = SqlParser.parse(Resources.toString(
                        Resources.getResource("io/trino/tpch/queries/q" + number + ".sql"), StandardCharsets.UTF_8));
                statements
                        .subList(0, statements.size() - 1)
                        .forEach(definition -> comparison.execute(definition.text()));
                comparison.createView(statements.getLast().text());
            }
            TpchTable.getTables().forEach(table -> loadTable(table, comparison));
            comparison
                    .getPostgres()
                    .execute(
                            "CREATE INDEX ON lineitem (l_partkey); CREATE INDEX ON orders (o_custkey); ANALYZE lineitem, orders, customer, part, partsupp, supplier, nation, region");
            comparison.compareViews("after the load");
            comparison.execute("""
                    DELETE FROM lineitem WHERE l_orderkey % 5 = 0 OR l_linenumber = 3; DELETE FROM orders WHERE o_orderkey % 10 = 0;
                    DELETE FROM partsupp WHERE ps_availqty % 7 = 0; DELETE FROM customer WHERE c_custkey % 11 = 0;
                    DELETE FROM part WHERE p_partkey % 13 = 0; DELETE FROM supplier WHERE s_suppkey % 9 = 0""");
            comparison.compareViews("after deletes");
            comparison.execute("""
                    UPDATE lineitem SET l_quantity = l_quantity + 20, l_shipdate = l_shipdate + 90 WHERE l_orderkey % 3 = 0;
                    UPDATE supplier SET s_nationkey = (s_nationkey + 1) % 25 WHERE s_suppkey % 2 = 0""");
            comparison.compareViews("after updates");
            comparison.compareAdHocQueries();

            assertThat(comparison.getMismatches()).isEmpty();
            assertThat(comparison.getNonemptyQueryCount()).isEqualTo(QUERY_COUNT);
        }
    }

    private static String formatDefinition(TpchTable<?> table) {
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

    private static <E extends TpchEntity> void loadTable(TpchTable<E> table, ViewComparison comparison) {
        for (List<E> entities : Iterables.partition(table.createGenerator(SCALE, 1, 1), ROWS_PER_INSERT)) {
            comparison.insertRows(
                    table.getTableName(),
                    entities.stream()
                            .map(entity -> table.getColumns().stream()
                                    .map(column -> formatValue(column, entity))
                                    .toList())
                            .toList());
        }
    }

    private static <E extends TpchEntity> String formatValue(TpchColumn<E> column, E entity) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> Long.toString(column.getIdentifier(entity));
            case INTEGER -> Integer.toString(column.getInteger(entity));
            case DATE -> LocalDate.ofEpochDay(column.getDate(entity)).toString();
            case DOUBLE -> Double.toString(column.getDouble(entity));
            case VARCHAR -> column.getString(entity);
        };
    }
}
