package dev.lockstep.conformance.random;

import java.util.List;
import java.util.stream.IntStream;

/** A table, view or common table. The first {@code keyColumnCount} columns are the primary key. */
record Relation(String name, List<Term> columns, int keyColumnCount) {
    /** Returns a relation with the columns {@code c0, c1, ...}, as every generated query has. */
    static Relation of(String name, List<ValueType> types, int keyColumnCount) {
        return new Relation(
                name,
                IntStream.range(0, types.size())
                        .mapToObj(index -> new Term("c" + index, types.get(index)))
                        .toList(),
                keyColumnCount);
    }

    List<Term> qualifyColumns(String alias) {
        return columns.stream()
                .map(column -> new Term(alias + "." + column.text(), column.type()))
                .toList();
    }
}
