package dev.lockstep.expression.binding;

import com.google.common.collect.Lists;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.expression.evaluation.UnsupportedArguments;
import dev.lockstep.expression.function.Overload;
import dev.lockstep.expression.value.WordComparator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds well-typed calls: it resolves overloads, converts the arguments, derives the result type and folds constants.
 * A mistake in the SQL throws a {@link LockstepException}.
 */
public final class Calls {
    private static final Literal EMPTY_TEXT = new Literal("", DataType.TEXT);

    private static final int MAX_CHAIN_LENGTH = 100;

    private Calls() {}

    /** Binds a scalar function by its lower-case name, including coalesce, nullif, concat and now. */
    public static Expression bindFunction(String name, List<Expression> arguments) {
        int count = arguments.size();
        return switch (name) {
            case String _ when name.equals("coalesce") && count > 0 -> bindCoalesce(arguments);
            case String _ when name.equals("nullif") && count == 2 -> bindNullIf(arguments);
            case String _ when name.equals("concat") && count > 0 -> bindConcat(arguments, EMPTY_TEXT);
            case String _ when name.equals("concat_ws") && count > 1 -> bindConcatWithSeparator(arguments);
            case String _
            when name.equals("octet_length") -> bind(ScalarFunction.OCTET_LENGTH, keepFirstPadding(arguments));
            case String _ when name.equals("substr") && count > 1 -> bindSubstr(arguments);
            case String _
            when (name.equals("log10") && count != 1) || (name.equals("like") && count != 2) ->
                throw OverloadResolver.createUndefinedError(name, Coercions.getTypes(arguments));
            case String _
            when name.equals("trunc")
                    && Coercions.getTypes(arguments).equals(List.of(DataType.UNKNOWN))
                    && !LenientBinding.isEnabled() ->
                throw OverloadResolver.createAmbiguityError(name, Coercions.getTypes(arguments));
            case String _
            when name.equals("date") && count == 1 ->
                Coercions.coerce(arguments.getFirst(), DataType.DATE, CoercionContext.EXPLICIT);
            case String _
            when count == 0 && Set.of("now", "transaction_timestamp").contains(name) -> new Now();
            default -> bind(getFunction(name, arguments), arguments);
        };
    }

    /** Binds a prefix or binary operator by its symbol. LIKE is {@code ~~} and NOT LIKE is {@code !~~}. */
    public static Expression bindOperator(String symbol, List<Expression> operands) {
        if (operands.size() == 1) {
            return switch (symbol) {
                case "-" -> bind(ScalarFunction.NEGATE, operands);
                case "|/" ->
                    bind(
                            ScalarFunction.SQRT,
                            Coercions.coerce(operands.getFirst(), DataType.DOUBLE, CoercionContext.IMPLICIT));
                case "~" -> bind(ScalarFunction.BIT_NOT, operands);
                case "+" ->
                    Coercions.convert(
                            operands.getFirst(),
                            bind(ScalarFunction.ABS, operands).type());
                default -> bind(getFunction(symbol, operands), operands);
            };
        }
        return symbol.startsWith("!~")
                ? bind(ScalarFunction.NOT, bindOperator(symbol.substring(1), operands))
                : bind(getFunction(symbol, operands), symbol.startsWith("~") ? keepFirstPadding(operands) : operands);
    }

    /** Pattern matching and {@code octet_length} see the trailing spaces of a bpchar. */
    private static List<Expression> keepFirstPadding(List<Expression> operands) {
        return Stream.concat(
                        operands.stream().limit(1).map(Coercions::keepPadding),
                        operands.stream().skip(1))
                .toList();
    }

    public static Expression bind(ScalarFunction function, Expression... arguments) {
        return bind(function, List.of(arguments));
    }

    public static Expression bind(ScalarFunction function, List<Expression> arguments) {
        Expression call = switch (function) {
            case NOT -> Expressions.not(Coercions.coerceToBoolean(arguments.getFirst(), "NOT"));
            case IS_NULL -> Expressions.isNull(Coercions.resolveUnknown(arguments.getFirst()));
            case NORMALIZE -> normalizeKey(arguments.getFirst());
            case EQUAL, NOT_EQUAL, IS_NOT_DISTINCT_FROM -> {
                List<Expression> keys = Lists.transform(alignOperands(function, arguments), Calls::normalizeKey);
                yield new Call(function, keys, DataType.BOOLEAN);
            }
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                new Call(
                        function,
                        Lists.transform(alignOperands(function, arguments), Coercions::checkOrdered),
                        DataType.BOOLEAN);
            case GREATEST, LEAST -> bindExtremum(function, arguments);
            case CONCATENATE -> bindOverload(function, convertConcatenationOperands(arguments));
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, NEGATE, ABS -> bindArithmetic(function, arguments);

            default -> bindOverload(function, arguments);
        };
        Expression folded = SessionZones.foldWithoutZone(call);
        if (folded instanceof Expression.Failure failure
                && failure.code() == ErrorCode.FEATURE_NOT_SUPPORTED
                && call instanceof Call refused) {
            UnsupportedArguments.checkCall(refused);
        }
        return folded;
    }

    /** Binds a searched CASE. A missing ELSE is a NULL literal of unknown type. */
    public static Expression bindCase(List<When> branches, Expression otherwise) {
        List<Expression> results = unifyResults(branches, otherwise);
        List<When> bound = IntStream.range(0, branches.size())
                .mapToObj(index -> new When(
                        Coercions.coerceToBoolean(branches.get(index).condition(), "CASE/WHEN"), results.get(index)))
                .toList();
        return ConstantFolder.foldNode(
                new Case(bound, results.getLast(), results.getLast().type()));
    }

    /** Converts the results of a CASE, followed by that of its ELSE, to their common type. */
    public static List<Expression> unifyResults(List<When> branches, Expression otherwise) {
        List<Expression> results = new ArrayList<>(Lists.transform(branches, When::result));
        results.add(otherwise);
        // PostgreSQL considers ELSE first, which decides between bpchar and the other string types.
        int distance = Coercions.containsPaddedText(results) ? 1 : 0;
        Collections.rotate(results, distance);
        List<Expression> unified = new ArrayList<>(Coercions.unify(results, "CASE"));
        Collections.rotate(unified, -distance);
        return unified;
    }

    public static Expression bindCoalesce(List<Expression> operands) {
        List<Expression> unified = Coercions.unify(operands, "COALESCE");
        return ConstantFolder.foldNode(new Coalesce(unified, unified.getFirst().type()));
    }

    /** Returns an expression whose words are equal exactly when the values of {@code key} are equal in SQL. */
    public static Expression normalizeKey(Expression key) {
        if (key.type().isPaddedText()) {
            return Expressions.findPaddedOperand(key) != null
                    ? key
                    : ConstantFolder.foldNode(new Call(ScalarFunction.RTRIM, List.of(key), key.type()));
        }
        if (key.type().isArray()
                && !WordComparator.forType(key.type().getElementType()).isEqualityIdentity()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "comparing values of type %s is not supported", key.type());
        }
        boolean isNormalized = WordComparator.forType(key.type()).isEqualityIdentity()
                || (key instanceof Call call && call.function() == ScalarFunction.NORMALIZE);
        return isNormalized
                ? key
                : ConstantFolder.foldNode(new Call(ScalarFunction.NORMALIZE, List.of(key), key.type()));
    }

    /** Returns the type of {@code sum} over values of {@code type}. */
    public static DataType getSumType(DataType type) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER -> DataType.BIGINT;
            case BIGINT -> DataType.numericWithScale(0);
            case NUMERIC -> DataType.numericWithScale(type.scale());
            case DOUBLE, INTERVAL -> type;
            default -> throw OverloadResolver.createUndefinedError("sum", List.of(type));
        };
    }

    /** Binds {@code avg} from its sum, which is NULL for no values, and its count of values. */
    public static Expression bindAverage(Expression sum, Expression count) {
        Expression dividend = sum.type().isInteger() ? Coercions.coerceToKind(sum, TypeKind.NUMERIC) : sum;
        return bind(ScalarFunction.DIVIDE, dividend, count);
    }

    private static ScalarFunction getFunction(String name, List<Expression> arguments) {
        return ScalarFunction.findBySqlName(name)
                .orElseThrow(() -> OverloadResolver.createUndefinedError(name, Coercions.getTypes(arguments)));
    }

    private static Expression bindOverload(ScalarFunction function, List<Expression> arguments) {
        Overload overload = OverloadResolver.resolveOverload(function, Coercions.getTypes(arguments));
        List<Expression> converted = new ArrayList<>(arguments.size());
        for (TypeKind parameter : overload.parameters()) {
            converted.add(Coercions.coerceToKind(arguments.get(converted.size()), parameter));
        }
        DataType type = overload.result() == TypeKind.NUMERIC
                ? NumericScales.deriveResultType(function, converted)
                : DataType.of(overload.result());
        return new Call(function, converted, type);
    }

    /** Arithmetic on reals runs on doubles. Rounding that result gives the correctly rounded real. */
    private static Expression bindArithmetic(ScalarFunction function, List<Expression> operands) {
        if (!areReals(operands)) {
            return ScaledValue.inferStaticScale(bindOverload(function, operands));
        }
        return Coercions.convert(
                ConstantFolder.foldNode(bindOverload(function, Coercions.unify(operands, function.getDisplayName()))),
                DataType.REAL);
    }

    /** Returns whether the operands are reals, apart from those of unknown type. With any other number a real is a double. */
    private static boolean areReals(List<Expression> operands) {
        boolean hasReal = false;
        for (Expression operand : operands) {
            TypeKind kind = operand.type().kind();
            if (kind != TypeKind.REAL && kind != TypeKind.UNKNOWN) {
                return false;
            }
            hasReal |= kind == TypeKind.REAL;
        }
        return hasReal;
    }

    /** Gives both operands of a comparison one encoding. It adds no cast that would leave the words unchanged. */
    private static List<Expression> alignOperands(ScalarFunction function, List<Expression> operands) {
        List<DataType> types = Coercions.getTypes(operands);
        if (types.size() != 2 || !Coercions.haveCommonType(types.getFirst(), types.getLast())) {
            throw OverloadResolver.createUndefinedError(function.getDisplayName(), types);
        }
        if (types.contains(DataType.PADDED_TEXT)) {
            DataType common = findComparisonType(operands, function.getDisplayName());
            return operands.stream()
                    .map(operand -> normalizeKey(Coercions.convert(operand, common)))
                    .toList();
        }
        // There is no operator for varchar, so an untyped parameter is compared as text.
        boolean hasVarchar = types.stream().anyMatch(type -> type.kind() == TypeKind.VARCHAR);
        List<Expression> resolved = Coercions.resolveUnknownOperands(
                hasVarchar
                        ? Lists.transform(
                                operands,
                                operand -> operand instanceof Expression.Parameter
                                        ? Coercions.resolveUnknown(operand)
                                        : operand)
                        : operands,
                function.getDisplayName());
        DataType common = findComparisonType(resolved, function.getDisplayName());
        return Lists.transform(
                resolved,
                operand -> !(operand instanceof Literal) && hasSameEncoding(operand.type(), common)
                        ? operand
                        : Coercions.convert(operand, common));
    }

    private static DataType findComparisonType(List<Expression> operands, String construct) {
        DataType common = Coercions.findCommonType(Coercions.getTypes(operands), construct);
        if (Coercions.containsPaddedText(operands)) {
            return Coercions.getTypes(operands).contains(DataType.TEXT) ? DataType.TEXT : DataType.PADDED_TEXT;
        }
        return common.equals(DataType.REAL) && !areReals(operands) ? DataType.DOUBLE : common;
    }

    private static boolean hasSameEncoding(DataType type, DataType common) {
        if (type.isFixedPoint()) {
            return common.isFixedPoint() && Math.max(0, type.scale()) == Math.max(0, common.scale());
        }
        return type.isText();
    }

    private static Expression bindExtremum(ScalarFunction function, List<Expression> operands) {
        if (operands.isEmpty()) {
            throw OverloadResolver.createUndefinedError(function.getDisplayName(), List.of());
        }
        return reduceOperands(
                Coercions.unify(Lists.transform(operands, Coercions::checkOrdered), function.name()),
                (left, right) -> selectExtremum(function, left, right));
    }

    /** Combines nonempty {@code operands} with an associative {@code operator}, in chains of bounded length so that the tree stays shallow. */
    private static Expression reduceOperands(List<Expression> operands, BinaryOperator<Expression> operator) {
        List<Expression> chains = Lists.partition(operands, MAX_CHAIN_LENGTH).stream()
                .map(chain -> chain.stream().reduce(operator).orElseThrow())
                .toList();
        return chains.size() == 1 ? chains.getFirst() : reduceOperands(chains, operator);
    }

    private static Expression selectExtremum(ScalarFunction function, Expression left, Expression right) {
        if (!left.type().isPaddedText()) {
            return ConstantFolder.foldNode(new Call(function, List.of(left, right), left.type()));
        }
        Expression prefersRight =
                bind(function == ScalarFunction.GREATEST ? ScalarFunction.GREATER : ScalarFunction.LESS, right, left);
        return bindCase(List.of(new When(prefersRight, right)), bindCoalesce(List.of(left, right)));
    }

    /** Unlike {@code substring}, {@code substr} takes no pattern. */
    private static Expression bindSubstr(List<Expression> arguments) {
        List<Expression> converted = new ArrayList<>(arguments);
        if (!arguments.stream()
                .skip(1)
                .allMatch(
                        argument -> Coercions.canCoerce(argument.type(), DataType.INTEGER, CoercionContext.IMPLICIT))) {
            throw OverloadResolver.createUndefinedError("substr", Coercions.getTypes(arguments));
        }
        converted.set(1, Coercions.coerce(arguments.get(1), DataType.INTEGER, CoercionContext.IMPLICIT));
        return bind(ScalarFunction.SUBSTRING, converted);
    }

    /** The result has the type of the first operand after conversion for {@code =}, which never changes its scale. */
    private static Expression bindNullIf(List<Expression> operands) {
        Expression isEqual = bind(ScalarFunction.EQUAL, operands);
        DataType common = findComparisonType(operands, "NULLIF");
        Expression first = operands.getFirst();
        boolean hasCrossTypeOperator = (first.type().isInteger() && common.isInteger())
                || first.type().isFloatingPoint()
                || TypeCategory.forKind(first.type().kind()) == TypeCategory.DATE_TIME;
        Expression result = common.isPaddedText()
                ? Coercions.convert(first, common)
                : hasCrossTypeOperator ? first : Coercions.coerceToKind(first, common.kind());
        return bindCase(List.of(new When(isEqual, new Literal(null, result.type()))), result);
    }

    /** {@code ||} converts one operand to text if the other is text. */
    private static List<Expression> convertConcatenationOperands(List<Expression> operands) {
        return operands.stream().anyMatch(operand -> operand.type().isText())
                ? operands.stream()
                        .map(operand -> Coercions.coerceToKind(operand, TypeKind.TEXT))
                        .toList()
                : operands;
    }

    /** Concatenates the operands that are not NULL, each after {@code prefix}. */
    private static Expression bindConcat(List<Expression> operands, Expression prefix) {
        List<Expression> items = new ArrayList<>();
        for (Expression operand : operands) {
            Expression text = Coercions.coerceToKind(Coercions.keepPadding(operand), TypeKind.TEXT);
            if (operand.type().kind() == TypeKind.BOOLEAN) {
                text = bind(ScalarFunction.LEFT, text, new Literal(1, DataType.INTEGER));
            }
            items.add(bindCoalesce(List.of(concatenate(prefix, text), EMPTY_TEXT)));
        }
        return reduceOperands(items, Calls::concatenate);
    }

    private static Expression bindConcatWithSeparator(List<Expression> arguments) {
        Expression separator = Coercions.coerce(arguments.getFirst(), DataType.TEXT, CoercionContext.IMPLICIT);
        Expression start =
                bind(ScalarFunction.ADD, bind(ScalarFunction.LENGTH, separator), new Literal(1, DataType.INTEGER));
        return bind(ScalarFunction.SUBSTRING, bindConcat(arguments.subList(1, arguments.size()), separator), start);
    }

    private static Expression concatenate(Expression left, Expression right) {
        return left.equals(EMPTY_TEXT) ? right : bind(ScalarFunction.CONCATENATE, left, right);
    }
}
