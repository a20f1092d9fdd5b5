package dev.lockstep.conformance.suites;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import io.trino.tpch.LineItem;
import io.trino.tpch.Order;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The 22 TPC-H queries as views under updates. Each transaction deletes an order of the first half with its
 * line items, and inserts a copy of one of the second half under an unused key.
 */
final class TpchWorkload implements Workload {
    /** The generator uses only the first 8 of every 32 order keys. */
    private static final long NEW_KEY_OFFSET = 8;

    private final double scale;

    TpchWorkload(double scale) {
        this.scale = scale;
    }

    @Override
    public String getSchemaSql() {
        return TpchTable.getTables().stream()
                .map(table -> TpchSql.formatDefinition(table) + ";")
                .collect(Collectors.joining());
    }

    @Override
    public String getViewsSql() {
        StringBuilder script = new StringBuilder();
        for (int number = 1; number <= TpchSql.QUERY_COUNT; number++) {
            List<String> statements = TpchSql.readQuery(number);
            statements
                    .subList(0, statements.size() - 1)
                    .forEach(definition -> script.append(definition).append(";\n"));
            script.append("CREATE MATERIALIZED VIEW q%d AS %s;\n".formatted(number, statements.getLast()));
        }
        return script.toString();
    }

    @Override
    public double getPeakRate() {
        return 10_000;
    }

    @Override
    public TransactionGenerator createLoadGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount) {
        Iterator<Consumer<TransactionBuffer>> inserts = Iterators.concat(TpchTable.getTables().reversed().stream()
                .map(table -> iterateInserts(table, tables.apply(table.getTableName()), partIndex, partCount))
                .iterator());
        return (buffer, _) -> {
            boolean hasRows = inserts.hasNext();
            Iterators.limit(inserts, 1000).forEachRemaining(insert -> insert.accept(buffer));
            return hasRows;
        };
    }

    private <E extends TpchEntity> Iterator<Consumer<TransactionBuffer>> iterateInserts(
            TpchTable<E> table, TableDefinition definition, int partIndex, int partCount) {
        ChangeShape shape = ChangeShape.forInsert(definition);
        return Iterators.transform(
                table.createGenerator(scale, partIndex + 1, partCount).iterator(),
                entity -> buffer -> buffer.addChange(shape, toWords(table, entity, buffer)));
    }

    @Override
    public TransactionGenerator createTrafficGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount, double rate) {
        Orders deleted = new Orders(scale, 2 * partIndex + 1, 2 * partCount);
        Orders copied = new Orders(scale, 2 * partIndex + 2, 2 * partCount);
        return (buffer, _) -> {
            deleted.visitNextOrder(
                    buffer,
                    (name, words) -> buffer.addChange(
                            ChangeShape.forDelete(tables.apply(name)),
                            tables.apply(name).primaryKey().stream()
                                    .mapToLong(column -> words[column])
                                    .toArray()));
            copied.visitNextOrder(buffer, (name, words) -> {
                words[0] += NEW_KEY_OFFSET;
                buffer.addChange(ChangeShape.forInsert(tables.apply(name)), words);
            });
            return true;
        };
    }

    /** One part of the orders, each with its line items. The order key is the first column of both tables. */
    private record Orders(Iterator<Order> orders, PeekingIterator<LineItem> items) {
        Orders(double scale, int part, int partCount) {
            this(
                    TpchTable.ORDERS.createGenerator(scale, part, partCount).iterator(),
                    Iterators.peekingIterator(TpchTable.LINE_ITEM
                            .createGenerator(scale, part, partCount)
                            .iterator()));
        }

        void visitNextOrder(TransactionBuffer buffer, BiConsumer<String, long[]> rowVisitor) {
            Order order = orders.next();
            rowVisitor.accept("orders", toWords(TpchTable.ORDERS, order, buffer));
            while (items.hasNext() && items.peek().getOrderKey() == order.getOrderKey()) {
                rowVisitor.accept("lineitem", toWords(TpchTable.LINE_ITEM, items.next(), buffer));
            }
        }
    }

    private static <E extends TpchEntity> long[] toWords(TpchTable<E> table, E entity, TransactionBuffer buffer) {
        return table.getColumns().stream()
                .mapToLong(column -> toWord(column, entity, buffer.getPool()))
                .toArray();
    }

    private static <E extends TpchEntity> long toWord(TpchColumn<E> column, E entity, ValuePool pool) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> column.getIdentifier(entity);
            case INTEGER -> column.getInteger(entity);
            case DATE -> column.getDate(entity);
            case DOUBLE -> Math.round(column.getDouble(entity) * 100);
            case VARCHAR -> TextWords.fromString(column.getString(entity), pool);
        };
    }
}
