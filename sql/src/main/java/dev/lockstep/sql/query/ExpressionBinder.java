package dev.lockstep.sql.query;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.BooleanConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.BooleanTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.CaseBranch;
import dev.lockstep.sql.syntax.ExpressionSyntax.CaseSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.Conjunction;
import dev.lockstep.sql.syntax.ExpressionSyntax.DefaultMarker;
import dev.lockstep.sql.syntax.ExpressionSyntax.Disjunction;
import dev.lockstep.sql.syntax.ExpressionSyntax.DistinctTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.ExistsTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.Negation;
import dev.lockstep.sql.syntax.ExpressionSyntax.NullConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.NullTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.NumberConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.OperatorCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.ParameterMarker;
import dev.lockstep.sql.syntax.ExpressionSyntax.QuantifiedArray;
import dev.lockstep.sql.syntax.ExpressionSyntax.QuantifiedList;
import dev.lockstep.sql.syntax.ExpressionSyntax.QuantifiedSubquery;
import dev.lockstep.sql.syntax.ExpressionSyntax.RangeTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.RowConstructor;
import dev.lockstep.sql.syntax.ExpressionSyntax.ScalarSubquery;
import dev.lockstep.sql.syntax.ExpressionSyntax.StringConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeCast;
import dev.lockstep.sql.syntax.ExpressionSyntax.WindowSyntax;
import dev.lockstep.sql.system.SystemViews;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Resolves the names and types of a scalar expression. Subqueries, aggregates and window functions become variables. */
final class ExpressionBinder {
    private static final Map<String, DataType> CLOCK_FUNCTION_TYPES = Map.of(
            "current_timestamp",
            DataType.TIMESTAMPTZ,
            "localtimestamp",
            DataType.TIMESTAMP,
            "current_date",
            DataType.DATE);

    private final Scope scope;

    ExpressionBinder(Scope scope) {
        this.scope = scope;
    }

    Expression bind(ExpressionSyntax syntax) {
        GroupKeys keys = scope.level().findGroupKeys();
        Expression bound = scope.context()
                .bindNested(() -> keys == null ? bindNode(syntax) : keys.bindNode(syntax, () -> bindNode(syntax)));
        scope.context().getParameterUses().recordOperandTypes(bound);
        return bound;
    }

    private Expression bindNode(ExpressionSyntax syntax) {
        return switch (syntax) {
            case NumberConstant number -> Constants.parseNumber(number.text());
            case StringConstant string -> Constants.createUntyped(string.value());
            case BooleanConstant constant -> new Literal(constant.value(), DataType.BOOLEAN);
            case NullConstant _ -> Constants.createUntyped(null);
            case ParameterMarker parameter -> scope.context().getParameter(parameter.index());
            case ColumnName column -> {
                Expression value = scope.resolveColumn(column);
                scope.context().getResolvedColumns().add(value);
                yield value;
            }
            case OperatorCall call -> bindOperator(call);
            case Conjunction conjunction -> new And(bindConditions(syntax, conjunction.operands()));
            case Disjunction disjunction -> new Or(bindConditions(syntax, disjunction.operands()));
            case Negation negation -> bindNegation(negation);
            case NullTest test -> bindNullTest(test);
            case BooleanTest test ->
                Calls.bind(
                        ScalarFunction.IS_NOT_DISTINCT_FROM,
                        scope.bindCondition(test.operand()),
                        new Literal(test.value(), DataType.BOOLEAN));
            case DistinctTest test ->
                Expressions.not(Comparisons.compareNullSafe(bindFields(test.left()), bindFields(test.right())));
            case RangeTest test -> bindRangeTest(test);
            case QuantifiedList list -> {
                List<Expression> operand = bindFields(list.operand());
                yield Comparisons.applyQuantified(
                        list.symbol(), list.isAll(), operand, bindElements(list), list.isArray());
            }
            case QuantifiedArray array -> bindQuantifiedArray(array);
            case QuantifiedSubquery subquery ->
                new SubqueryBinder(scope).bindQuantified(subquery, () -> bindFields(subquery.operand()));
            case ExistsTest test -> new SubqueryBinder(scope).bindExists(test.query());
            case ScalarSubquery subquery -> new SubqueryBinder(scope).bindScalar(subquery.query());
            case CaseSyntax caseSyntax -> bindCase(caseSyntax);
            case TypeCast cast ->
                Coercions.coerce(bind(cast.operand()), TypeNames.resolve(cast.type()), CoercionContext.EXPLICIT);
            case FunctionCall call -> bindFunction(call);
            case RowConstructor _, AllColumns _ ->
                throw SqlErrors.createUnsupported("a row value outside a comparison");
            case DefaultMarker _ ->
                throw new LockstepException(ErrorCode.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
        };
    }

    private Expression bindNegation(Negation negation) {
        Expression operand =
                negation.isPartOfOperator() ? bindNode(negation.operand()) : scope.bindCondition(negation.operand());
        scope.context().getParameterUses().recordOperandTypes(operand);
        return new Expression.Call(ScalarFunction.NOT, List.of(operand), DataType.BOOLEAN);
    }

    /** Binds the operands of an AND or OR. PostgreSQL parses {@code (p OR q) OR r} as one OR, in which {@code p OR q} is no group key. */
    private List<Expression> bindConditions(ExpressionSyntax connective, List<ExpressionSyntax> operands) {
        GroupKeys keys = scope.level().findGroupKeys();
        List<Expression> conditions = new ArrayList<>();
        for (ExpressionSyntax operand : operands) {
            if (conditions.isEmpty()
                    && operand.getClass() == connective.getClass()
                    && keys != null
                    && keys.matchesSyntax()) {
                conditions.addAll(bindNode(operand).getChildren());
            } else {
                conditions.add(scope.bindCondition(operand));
            }
        }
        return conditions;
    }

    /** Binds the fields of a row constructor, or any other expression as a row with one field. */
    private List<Expression> bindFields(ExpressionSyntax syntax) {
        return syntax instanceof RowConstructor row ? scope.bindAll(row.fields()) : List.of(bind(syntax));
    }

    /** The elements of an array take their common type. If all are untyped, that is text; in a {@link LenientBinding} the operand decides, as with IN. */
    private List<List<Expression>> bindElements(QuantifiedList list) {
        List<List<Expression>> elements =
                list.elements().stream().map(this::bindFields).toList();
        List<Expression> values = elements.stream().flatMap(List::stream).toList();
        return list.isArray()
                        && values.size() == elements.size()
                        && (!LenientBinding.isEnabled()
                                || values.stream()
                                        .anyMatch(value -> !value.type().equals(DataType.UNKNOWN)))
                ? Coercions.unify(StringTypes.alignWithFirst(values, scope.context()), "ARRAY").stream()
                        .map(List::of)
                        .toList()
                : elements;
    }

    private Expression bindOperator(OperatorCall call) {
        List<ExpressionSyntax> operands = call.operands();
        if (operands.getFirst() instanceof RowConstructor && operands.getLast() instanceof ScalarSubquery) {
            throw SqlErrors.createUnsupported("a comparison of a row with a subquery other than by IN, ANY or ALL");
        } else if (operands.size() != 2) {
            return Calls.bindOperator(call.symbol(), scope.bindAll(operands));
        }
        return Comparisons.applyOperator(
                call.symbol(), bindFields(operands.getFirst()), bindFields(operands.getLast()));
    }

    private Expression bindNullTest(NullTest test) {
        return Expressions.and(bindFields(test.operand()).stream()
                .map(field -> Calls.bind(ScalarFunction.IS_NULL, resolveNullTestOperand(field)))
                .map(isNull -> test.negated() ? Expressions.not(isNull) : isNull)
                .toList());
    }

    /** A null test gives a parameter no type, so that {@code $1 IS NULL OR id = $1} takes that of the column. */
    private static Expression resolveNullTestOperand(Expression operand) {
        return operand instanceof Expression.Parameter && operand.type().equals(DataType.UNKNOWN)
                ? new Expression.Cast(operand, DataType.TEXT)
                : Coercions.resolveUnknown(operand);
    }

    private Expression bindRangeTest(RangeTest test) {
        List<Expression> operand = bindFields(test.operand());
        List<Expression> lower = bindFields(test.lower());
        List<Expression> upper = bindFields(test.upper());
        Expression inRange = testRange(operand, lower, upper);
        return SqlLimits.checkExpressionSize(
                test.symmetric() ? new Or(List.of(inRange, testRange(operand, upper, lower))) : inRange);
    }

    private static Expression testRange(List<Expression> operand, List<Expression> start, List<Expression> end) {
        return new And(List.of(
                Comparisons.applyOperator(">=", operand, start), Comparisons.applyOperator("<=", operand, end)));
    }

    /** A NULL array compares as one NULL element does, and so does a parameter while a statement is only described. */
    private Expression bindQuantifiedArray(QuantifiedArray syntax) {
        Expression array = Coercions.coerce(bind(syntax.array()), DataType.TEXT, CoercionContext.IMPLICIT);
        List<Expression> elements = array instanceof Literal(String text, DataType _)
                ? ArrayText.parseElements(text)
                : List.of(Constants.createUntyped(null));
        DataType elementType =
                syntax.elementType() == null ? DataType.UNKNOWN : TypeNames.resolve(syntax.elementType());
        return Comparisons.applyQuantified(
                syntax.symbol(),
                syntax.isAll(),
                bindFields(syntax.operand()),
                elements.stream()
                        .map(element -> List.of(Coercions.coerce(element, elementType, CoercionContext.EXPLICIT)))
                        .toList(),
                true);
    }

    private Expression bindCase(CaseSyntax syntax) {
        Expression operand = syntax.operand() == null ? null : scope.bindTyped(syntax.operand());
        List<When> branches = new ArrayList<>();
        for (CaseBranch branch : syntax.branches()) {
            Expression condition = operand == null
                    ? scope.bindCondition(branch.condition())
                    : Calls.bind(ScalarFunction.EQUAL, operand, bind(branch.condition()));
            branches.add(new When(condition, bind(branch.result())));
        }
        Expression otherwise = bind(syntax.otherwise());
        if (scope.context().getParameterUses().hasPaddedParameter()) {
            List<Expression> results = StringTypes.alignWithFirst(
                    Plans.concatenate(
                            List.of(otherwise),
                            branches.stream().map(When::result).toList()),
                    scope.context());
            otherwise = results.getFirst();
            for (int index = 0; index < branches.size(); index++) {
                branches.set(index, new When(branches.get(index).condition(), results.get(index + 1)));
            }
        }
        if (scope.context().getParameterUses().hasUntypedUse()) {
            // A constant condition removes branches, whose parameters still take the common type.
            Calls.unifyResults(branches, otherwise).forEach(scope.context().getParameterUses()::recordOperandTypes);
        }
        Expression result = Calls.bindCase(branches, otherwise);
        return operand == null ? result : SqlLimits.checkExpressionSize(result);
    }

    private Expression bindFunction(FunctionCall call) {
        WindowSyntax window = call.window();
        if (window != null) {
            return scope.context().getParameterUses().bindDeferred(() -> new WindowBinder(scope, call, window).bind());
        } else if (Aggregates.isAggregate(call.name())) {
            GroupKeys keys = scope.level().findGroupKeys();
            AggregateBinder binder = new AggregateBinder(scope);
            return keys == null ? binder.bindAggregate(call) : keys.bindOverInputRows(() -> binder.bindAggregate(call));
        } else if (call.distinct() || call.filter() != null || !call.ordering().isEmpty()) {
            throw LockstepException.format(
                    ErrorCode.WRONG_OBJECT_TYPE,
                    "DISTINCT, ORDER BY or FILTER specified, but %s is not a supported aggregate function",
                    call.name());
        } else if (WindowBinder.isWindowFunction(call.name())) {
            throw LockstepException.format(
                    ErrorCode.WRONG_OBJECT_TYPE, "window function %s requires an OVER clause", call.name());
        } else if (call.name().equals("grouping")) {
            return new AggregateBinder(scope).bindGrouping(scope.bindAll(call.arguments()));
        }
        return SqlLimits.checkExpressionSize(bindScalarFunction(call.name(), scope.bindAll(call.arguments())));
    }

    private Expression bindScalarFunction(String name, List<Expression> arguments) {
        if (name.equals("current_setting")
                && arguments.size() == 1
                && arguments.getFirst() instanceof Literal(String setting, DataType _)
                && Ascii.equalsIgnoreCase(setting, "timezone")
                && !scope.context().defersZone()) {
            return new Literal(scope.context().getZone().name(), DataType.TEXT);
        }
        Optional<Expression> serverConstant =
                SystemViews.findFunctionValue(name).filter(_ -> arguments.isEmpty());
        if (serverConstant.isPresent()) {
            return serverConstant.get();
        }
        DataType clockType = arguments.isEmpty() ? CLOCK_FUNCTION_TYPES.get(name) : null;
        return clockType == null
                ? Calls.bindFunction(name, StringTypes.alignArguments(name, arguments, scope.context()))
                : Coercions.coerce(new Now(), clockType, CoercionContext.EXPLICIT);
    }
}
