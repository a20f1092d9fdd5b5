package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.ArrayConstructor;
import dev.lockstep.sql.syntax.ExpressionSyntax.ArraySubquery;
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
import dev.lockstep.sql.syntax.ExpressionSyntax.Subscript;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeCast;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import dev.lockstep.sql.syntax.ExpressionSyntax.WindowSyntax;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.TableSyntax;
import dev.lockstep.sql.syntax.TableSyntax.AliasedTable;
import dev.lockstep.sql.syntax.TableSyntax.DerivedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Resolves the names and types of a scalar expression. Subqueries, aggregates and window functions become variables. */
final class ExpressionBinder {
    private static final Map<String, DataType> CLOCK_FUNCTION_TYPES = Map.of(
            "current_timestamp",
            DataType.TIMESTAMPTZ,
            "localtimestamp",
            DataType.TIMESTAMP,
            "current_date",
            DataType.DATE);

    private static final Map<String, Long> CATALOG_TEXT_LENGTHS = Map.of("name", 63L, "char", 1L);
    private static final Set<String> CONCATENATIONS = Set.of("||", "concat", "concat_ws");

    private final Scope scope;

    ExpressionBinder(Scope scope) {
        this.scope = scope;
    }

    Expression bind(ExpressionSyntax syntax) {
        GroupKeys keys = scope.level().findGroupKeys();
        Expression bound = scope.context()
                .bindNested(() -> keys == null ? bindNode(syntax) : keys.bindNode(syntax, this::bindNode));
        scope.context().getParameterUses().recordOperandTypes(bound);
        if (bound.type().isArray() && bound.type().getElementType().derived() == null) {
            scope.context().recordArray(bound.type());
        } else if (bound.type().derived() != null) {
            scope.context().requireAdHoc("a value of type " + bound.type());
        }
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
                scope.context()
                        .findColumnQualifier()
                        .ifPresent(qualifier -> qualifier.recordName(column, value, scope));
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
            case TypeCast cast -> bindCast(cast);
            case ArrayConstructor array -> ArrayExpressions.createArray(scope.bindAll(array.elements()));
            case ArraySubquery subquery -> bind(aggregateRows(subquery.query()));
            case Subscript subscript -> bindSubscript(bind(subscript.array()), bind(subscript.index()));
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
        } else if (Set.of("@>", "<@", "&&").contains(call.symbol())) {
            throw SqlErrors.createUnsupported("the operator " + call.symbol());
        } else if (call.symbol().equals("||") && operands.size() == 2) {
            return bindScalarFunction(call.symbol(), scope.bindAll(operands));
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

    /** A constant array becomes a list, so that it can name keys and stand in a view. */
    private Expression bindQuantifiedArray(QuantifiedArray syntax) {
        List<Expression> operand = bindFields(syntax.operand());
        if (syntax.array() instanceof TypeCast(StringConstant(String text), TypeName type)
                && type.name().endsWith(TypeName.ARRAY_SUFFIX)) {
            TypeName elementType = new TypeName(type.getElementName(), type.modifiers());
            List<List<Expression>> elements = SessionZones.parseArrayConstant(text).stream()
                    .map(element -> List.of(bind(new TypeCast(
                            element == null ? new NullConstant() : new StringConstant(element), elementType))))
                    .toList();
            return Comparisons.applyQuantified(syntax.symbol(), syntax.isAll(), operand, elements, true);
        }
        Expression array = scope.context().bindNested(() -> bindNode(syntax.array()));
        if (array.type().equals(DataType.UNKNOWN) && array instanceof Parameter) {
            DataType elementType = Coercions.resolveUnknown(operand.getFirst()).type();
            array = Coercions.coerce(array, DataType.arrayOf(elementType), CoercionContext.IMPLICIT);
        }
        if (Variables.collect(List.of(array)).isEmpty()
                && Expressions.containsNode(array, Parameter.class::isInstance)) {
            // The statement is only described, which needs the parameter's type.
            array = new Literal(null, scope.context().finish(array).type());
            if (array.type().isArray() && operand.getFirst().type().equals(DataType.UNKNOWN)) {
                // A comparison with NULL is folded before it can give an operand that is a parameter its type.
                scope.context()
                        .finish(Coercions.coerce(
                                operand.getFirst(), array.type().getElementType(), CoercionContext.IMPLICIT));
            }
        }
        if (array instanceof Literal constant && array.type().isText()) {
            return Comparisons.applyQuantified(
                    syntax.symbol(),
                    syntax.isAll(),
                    operand,
                    ArrayExpressions.listElements(constant).stream()
                            .map(List::of)
                            .toList(),
                    true);
        }
        return ArrayExpressions.testMembership(syntax.symbol(), syntax.isAll(), bind(syntax.operand()), array);
    }

    /** The catalogs' type {@code name} is text here. Its subscripts select a character, from 0. */
    private Expression bindSubscript(Expression value, Expression index) {
        Expression one = new Literal(1L, DataType.INTEGER);
        return value.type().equals(DataType.TEXT) && scope.context().readsSystemView()
                ? Calls.bindFunction("substr", List.of(value, Calls.bind(ScalarFunction.ADD, index, one), one))
                : ArrayExpressions.getElement(value, index);
    }

    private Expression bindCast(TypeCast cast) {
        DataType type = TypeNames.resolveInExpression(cast.type());
        SystemCallBinder casts = new SystemCallBinder(scope);
        if (!(cast.operand() instanceof ArrayConstructor(List<ExpressionSyntax> elements)) || !type.isArray()) {
            Expression value = casts.bindCast(bind(cast.operand()), type);
            Long maxLength = CATALOG_TEXT_LENGTHS.get(cast.type().name());
            if (maxLength == null) {
                return value;
            }
            scope.context().requireAdHoc("type " + cast.type().name());
            return Calls.bind(ScalarFunction.LEFT, value, new Literal(maxLength, DataType.INTEGER));
        }
        return elements.isEmpty()
                ? new Literal("{}", type)
                : ArrayExpressions.createArray(elements.stream()
                        .map(element -> casts.bindCast(bind(element), type.getElementType()))
                        .toList());
    }

    /** Returns {@code (SELECT coalesce(array_agg(element), '{}') FROM (query) elements (element))}. */
    private static ExpressionSyntax aggregateRows(QuerySyntax query) {
        ExpressionSyntax array = FunctionCall.of(
                "coalesce",
                List.of(
                        FunctionCall.of("array_agg", List.of(new ColumnName(null, "element"))),
                        new StringConstant("{}")));
        TableSyntax rows = new AliasedTable(new DerivedTable(query, false), "elements", List.of("element"));
        return new ScalarSubquery(SelectSyntax.of(array, List.of(rows)));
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
        Expression call = ArrayExpressions.findCall(name, arguments);
        call = call != null ? call : new SystemCallBinder(scope).findCall(name, arguments);
        if (call != null) {
            return call;
        }
        DataType clockType = arguments.isEmpty() ? CLOCK_FUNCTION_TYPES.get(name) : null;
        return clockType == null
                ? Calls.bindFunction(
                        name,
                        CONCATENATIONS.contains(name)
                                ? arguments.stream()
                                        .map(new SystemCallBinder(scope)::formatDerivedValue)
                                        .toList()
                                : StringTypes.alignArguments(name, arguments, scope.context()))
                : Coercions.coerce(new Now(), clockType, CoercionContext.EXPLICIT);
    }
}
