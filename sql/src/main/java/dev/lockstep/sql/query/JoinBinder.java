package dev.lockstep.sql.query;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan.Join;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.query.FromBinder.FromItem;
import dev.lockstep.sql.query.Namespace.NamedValue;
import dev.lockstep.sql.syntax.TableSyntax.JoinType;
import dev.lockstep.sql.syntax.TableSyntax.JoinedTable;
import java.util.ArrayList;
import java.util.List;

/** Binds the join of two FROM items. */
final class JoinBinder {
    private final Scope scope;
    private final FromItem left;
    private final FromItem right;
    private final Namespace namespace;

    JoinBinder(Scope scope, FromItem left, FromItem right) {
        this.scope = scope;
        this.left = left;
        this.right = right;
        this.namespace = left.namespace().merge(right.namespace());
    }

    FromItem bindCrossJoin() {
        return new FromItem(joinRows(JoinType.INNER, Expressions.TRUE), namespace);
    }

    FromItem bindJoin(JoinedTable join) {
        if (join.condition() != null) {
            return new FromItem(
                    joinRows(join.type(), scope.withNamespace(namespace).bindCondition(join.condition())), namespace);
        }
        return bindUsing(join.type(), join.natural() ? findCommonNames() : join.usingColumns());
    }

    private List<String> findCommonNames() {
        return left.namespace().columns().stream()
                .map(NamedValue::name)
                .filter(name -> Namespace.findUnique(right.namespace().columns(), name) != null)
                .toList();
    }

    /** The merged columns come first and hide the two columns that each of them replaces. */
    private FromItem bindUsing(JoinType type, List<String> names) {
        List<Expression> conditions = new ArrayList<>();
        List<NamedValue> columns = new ArrayList<>();
        for (String name : names) {
            if (Namespace.findUnique(columns, name) != null) {
                throw LockstepException.format(
                        ErrorCode.DUPLICATE_COLUMN, "column name \"%s\" appears more than once in USING clause", name);
            }
            List<Expression> operands = List.of(getUsingColumn(left, name), getUsingColumn(right, name));
            conditions.add(Calls.bindOperator("=", operands));
            List<Expression> values = StringTypes.alignWithFirst(operands, scope.context());
            columns.add(new NamedValue(
                    name,
                    switch (type) {
                        case INNER -> Coercions.unify(values, "JOIN/USING").get(convertsOnlyLeft(values) ? 1 : 0);
                        case LEFT -> Coercions.unify(values, "JOIN/USING").getFirst();
                        case RIGHT -> Coercions.unify(values, "JOIN/USING").getLast();
                        case FULL -> Calls.bindCoalesce(values);
                    }));
        }
        namespace.columns().stream()
                .filter(column -> !names.contains(column.name()))
                .forEach(columns::add);
        return new FromItem(joinRows(type, Expressions.and(conditions)), new Namespace(namespace.tables(), columns));
    }

    /** Returns whether PostgreSQL converts only the left numeric, and so shows the right one with its scale. */
    private static boolean convertsOnlyLeft(List<Expression> values) {
        DataType leftType = values.getFirst().type();
        DataType rightType = values.getLast().type();
        return rightType.kind() == TypeKind.NUMERIC
                && (leftType.isInteger() || leftType.precision() != DataType.UNSPECIFIED)
                && rightType.precision() == DataType.UNSPECIFIED;
    }

    private static Expression getUsingColumn(FromItem item, String name) {
        NamedValue column = Namespace.findUnique(item.namespace().columns(), name);
        if (column == null) {
            throw LockstepException.format(
                    ErrorCode.UNDEFINED_COLUMN,
                    "column \"%s\" specified in USING clause does not exist in both tables",
                    name);
        }
        return column.value();
    }

    private RowSource joinRows(JoinType type, Expression condition) {
        boolean isLateral = Variables.collect(right.rows().getPlan()).stream().anyMatch(left.rows()::hasVariable);
        if (isLateral && (type == JoinType.RIGHT || type == JoinType.FULL)) {
            throw new LockstepException(
                    ErrorCode.INVALID_COLUMN_REFERENCE,
                    "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
        }
        return switch (type) {
            case INNER -> joinInner(condition, isLateral);
            case LEFT -> joinOuter(JoinKind.LEFT, left.rows(), right.rows(), condition, isLateral);
            case RIGHT -> joinOuter(JoinKind.LEFT, right.rows(), left.rows(), condition, false);
            case FULL -> joinOuter(JoinKind.FULL, left.rows(), right.rows(), condition, false);
        };
    }

    private RowSource joinInner(Expression condition, boolean isLateral) {
        if (!isLateral && !left.rows().hasSubquery(condition)) {
            return joinDirectly(JoinKind.INNER, left.rows(), right.rows(), condition);
        }
        RowSource product = left.rows()
                .combine(
                        right.rows(),
                        left.rows().prepareJoin(right.rows().getPlan()).join(JoinKind.INNER));
        product.filter(condition);
        return product;
    }

    /** A subquery in the condition joins the one side that it depends on, or else makes the join a lateral one. */
    private RowSource joinOuter(
            JoinKind kind, RowSource preserved, RowSource other, Expression boundCondition, boolean isLateral) {
        SubqueryGuard.OuterJoin join = new SubqueryGuard.OuterJoin(
                kind, variable -> dependsOn(variable, preserved) && dependsOn(variable, other));
        Expression condition = new SubqueryLowering(scope.context(), scope.level(), join).lowerFilter(boundCondition);
        for (ColumnReference variable : Variables.collect(List.of(condition))) {
            if (preserved.isPendingSubquery(variable) && !dependsOn(variable, other)) {
                preserved.substituteVariables(variable);
            } else if (preserved.isPendingSubquery(variable) && !dependsOn(variable, preserved)) {
                other.substituteVariables(variable);
            }
        }
        boolean hasSharedSubquery = Variables.collect(List.of(condition)).stream()
                .anyMatch(variable -> preserved.isPendingSubquery(variable) && other.isPendingSubquery(variable));
        if (!isLateral && !hasSharedSubquery) {
            return joinDirectly(kind, preserved, other, condition);
        } else if (kind == JoinKind.FULL) {
            throw SqlErrors.createUnsupported("a subquery over both sides in the condition of a FULL JOIN");
        }
        other.applyLoweredFilter(condition);
        return preserved.combine(other, preserved.prepareJoin(other.getPlan()).join(JoinKind.LEFT));
    }

    /** Visits each variable once, since every guard repeats the earlier subqueries. */
    private boolean dependsOn(ColumnReference variable, RowSource rows) {
        Traverser<ColumnReference> dependencies =
                Traverser.forGraph(node -> scope.context().getDefinition(node).getDependencies());
        return Streams.stream(dependencies.breadthFirst(variable)).anyMatch(rows::hasVariable);
    }

    private static RowSource joinDirectly(JoinKind kind, RowSource first, RowSource second, Expression condition) {
        Expression lowered = first.combine(second, new Join(kind, first.getPlan(), second.getPlan(), Expressions.TRUE))
                .substituteVariables(condition);
        return first.combine(
                second, new Join(kind, first.getPlan(), second.getPlan(), Negations.exposeConjuncts(lowered)));
    }
}
