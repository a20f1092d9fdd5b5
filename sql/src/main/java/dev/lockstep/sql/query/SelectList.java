package dev.lockstep.sql.query;

import com.google.common.primitives.Ints;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.query.Namespace.NamedValue;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.ArrayConstructor;
import dev.lockstep.sql.syntax.ExpressionSyntax.ArraySubquery;
import dev.lockstep.sql.syntax.ExpressionSyntax.BooleanConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.CaseSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.ExistsTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.NullConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.NumberConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.ScalarSubquery;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.ExpressionSyntax.StringConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.Subscript;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeCast;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.OrderedQuery;
import dev.lockstep.sql.syntax.QuerySyntax.SelectItem;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperation;
import dev.lockstep.sql.syntax.QuerySyntax.ValuesSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.WithQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The output columns of one SELECT, and PostgreSQL's rules by which ORDER BY and GROUP BY refer to them. */
final class SelectList {
    private static final String DEFAULT_NAME = "?column?";

    private final Scope scope;
    private final List<NamedValue> columns;
    /** For each column, what it was bound from. */
    private List<ExpressionSyntax> syntaxes = List.of();

    private boolean prefersOutputs;
    private boolean hasCollatedInputKey;

    SelectList(Scope scope, List<NamedValue> columns) {
        SqlLimits.checkColumnCount(columns.size());
        this.scope = scope;
        this.columns = columns;
    }

    static SelectList bind(Scope scope, SelectSyntax select) {
        List<NamedValue> columns = new ArrayList<>();
        List<ExpressionSyntax> syntaxes = new ArrayList<>();
        for (SelectItem item : select.items()) {
            if (item.expression() instanceof AllColumns all) {
                if (all.qualifier() == null && select.from().isEmpty()) {
                    throw new LockstepException(
                            ErrorCode.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
                }
                columns.addAll(listColumns(scope, all));
                SqlLimits.checkColumnCount(columns.size());
            } else {
                Expression value = scope.bind(item.expression());
                columns.add(new NamedValue(getName(item), value));
            }
            List<NamedValue> outputs = columns.subList(syntaxes.size(), columns.size());
            scope.context().findColumnQualifier().ifPresent(qualifier -> qualifier.recordItem(item, outputs, scope));
            syntaxes.addAll(Collections.nCopies(columns.size() - syntaxes.size(), item.expression()));
        }
        SelectList selectList = new SelectList(scope, columns);
        selectList.syntaxes = syntaxes;
        selectList.prefersOutputs = scope.context().isSortedByOutputs(select);
        return selectList;
    }

    private static List<NamedValue> listColumns(Scope scope, AllColumns all) {
        return all.qualifier() == null ? scope.namespace().columns() : scope.getTableColumns(all.qualifier());
    }

    /** Returns the expressions that {@link #bindGroupKey} will find for {@code keys}, except for the columns of a {@code *}. It binds none. */
    static List<ExpressionSyntax> listKeySyntaxes(Scope scope, SelectSyntax select, List<ExpressionSyntax> keys) {
        Map<Integer, ExpressionSyntax> outputsByPosition = new HashMap<>();
        Map<String, ExpressionSyntax> outputsByName = new HashMap<>();
        int columnCount = 0;
        for (SelectItem item : select.items()) {
            if (item.expression() instanceof AllColumns all) {
                columnCount += listColumns(scope, all).size();
            } else {
                outputsByPosition.put(++columnCount, item.expression());
                outputsByName.putIfAbsent(getName(item), item.expression());
            }
        }
        return keys.stream()
                .flatMap(key -> Stream.ofNullable(
                        switch (key) {
                            case NumberConstant number -> outputsByPosition.get(Ints.tryParse(number.text()));
                            case ColumnName column
                            when mayNameOutput(scope, column) -> outputsByName.getOrDefault(column.name(), key);
                            default -> key;
                        }))
                .toList();
    }

    /** In GROUP BY, the name of an input column hides the same output name. */
    private static boolean mayNameOutput(Scope scope, ColumnName column) {
        return column.qualifier() == null
                && Namespace.findUnique(scope.namespace().columns(), column.name()) == null;
    }

    /** Returns whether COLLATE has made a key mean an input column although an output has its name. */
    boolean hasCollatedInputKey() {
        return hasCollatedInputKey;
    }

    List<String> getNames() {
        return columns.stream().map(NamedValue::name).toList();
    }

    /** Returns the values, of which constants may still be untyped. */
    List<Expression> getValues() {
        return columns.stream().map(NamedValue::value).toList();
    }

    /** Gives the leading {@code values}, which compute the columns, their declared types. */
    List<Expression> restrictModifiers(List<Expression> values) {
        return IntStream.range(0, values.size())
                .mapToObj(index -> index < syntaxes.size()
                        ? TypeModifiers.restrictToDeclared(values.get(index), syntaxes.get(index))
                        : values.get(index))
                .toList();
    }

    /** Binds a key of ORDER BY or DISTINCT ON: an output position, an output name, or else an expression. */
    Expression bindSortKey(ExpressionSyntax syntax) {
        Expression output = findOutput(syntax);
        return Coercions.resolveUnknown(output != null ? output : scope.bind(syntax));
    }

    List<SortKey> bindOrdering(List<SortItem> items) {
        return items.stream()
                .map(item -> new SortKey(
                        StringTypes.trimSortKey(Coercions.checkOrdered(bindSortKey(item.expression()))),
                        item.descending(),
                        item.nullsFirst()))
                .toList();
    }

    Expression bindGroupKey(ExpressionSyntax syntax) {
        return syntax instanceof ColumnName column && !mayNameOutput(scope, column)
                ? scope.bind(syntax)
                : bindSortKey(syntax);
    }

    /** Returns whether {@code syntax} is the position or first name of an output whose value an earlier output has too. */
    boolean namesRepeatedOutput(ExpressionSyntax syntax) {
        int index = switch (syntax) {
            case NumberConstant number -> Integer.parseInt(number.text()) - 1;
            case ColumnName column
            when mayNameOutput(scope, column) -> getNames().indexOf(column.name());
            default -> -1;
        };
        return index >= 0 && getValues().indexOf(columns.get(index).value()) < index;
    }

    private @Nullable Expression findOutput(ExpressionSyntax syntax) {
        return switch (syntax) {
            case NumberConstant number -> {
                Integer position = Ints.tryParse(number.text());
                if (position == null || position < 1 || position > columns.size()) {
                    throw LockstepException.format(
                            ErrorCode.INVALID_COLUMN_REFERENCE, "position %s is not in select list", number.text());
                }
                yield columns.get(position - 1).value();
            }
            case ColumnName column
            when column.qualifier() == null -> {
                NamedValue found = Namespace.findUnique(
                        columns.stream()
                                .filter(output -> output.name().equals(column.name()))
                                .distinct()
                                .toList(),
                        column.name());
                if (found != null && column.isCollated() && !prefersOutputs && scope.hasOtherStringColumn(found)) {
                    hasCollatedInputKey = true;
                    yield null;
                }
                yield found == null ? null : found.value();
            }
            case StringConstant _, NullConstant _, BooleanConstant _ ->
                throw new LockstepException(
                        ErrorCode.SYNTAX_ERROR, "non-integer constant in ORDER BY, GROUP BY or DISTINCT ON");
            default -> null;
        };
    }

    static String getName(SelectItem item) {
        String name = item.alias() != null ? item.alias() : findName(item.expression());
        if (name != null) {
            return name;
        }
        return switch (item.expression()) {
            case TypeCast cast -> cast.type().getElementName();
            case CaseSyntax _ -> "case";
            default -> DEFAULT_NAME;
        };
    }

    /** Returns the name that an expression passes on through casts and the ELSE of a CASE. */
    private static @Nullable String findName(ExpressionSyntax syntax) {
        return switch (syntax) {
            case ColumnName column -> column.name();
            case FunctionCall call -> call.name();
            case TypeCast cast -> findName(cast.operand());
            case CaseSyntax caseSyntax -> findName(caseSyntax.otherwise());
            case Subscript subscript -> findName(subscript.array());
            case ArrayConstructor _, ArraySubquery _ -> "array";
            case ExistsTest _ -> "exists";
            case ScalarSubquery subquery -> getFirstColumnName(subquery.query());
            default -> null;
        };
    }

    private static String getFirstColumnName(QuerySyntax query) {
        if (getNamingQuery(query) instanceof SelectSyntax select) {
            return select.items().isEmpty()
                    ? DEFAULT_NAME
                    : getName(select.items().getFirst());
        }
        return "column1";
    }

    /** Returns the SELECT or VALUES from which {@code query} takes its column names. */
    static QuerySyntax getNamingQuery(QuerySyntax query) {
        return switch (query) {
            case SelectSyntax _, ValuesSyntax _ -> query;
            case SetOperation operation -> getNamingQuery(operation.left());
            case WithQuery with -> getNamingQuery(with.body());
            case OrderedQuery ordered -> getNamingQuery(ordered.body());
        };
    }
}
