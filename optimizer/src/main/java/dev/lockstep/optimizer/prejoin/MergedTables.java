package dev.lockstep.optimizer.prejoin;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relation with at most one row per key that holds columns of several tables. A table's columns are NULL where it has no
 * row.
 *
 * @param columns the origin of each column of {@code relation}; null for the key of a full join
 * @param keyColumns the columns of the unique key
 */
record MergedTables(Relation relation, List<@Nullable TableColumn> columns, List<Integer> keyColumns) {
    /** A column of a base table. */
    record TableColumn(Relation table, int column) {}

    static MergedTables of(Relation table) {
        return new MergedTables(
                table,
                Scalars.mapAll(Scalars.listIndexes(table.getColumnCount()), column -> new TableColumn(table, column)),
                table.getUniqueKeys().getFirst());
    }

    /** Returns the full join of {@code tables} on their one-column primary keys, with the columns in {@code used}. */
    static MergedTables joinOnPrimaryKey(List<Relation> tables, Set<TableColumn> used, Relations relations) {
        return tables.stream()
                .map(MergedTables::of)
                .reduce((left, right) -> left.joinFully(right, used, relations))
                .orElseThrow();
    }

    /** Returns the step that looks up this relation by {@code leftKeys}. */
    JoinStep createStep(JoinKind kind, List<Expression> leftKeys) {
        List<JoinStep.Key> keys = Scalars.mapAll(
                Scalars.listIndexes(leftKeys.size()),
                index -> new JoinStep.Key(
                        leftKeys.get(index), relation.getColumns().get(keyColumns.get(index)), false));
        boolean isTable = relation.getNode() instanceof RelationNode.Table;
        return new JoinStep(
                relation, kind, keys, List.of(), isTable ? Operator.RightAccess.TABLE : Operator.RightAccess.UNIQUE);
    }

    /** Returns a reference to {@code column}, for a chain in which this relation is {@code source}. */
    ColumnReference referTo(TableColumn column, int source) {
        int index = columns.indexOf(column);
        return Scalars.createColumn(source, index, relation.getTypes().get(index));
    }

    List<TableColumn> listColumnsIn(Set<TableColumn> used) {
        return columns.stream().filter(Objects::nonNull).filter(used::contains).toList();
    }

    private MergedTables joinFully(MergedTables right, Set<TableColumn> used, Relations relations) {
        List<TableColumn> leftColumns = listColumnsIn(used);
        List<TableColumn> rightColumns = right.listColumnsIn(used);
        Relation matched = selectWithKey(
                right.createStep(JoinKind.LEFT, getKeys()),
                relations,
                Scalars.concatenate(
                        Scalars.mapAll(leftColumns, column -> referTo(column, 0)),
                        Scalars.mapAll(rightColumns, column -> right.referTo(column, 1))));
        Relation unmatched = right.selectWithKey(
                createStep(JoinKind.ANTI, right.getKeys()),
                relations,
                Scalars.concatenate(
                        Scalars.mapAll(
                                leftColumns,
                                column -> new Literal(null, referTo(column, 0).type())),
                        Scalars.mapAll(rightColumns, column -> right.referTo(column, 0))));
        List<@Nullable TableColumn> mergedColumns = new ArrayList<>(Scalars.concatenate(leftColumns, rightColumns));
        mergedColumns.addFirst(null);
        return new MergedTables(
                relations.intern(new RelationNode.Union(List.of(matched, unmatched))), mergedColumns, List.of(0));
    }

    private Relation selectWithKey(JoinStep step, Relations relations, List<Expression> outputs) {
        return relations.select(JoinChain.of(relation, step), Scalars.concatenate(getKeys(), outputs));
    }

    List<Expression> getKeys() {
        return Scalars.mapAll(keyColumns, relation.getColumns()::get);
    }
}
