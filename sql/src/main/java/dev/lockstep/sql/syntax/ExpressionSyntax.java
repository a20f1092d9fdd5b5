package dev.lockstep.sql.syntax;

import dev.lockstep.plan.logical.WindowFrame;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A scalar expression as written, before name resolution and typing. */
public sealed interface ExpressionSyntax {
    /** A numeric constant; {@code text} includes the sign of a directly preceding unary minus. */
    record NumberConstant(String text) implements ExpressionSyntax {}

    record StringConstant(String value) implements ExpressionSyntax {}

    record BooleanConstant(boolean value) implements ExpressionSyntax {}

    record NullConstant() implements ExpressionSyntax {}

    /** A parameter; {@code $1} has {@code index} 0. */
    record ParameterMarker(int index) implements ExpressionSyntax {}

    /** The keyword DEFAULT in INSERT and UPDATE. */
    record DefaultMarker() implements ExpressionSyntax {}

    /** @param isCollated whether COLLATE follows, which makes a sort key an expression instead of an output's name */
    record ColumnName(@Nullable String qualifier, String name, boolean isCollated) implements ExpressionSyntax {
        public ColumnName(@Nullable String qualifier, String name) {
            this(qualifier, name, false);
        }
    }

    /** {@code *} or {@code qualifier.*}. */
    record AllColumns(@Nullable String qualifier) implements ExpressionSyntax {}

    /** A prefix or infix operator. LIKE and its relatives appear as PostgreSQL's operators, such as {@code ~~}. */
    record OperatorCall(String symbol, List<ExpressionSyntax> operands) implements ExpressionSyntax {}

    record Conjunction(List<ExpressionSyntax> operands) implements ExpressionSyntax {}

    record Disjunction(List<ExpressionSyntax> operands) implements ExpressionSyntax {}

    /** @param isPartOfOperator whether PostgreSQL has one node for the negated test, as for NOT BETWEEN, so that {@code operand} is no subexpression */
    record Negation(ExpressionSyntax operand, boolean isPartOfOperator) implements ExpressionSyntax {
        public Negation(ExpressionSyntax operand) {
            this(operand, false);
        }
    }

    /** IS NULL or IS NOT NULL, which are not each other's negation for a row. */
    record NullTest(ExpressionSyntax operand, boolean negated) implements ExpressionSyntax {}

    /** IS TRUE, IS FALSE, or IS UNKNOWN when {@code value} is null. */
    record BooleanTest(ExpressionSyntax operand, @Nullable Boolean value) implements ExpressionSyntax {}

    /** IS DISTINCT FROM. */
    record DistinctTest(ExpressionSyntax left, ExpressionSyntax right) implements ExpressionSyntax {}

    /** BETWEEN. */
    record RangeTest(ExpressionSyntax operand, ExpressionSyntax lower, ExpressionSyntax upper, boolean symmetric)
            implements ExpressionSyntax {}

    /** {@code operand symbol ANY|ALL (ARRAY[elements])}; IN is {@code = ANY} without {@code isArray}. */
    record QuantifiedList(
            String symbol, boolean isAll, ExpressionSyntax operand, List<ExpressionSyntax> elements, boolean isArray)
            implements ExpressionSyntax {}

    /** {@code operand symbol ANY|ALL (array)}. */
    record QuantifiedArray(String symbol, boolean isAll, ExpressionSyntax operand, ExpressionSyntax array)
            implements ExpressionSyntax {}

    /** {@code operand symbol ANY|ALL (query)}; IN is {@code = ANY}. */
    record QuantifiedSubquery(String symbol, boolean isAll, ExpressionSyntax operand, QuerySyntax query)
            implements ExpressionSyntax {}

    record ExistsTest(QuerySyntax query) implements ExpressionSyntax {}

    record ScalarSubquery(QuerySyntax query) implements ExpressionSyntax {}

    record CaseSyntax(@Nullable ExpressionSyntax operand, List<CaseBranch> branches, ExpressionSyntax otherwise)
            implements ExpressionSyntax {}

    record CaseBranch(ExpressionSyntax condition, ExpressionSyntax result) {}

    record TypeCast(ExpressionSyntax operand, TypeName type) implements ExpressionSyntax {}

    /** A type by its name in PostgreSQL's catalog, such as {@code int4}, with modifiers such as a precision. */
    record TypeName(String name, List<Integer> modifiers) {
        public static final String ARRAY_SUFFIX = "[]";

        public String getElementName() {
            return name.replace(ARRAY_SUFFIX, "");
        }
    }

    record ArrayConstructor(List<ExpressionSyntax> elements) implements ExpressionSyntax {}

    record ArraySubquery(QuerySyntax query) implements ExpressionSyntax {}

    record Subscript(ExpressionSyntax array, ExpressionSyntax index) implements ExpressionSyntax {}

    record RowConstructor(List<ExpressionSyntax> fields) implements ExpressionSyntax {}

    /** A scalar, aggregate or window function call. {@code count(*)} has the one argument {@link AllColumns}. */
    record FunctionCall(
            String name,
            List<ExpressionSyntax> arguments,
            boolean distinct,
            List<SortItem> ordering,
            @Nullable ExpressionSyntax filter,
            @Nullable WindowSyntax window)
            implements ExpressionSyntax {
        /** The aggregates whose {@code ordering} is that of WITHIN GROUP. */
        public static final Set<String> ORDERED_SET_NAMES = Set.of("mode", "percentile_cont", "percentile_disc");

        /** Returns a call without aggregate or window clauses. */
        public static FunctionCall of(String name, List<ExpressionSyntax> arguments) {
            return new FunctionCall(name, arguments, false, List.of(), null, null);
        }
    }

    record SortItem(ExpressionSyntax expression, boolean descending, boolean nullsFirst) {}

    /** A window specification, which may extend the window {@code baseName} of the WINDOW clause. */
    record WindowSyntax(
            @Nullable String baseName,
            List<ExpressionSyntax> partitionKeys,
            List<SortItem> ordering,
            @Nullable FrameSyntax frame) {}

    record FrameSyntax(WindowFrame.Unit unit, FrameBound start, FrameBound end) {}

    /** One end of a frame; only PRECEDING and FOLLOWING have an {@code offset}. */
    record FrameBound(FrameBoundKind kind, @Nullable ExpressionSyntax offset) {}

    /** The kinds of frame bounds, in partition order. */
    enum FrameBoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }
}
