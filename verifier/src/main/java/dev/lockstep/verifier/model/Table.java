package dev.lockstep.verifier.model;

import java.util.List;

/** A table's definition. {@code keyNames} is empty if it has no primary key. */
public record Table(String name, List<Column> columns, List<String> keyNames) {
    public int getColumnIndex(String columnName) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).name().equals(columnName)) {
                return index;
            }
        }
        throw new IllegalArgumentException("table=%s has no column=%s".formatted(name, columnName));
    }
}
