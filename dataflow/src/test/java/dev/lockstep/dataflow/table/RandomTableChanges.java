package dev.lockstep.dataflow.table;

import static dev.lockstep.expression.binding.Calls.bind;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.RowRule;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Random changes of every kind to a keyed and a keyless table, and the rows that they must leave. */
final class RandomTableChanges {
    private static final List<Column> COLUMNS = List.of(
            new Column("amount", DataType.BIGINT, false),
            new Column("name", DataType.TEXT, false),
            new Column("id", DataType.BIGINT, false));

    static final TableDefinition KEYED = new TableDefinition(1, "keyed", COLUMNS, List.of(2, 1));
    static final TableDefinition KEYLESS = new TableDefinition(2, "keyless", COLUMNS, List.of());

    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final Map<Key, Long> amountByKey = new HashMap<>();
    private final List<List<Object>> keylessRows = new ArrayList<>();
    private final Random random;
    private final int idCount;
    private int missedCount;

    private record Key(long id, String name) {}

    RandomTableChanges(Random random, int idCount) {
        this.random = random;
        this.idCount = idCount;
    }

    static Expression isEqual(int column, Object value) {
        return bind(
                ScalarFunction.EQUAL,
                refer(column),
                new Expression.Literal(value, refer(column).type()));
    }

    /** Returns a segment whose first {@code skipCount} transactions would empty the tables. */
    ChangeSegment generateSegment(int skipCount, int changeCount) {
        for (int index = 0; index < skipCount; index++) {
            builder.addChange(ChangeShape.forDeleteWhere(index == 0 ? KEYED : KEYLESS, Expressions.TRUE));
            builder.commitTransaction();
        }
        for (int index = 0; index < changeCount; index++) {
            if (random.nextInt(idCount) == 0) {
                addPredicateChange(random.nextInt(20));
            } else {
                addRowChange(new Key(random.nextInt(idCount), random.nextBoolean() ? "a" : "a long name"));
            }
            builder.commitTransaction();
        }
        return builder.buildSegment();
    }

    Multiset<List<Object>> getRows(TableDefinition table) {
        Multiset<List<Object>> rows = HashMultiset.create();
        if (table.hasPrimaryKey()) {
            amountByKey.forEach((key, amount) -> rows.add(List.of(amount, key.name(), key.id())));
        } else {
            rows.addAll(keylessRows);
        }
        return rows;
    }

    int getMissedCount() {
        return missedCount;
    }

    private void addRowChange(Key key) {
        long amount = random.nextInt(20);
        long name = TextWords.fromString(key.name(), builder.getPool());
        switch (random.nextInt(8)) {
            case 0 -> {
                builder.addChange(ChangeShape.forInsert(KEYED), amount, name, key.id());
                amountByKey.put(key, amount);
            }
            case 1 -> {
                RowRule rule = assignAmount(bind(ScalarFunction.ADD, refer(0), refer(3)), Expressions.TRUE);
                builder.addChange(ChangeShape.forInsertOnConflict(KEYED, rule), amount, name, key.id());
                amountByKey.merge(key, amount, Long::sum);
            }
            case 2 -> {
                builder.addChange(ChangeShape.forUpdate(KEYED, List.of(0), List.of()), key.id(), name, amount);
                missedCount += amountByKey.replace(key, amount) == null ? 1 : 0;
            }
            case 3 -> {
                builder.addChange(ChangeShape.forUpdate(KEYED, List.of(), List.of(0)), key.id(), name, amount);
                missedCount += amountByKey.computeIfPresent(key, (_, old) -> old + amount) == null ? 1 : 0;
            }
            case 4 -> {
                builder.addChange(
                        ChangeShape.forUpdateByRule(KEYED, assignAmount(refer(2), Expressions.TRUE)), key.id(), name);
                missedCount += amountByKey.replace(key, key.id()) == null ? 1 : 0;
            }
            case 5 -> {
                builder.addChange(ChangeShape.forDelete(KEYED), key.id(), name);
                amountByKey.remove(key);
            }
            default -> {
                builder.addChange(ChangeShape.forInsert(KEYLESS), amount, name, key.id());
                keylessRows.add(List.of(amount, key.name(), key.id()));
            }
        }
    }

    private void addPredicateChange(long amount) {
        boolean isDelete = random.nextBoolean();
        for (TableDefinition table : List.of(KEYED, KEYLESS)) {
            builder.addChange(
                    isDelete
                            ? ChangeShape.forDeleteWhere(table, isEqual(0, amount))
                            : ChangeShape.forUpdateWhere(table, assignAmount(refer(2), isEqual(0, amount))));
        }
        if (isDelete) {
            amountByKey.values().removeIf(value -> value == amount);
            keylessRows.removeIf(row -> row.getFirst().equals(amount));
        } else {
            amountByKey.replaceAll((key, value) -> value == amount ? key.id() : value);
            keylessRows.replaceAll(
                    row -> row.getFirst().equals(amount) ? List.of(row.get(2), row.get(1), row.get(2)) : row);
        }
    }

    private static RowRule assignAmount(Expression value, Expression predicate) {
        return new RowRule(List.of(new RowRule.Assignment(0, value)), predicate);
    }

    private static Expression refer(int column) {
        return new Expression.ColumnReference(
                column, COLUMNS.get(column % COLUMNS.size()).type());
    }
}
