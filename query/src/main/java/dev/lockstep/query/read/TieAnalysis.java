package dev.lockstep.query.read;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells whether a plan's result may depend on how its top-k and window operators break ties. They do so on the columns that the
 * optimizer keeps, which differ between a view and a query that inlines it.
 */
record TieAnalysis(Catalog catalog) {
    /** Returns false only if every order of tied rows gives the same result. */
    boolean dependsOnTieOrder(LogicalPlan plan) {
        return LogicalPlans.listNodes(plan).stream().anyMatch(node -> switch (node) {
            case LogicalPlan.TopK topK ->
                !LogicalPlans.keepsAllRows(topK) && !isTotalOrder(topK.input(), topK.partitionKeys(), topK.ordering());
            case LogicalPlan.Window window ->
                !window.calls().stream().allMatch(TieAnalysis::isEqualForPeers)
                        && !isTotalOrder(window.input(), window.partitionKeys(), window.ordering());
            default -> false;
        });
    }

    private static boolean isEqualForPeers(WindowCall call) {
        WindowFrame frame = call.frame();
        return switch (call.function()) {
            case RANK, DENSE_RANK -> true;
            case COUNT, SUM, MIN, MAX ->
                frame.unit() != WindowFrame.Unit.ROWS
                        || (frame.start() instanceof WindowFrame.Unbounded
                                && frame.end() instanceof WindowFrame.Unbounded);
            case ROW_NUMBER, LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE, STRING_AGG -> false;
        };
    }

    /** A sort key such as a numeric, whose equal values may differ in their scale, does not determine its column. */
    private boolean isTotalOrder(LogicalPlan input, List<Expression> partitionKeys, List<SortKey> ordering) {
        Stream<Expression> sortKeys = ordering.stream()
                .map(SortKey::expression)
                .filter(key -> Calls.normalizeKey(key).equals(key));
        return determinesRow(input, collectColumns(Stream.concat(partitionKeys.stream(), sortKeys)));
    }

    /** Returns true only if rows of {@code plan} that are identical in {@code columns} are identical in all. */
    private boolean determinesRow(LogicalPlan plan, Set<Integer> columns) {
        return containsPrefix(columns, plan.getColumnCount())
                || switch (plan) {
                    case LogicalPlan.TableScan scan ->
                        catalog.getRelation(scan.tableId()) instanceof CatalogTable table
                                && table.definition().hasPrimaryKey()
                                && columns.containsAll(table.definition().primaryKey());
                    case LogicalPlan.Aggregate aggregate ->
                        containsPrefix(columns, aggregate.groupKeys().size());
                    case LogicalPlan.Project project -> {
                        Set<Integer> inputColumns =
                                collectColumns(columns.stream().map(project.expressions()::get));
                        yield project.expressions().stream()
                                        .flatMapToInt(value -> Expressions.getReferencedColumns(value).stream())
                                        .allMatch(inputColumns::contains)
                                || determinesRow(project.input(), inputColumns);
                    }
                    case LogicalPlan.Filter filter -> determinesRow(filter.input(), columns);
                    case LogicalPlan.TopK topK -> determinesRow(topK.input(), columns);
                    default -> false;
                };
    }

    private static boolean containsPrefix(Set<Integer> columns, int columnCount) {
        return IntStream.range(0, columnCount).allMatch(columns::contains);
    }

    /** Returns the indexes of the {@code expressions} that are plain column references. */
    private static Set<Integer> collectColumns(Stream<Expression> expressions) {
        return expressions
                .filter(ColumnReference.class::isInstance)
                .map(expression -> ((ColumnReference) expression).index())
                .collect(Collectors.toSet());
    }
}
