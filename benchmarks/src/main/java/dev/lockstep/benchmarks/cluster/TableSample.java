package dev.lockstep.benchmarks.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableRetention;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows that a table must hold for the keys of a {@link KeySample}, which narrows as the table grows. */
final class TableSample {
    static final int MAX_ROW_COUNT = 100_000;

    private final TableDefinition table;
    private final @Nullable TableRetention retention;
    private final List<Expression> defaults;
    private final ValuePool pool = new ValuePool();
    private final Map<List<@Nullable Object>, List<@Nullable Object>> rowsByKey = new HashMap<>();
    private final List<List<@Nullable Object>> keylessRows = new ArrayList<>();
    private KeySample keys;

    /** @param table the cluster's table, whose id differs from that of {@code declared} */
    TableSample(TableDefinition table, CatalogTable declared) {
        this.table = table;
        this.retention = declared.retention();
        this.defaults = declared.defaults();
        this.keys = KeySample.selectAll(table);
    }

    TableDefinition getTable() {
        return table;
    }

    KeySample getKeys() {
        return keys;
    }

    String formatQuery() {
        return "SELECT * FROM %s WHERE %s".formatted(KeySample.quoteName(table.name()), keys.formatPredicate());
    }

    /** Halves the sample, and returns false if it is at its minimum. */
    boolean narrowSample() {
        if (!keys.canNarrow()) {
            return false;
        }
        keys = keys.narrow();
        rowsByKey.values().removeIf(row -> !keys.contains(row.get(keys.columnIndex())));
        keylessRows.removeIf(row -> !keys.contains(row.get(keys.columnIndex())));
        return true;
    }

    void insertRow(List<@Nullable Object> row) {
        if (!keys.contains(row.get(keys.columnIndex()))) {
            return;
        }
        if (table.hasPrimaryKey()) {
            rowsByKey.put(table.primaryKey().stream().map(row::get).toList(), new ArrayList<>(row));
        } else {
            keylessRows.add(row);
        }
        if (rowsByKey.size() + keylessRows.size() > MAX_ROW_COUNT) {
            narrowSample();
        }
    }

    /** Applies a change, whose {@code values} are its words. */
    void applyChange(ChangeShape shape, List<@Nullable Object> values, long timestamp) {
        switch (shape.getKind()) {
            case INSERT -> insertRow(fillDefaults(shape, values, timestamp));
            case DELETE -> rowsByKey.remove(values);
            case UPDATE -> updateRow(shape, values, timestamp);
            default -> throw new IllegalArgumentException("a workload cannot send kind=" + shape.getKind());
        }
    }

    Multiset<List<@Nullable Object>> listRows(long timestamp) {
        Multiset<List<@Nullable Object>> rows = HashMultiset.create(keylessRows);
        rows.addAll(rowsByKey.values());
        rows.elementSet().removeIf(row -> isExpired(row, timestamp));
        return rows;
    }

    /** An insert has a placeholder in each of its set columns, whose default depends on the commit timestamp. */
    private List<@Nullable Object> fillDefaults(ChangeShape shape, List<@Nullable Object> row, long timestamp) {
        for (int column : shape.getSetColumns()) {
            long word = Evaluator.evaluateConstant(Expressions.bindNow(defaults.get(column), timestamp), pool);
            row.set(column, Values.toObject(word, table.columns().get(column).type(), pool));
            pool.sweep();
        }
        return row;
    }

    private void updateRow(ChangeShape shape, List<@Nullable Object> values, long timestamp) {
        int valueIndex = table.primaryKey().size();
        List<@Nullable Object> row = rowsByKey.get(values.subList(0, valueIndex));
        if (row == null || isExpired(row, timestamp)) {
            return;
        }
        for (int column : shape.getSetColumns()) {
            row.set(column, values.get(valueIndex++));
        }
        for (int column : shape.getAddColumns()) {
            row.set(column, addValues(row.get(column), values.get(valueIndex++)));
        }
    }

    private static @Nullable Object addValues(@Nullable Object value, @Nullable Object amount) {
        if (value == null || amount == null) {
            return null;
        }
        return switch (value) {
            case Long integer -> Long.valueOf(integer + (Long) amount);
            case Double real -> Double.valueOf(real + (Double) amount);
            default -> ((BigDecimal) value).add((BigDecimal) amount);
        };
    }

    private boolean isExpired(List<@Nullable Object> row, long timestamp) {
        Object value = retention == null ? null : row.get(retention.columnIndex());
        if (retention == null || value == null) {
            return false;
        }
        Instant time = value instanceof LocalDateTime local ? local.toInstant(ZoneOffset.UTC) : (Instant) value;
        return !time.isAfter(Instant.EPOCH.plus(retention.getCutoffMicros(timestamp), ChronoUnit.MICROS))
                && (time.isBefore(Instant.EPOCH)
                        || retention.hasExpired(ChronoUnit.MICROS.between(Instant.EPOCH, time), timestamp));
    }
}
