package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.query.Namespace.NamedValue;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The names that are visible at one point of a query. Lookups continue in {@code parent}. */
record Scope(
        BindingContext context,
        QueryLevel level,
        @Nullable Scope parent,
        Namespace namespace,
        CommonTables commonTables) {
    /** The queries of one WITH clause. */
    interface CommonTables {
        CommonTables NONE = (_, _) -> null;

        /** Returns the query that {@code reference}, a FROM item of {@code level}, names. */
        @Nullable
        BoundQuery findTable(NamedTable reference, QueryLevel level);
    }

    static Scope createRoot(BindingContext context, Namespace namespace) {
        return new Scope(context, context.createLevel(Clause.ROW_EXPRESSION), null, namespace, CommonTables.NONE);
    }

    /** Returns the scope of a new SELECT inside this one. */
    Scope enterLevel() {
        return new Scope(context, context.createLevel(Clause.FROM), this, Namespace.EMPTY, CommonTables.NONE);
    }

    Scope withNamespace(Namespace names) {
        return new Scope(context, level, this, names, CommonTables.NONE);
    }

    Scope withCommonTables(Map<String, BoundQuery> tables) {
        return withCommonTables((reference, _) -> tables.get(reference.name()));
    }

    Scope withCommonTables(CommonTables tables) {
        return new Scope(context, level, this, Namespace.EMPTY, tables);
    }

    @Nullable
    BoundQuery findCommonTable(NamedTable reference, QueryLevel readingLevel) {
        BoundQuery table = commonTables.findTable(reference, readingLevel);
        return table != null || parent == null ? table : parent.findCommonTable(reference, readingLevel);
    }

    List<NamedValue> getTableColumns(String alias) {
        List<NamedValue> columns = namespace.tables().get(alias);
        if (columns != null) {
            return columns;
        } else if (parent == null) {
            throw LockstepException.format(
                    ErrorCode.UNDEFINED_TABLE, "missing FROM-clause entry for table \"%s\"", alias);
        }
        return parent.getTableColumns(alias);
    }

    Expression resolveColumn(ColumnName column) {
        String qualifier = column.qualifier();
        NamedValue found = Namespace.findUnique(
                qualifier == null ? namespace.columns() : getTableColumns(qualifier), column.name());
        if (found != null) {
            return found.value();
        } else if (qualifier == null && parent != null) {
            return parent.resolveColumn(column);
        }
        throw LockstepException.format(
                ErrorCode.UNDEFINED_COLUMN,
                "column \"%s\" does not exist",
                qualifier == null ? column.name() : qualifier + "." + column.name());
    }

    /** Returns whether the name of {@code output} also resolves to exactly one column, which is another string. */
    boolean hasOtherStringColumn(NamedValue output) {
        List<NamedValue> columns = namespace.columns().stream()
                .filter(column -> column.name().equals(output.name()))
                .toList();
        if (columns.isEmpty()) {
            return parent != null && parent.hasOtherStringColumn(output);
        }
        DataType type = columns.getFirst().value().type();
        return columns.size() == 1 && !columns.contains(output) && (type.isText() || type.isPaddedText());
    }

    Expression bind(ExpressionSyntax syntax) {
        return new ExpressionBinder(this).bind(syntax);
    }

    List<Expression> bindAll(List<ExpressionSyntax> syntaxes) {
        return syntaxes.stream().map(this::bind).toList();
    }

    Expression bindCondition(ExpressionSyntax syntax) {
        return Coercions.coerceToBoolean(bind(syntax), "a condition");
    }

    /** Binds an expression that nothing else gives a type, so that an untyped constant becomes text. */
    Expression bindTyped(ExpressionSyntax syntax) {
        return Coercions.resolveUnknown(bind(syntax));
    }

    List<SortKey> bindOrdering(List<SortItem> items) {
        return items.stream()
                .map(item -> new SortKey(
                        StringTypes.trimSortKey(Coercions.checkOrdered(bindTyped(item.expression()))),
                        item.descending(),
                        item.nullsFirst()))
                .toList();
    }
}
