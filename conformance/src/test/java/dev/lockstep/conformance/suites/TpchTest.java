package dev.lockstep.conformance.suites;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.lockstep.conformance.database.ViewComparison;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The 22 TPC-H queries as views that exist before the load, compared after the load, deletes and updates. */
class TpchTest {
    private static final double SCALE = Double.parseDouble(System.getProperty("lockstep.tpch.scale", "0.01"));
    private static final int ROWS_PER_INSERT = 5000;

    @Test
    void agreesWithPostgres() {
        try (ViewComparison comparison = new ViewComparison(4)) {
            TpchTable.getTables().forEach(table -> comparison.execute(TpchSql.formatDefinition(table)));
            for (int number = 1; number <= TpchSql.QUERY_COUNT; number++) {
                List<String> statements = TpchSql.readQuery(number);
                statements.subList(0, statements.size() - 1).forEach(comparison::execute);
                comparison.createView(statements.getLast());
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
            assertThat(comparison.getNonemptyQueryCount()).isEqualTo(TpchSql.QUERY_COUNT);
        }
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
