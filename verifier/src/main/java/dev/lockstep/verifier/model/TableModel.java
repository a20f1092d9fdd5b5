package dev.lockstep.verifier.model;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The contents of one table under the documented semantics of inserts, updates and deletes. */
public final class TableModel {
    private final Table table;
    private final Set<String> keyNames;
    private final Consumer<Row> rowListener;
    private final Predicate<Row> filter;
    private final ZSet rows = new ZSet();
    private final Map<List<String>, Row> rowsByKey = new HashMap<>();

    /** By key, the names of the columns that are in error. An overflowed cell keeps its exact sum in {@link #rows}. */
    private final SetMultimap<List<String>, String> overflowedColumns = HashMultimap.create();

    private Digest filteredDigest = Digest.EMPTY;

    /** {@code rowListener} gets each row that is inserted or deleted, and {@code filter} selects those of {@link #getFilteredDigest}. */
    public TableModel(Table table, Predicate<Row> filter, Consumer<Row> rowListener) {
        this.table = table;
        this.filter = filter;
        this.rowListener = rowListener;
        this.keyNames = Set.copyOf(table.keyNames());
    }

    public ZSet getRows() {
        return rows;
    }

    public Digest getFilteredDigest() {
        return filteredDigest;
    }

    /** Returns a copy of the rows that PostgreSQL can store, in which each overflowed cell is 0. */
    public ZSet copyStorableRows() {
        if (!hasOverflow()) {
            return rows.copy();
        }
        ZSet storable = new ZSet();
        rows.getWeights().forEach((row, weight) -> {
            List<String> values = new ArrayList<>(row.values());
            overflowedColumns.get(getKey(row)).forEach(name -> values.set(table.getColumnIndex(name), "0"));
            storable.add(Row.create(values), weight);
        });
        return storable;
    }

    /** Returns a model with the rows on which the effects of {@code changes} depend. */
    public TableModel copyRowsReadBy(List<Change> changes) {
        Map<Row, Long> matches = new HashMap<>();
        changes.stream()
                .filter(change -> change.table().equals(table.name()))
                .forEach(change -> matches.putAll(findRows(change)));
        TableModel copy = new TableModel(table, filter, _ -> {});
        matches.forEach((row, weight) -> {
            copy.insertRow(row, weight);
            copy.overflowedColumns.putAll(getKey(row), overflowedColumns.get(getKey(row)));
        });
        return copy;
    }

    /** Returns whether the effect of {@code change} depends on {@code row}. */
    public boolean isReadBy(Row row, Change change) {
        Map<String, String> condition = getCondition(change);
        return !condition.isEmpty() && createPredicate(condition).test(row);
    }

    /** Returns whether {@code change} adds to a cell that is out of range. */
    public boolean readsOverflow(Change change) {
        return findRows(change).keySet().stream()
                .anyMatch(row -> !Collections.disjoint(
                        overflowedColumns.get(getKey(row)), change.increments().keySet()));
    }

    /** Returns whether the sum of a cell is out of range. */
    public boolean hasOverflow() {
        return !overflowedColumns.isEmpty();
    }

    /**
     * What a change has done.
     *
     * @param isMissedUpdate whether it is an update of an absent primary key
     * @param failsInSql whether PostgreSQL would refuse it, as an insert of an existing key or an overflow
     */
    public record Effect(long rowCount, boolean isMissedUpdate, boolean failsInSql) {}

    public Effect applyChange(Change change) {
        if (change.operation() == Change.Operation.INSERT || change.operation() == Change.Operation.UPSERT) {
            Row row = Row.parse(
                    table.columns(),
                    index -> change.values().get(table.columns().get(index).name()));
            Row replaced = rowsByKey.get(getKey(row));
            if (replaced != null) {
                deleteRow(replaced, 1);
            }
            insertRow(row, 1);
            return new Effect(1, false, replaced != null && change.operation() == Change.Operation.INSERT);
        }
        boolean isUpdate = change.operation() == Change.Operation.UPDATE;
        Map<Row, Long> matches = findRows(change);
        boolean overflows = false;
        for (Map.Entry<Row, Long> match : matches.entrySet()) {
            if (isUpdate) {
                overflows |= updateRow(match.getKey(), match.getValue(), change);
            } else {
                deleteRow(match.getKey(), match.getValue());
            }
        }
        return new Effect(
                matches.values().stream().mapToLong(Long::longValue).sum(),
                isUpdate && keyNames.equals(change.key().keySet()) && matches.isEmpty(),
                overflows);
    }

    /** Returns the values that a row must have for {@code change} to read it. An insert without a key has none. */
    private Map<String, String> getCondition(Change change) {
        return change.operation() == Change.Operation.INSERT
                ? Maps.filterKeys(change.values(), keyNames::contains)
                : change.key();
    }

    private Map<Row, Long> findRows(Change change) {
        Map<String, String> condition = getCondition(change);
        if (condition.isEmpty()) {
            return Map.of();
        }
        return keyNames.equals(condition.keySet()) ? findByKey(condition) : findByPredicate(condition);
    }

    private Map<Row, Long> findByKey(Map<String, String> key) {
        Row row = rowsByKey.get(createKey(name -> getColumn(name).canonicalize(key.get(name))));
        return row == null ? Map.of() : Map.of(row, 1L);
    }

    private Map<Row, Long> findByPredicate(Map<String, String> predicate) {
        return new HashMap<>(Maps.filterKeys(rows.getWeights(), createPredicate(predicate)::test));
    }

    private Predicate<Row> createPredicate(Map<String, String> predicate) {
        Predicate<Row> matches = _ -> true;
        for (Map.Entry<String, String> condition : predicate.entrySet()) {
            int index = table.getColumnIndex(condition.getKey());
            String value = table.columns().get(index).canonicalize(condition.getValue());
            matches = matches.and(row -> row.getValue(index).equals(value));
        }
        return matches;
    }

    /** Returns whether an increment leaves its cell out of range. */
    private boolean updateRow(Row row, long weight, Change change) {
        List<String> values = new ArrayList<>(row.values());
        Set<String> overflowed = new HashSet<>(overflowedColumns.get(getKey(row)));
        change.values()
                .forEach((name, value) ->
                        values.set(table.getColumnIndex(name), getColumn(name).canonicalize(value)));
        overflowed.removeAll(
                Sets.union(change.values().keySet(), change.increments().keySet()));
        change.increments().forEach((name, increment) -> {
            int index = table.getColumnIndex(name);
            values.set(index, getColumn(name).add(values.get(index), increment));
            if (!getColumn(name).isInRange(values.get(index))) {
                overflowed.add(name);
            }
        });
        deleteRow(row, weight);
        insertRow(Row.create(values), weight);
        overflowedColumns.putAll(getKey(row), overflowed);
        return !Collections.disjoint(overflowed, change.increments().keySet());
    }

    private void insertRow(Row row, long weight) {
        if (!keyNames.isEmpty()) {
            rowsByKey.put(getKey(row), row);
        }
        addWeight(row, weight);
    }

    private void deleteRow(Row row, long weight) {
        rowsByKey.remove(getKey(row));
        overflowedColumns.removeAll(getKey(row));
        addWeight(row, -weight);
    }

    private void addWeight(Row row, long weight) {
        rows.add(row, weight);
        if (filter.test(row)) {
            filteredDigest = filteredDigest.add(row, weight);
        }
        rowListener.accept(row);
    }

    private List<String> getKey(Row row) {
        return createKey(name -> row.getValue(table.getColumnIndex(name)));
    }

    private List<String> createKey(UnaryOperator<String> valueByName) {
        List<String> key = new ArrayList<>(table.keyNames());
        key.replaceAll(valueByName);
        return key;
    }

    private Column getColumn(String name) {
        return table.columns().get(table.getColumnIndex(name));
    }
}
