package dev.lockstep.verifier.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The contents of one table under the documented semantics of inserts, updates and deletes. */
public final class TableModel {
    private final Table table;
    private final Set<String> keyNames;
    private final ZSet rows = new ZSet();
    private final Map<List<String>, Row> rowsByKey = new HashMap<>();

    /** The keys of the rows that are in error. An overflowed cell keeps its last valid value in {@link #rows}. */
    private final Set<List<String>> overflowedKeys = new HashSet<>();

    public TableModel(Table table) {
        this.table = table;
        this.keyNames = Set.copyOf(table.keyNames());
    }

    public ZSet getRows() {
        return rows;
    }

    /** Returns whether an increment has overflowed in a row that was not replaced or deleted since. */
    public boolean hasOverflow() {
        return !overflowedKeys.isEmpty();
    }

    /** Returns false if the change is an update of an absent primary key. */
    public boolean applyChange(Change change) {
        if (change.operation() == Change.Operation.INSERT || change.operation() == Change.Operation.UPSERT) {
            Row row = Row.parse(
                    table.columns(),
                    index -> change.values().get(table.columns().get(index).name()));
            if (change.operation() == Change.Operation.INSERT) {
                clearOverflow(row);
            }
            insertRow(row, 1);
            return true;
        }
        boolean isKeyed = !keyNames.isEmpty() && keyNames.equals(change.key().keySet());
        Map<Row, Long> matches = isKeyed ? findByKey(change.key()) : findByPredicate(change.key());
        matches.forEach(this::deleteRow);
        if (change.operation() == Change.Operation.DELETE) {
            matches.keySet().forEach(this::clearOverflow);
            return true;
        }
        matches.forEach((row, weight) -> insertRow(updateRow(row, change), weight));
        return !isKeyed || !matches.isEmpty();
    }

    private Map<Row, Long> findByKey(Map<String, String> key) {
        Row row = rowsByKey.get(createKey(name -> getColumn(name).canonicalize(key.get(name))));
        return row == null ? Map.of() : Map.of(row, 1L);
    }

    private Map<Row, Long> findByPredicate(Map<String, String> predicate) {
        Stream<Map.Entry<Row, Long>> matches = rows.getWeights().entrySet().stream();
        for (Map.Entry<String, String> condition : predicate.entrySet()) {
            int index = table.getColumnIndex(condition.getKey());
            String value = table.columns().get(index).canonicalize(condition.getValue());
            matches = matches.filter(entry -> entry.getKey().getValue(index).equals(value));
        }
        return matches.collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private Row updateRow(Row row, Change change) {
        List<String> values = new ArrayList<>(row.values());
        change.values()
                .forEach((name, value) ->
                        values.set(table.getColumnIndex(name), getColumn(name).canonicalize(value)));
        change.increments().forEach((name, increment) -> {
            int index = table.getColumnIndex(name);
            String sum = table.columns().get(index).add(values.get(index), increment);
            if (table.columns().get(index).isInRange(sum)) {
                values.set(index, sum);
            } else {
                overflowedKeys.add(getKey(row));
            }
        });
        return Row.create(values);
    }

    private void clearOverflow(Row row) {
        overflowedKeys.remove(getKey(row));
    }

    private void insertRow(Row row, long weight) {
        Row replaced = keyNames.isEmpty() ? null : rowsByKey.put(getKey(row), row);
        if (replaced != null) {
            rows.add(replaced, -1);
        }
        rows.add(row, weight);
    }

    private void deleteRow(Row row, long weight) {
        rowsByKey.remove(getKey(row));
        rows.add(row, -weight);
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
