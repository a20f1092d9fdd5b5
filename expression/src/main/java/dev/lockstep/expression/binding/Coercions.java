package dev.lockstep.expression.binding;

import com.google.common.collect.Lists;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.expression.text.ArrayText;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.SqlTimeZone;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;

/** PostgreSQL's rules for conversions and common types, extended by static numeric scales. */
public final class Coercions {
    private Coercions() {}

    /**
     * Converts {@code operand} to {@code target}. Constants are converted at once, and a parameter of unknown type
     * takes the target type. The result has exactly that type, except that an explicit cast to bare {@code numeric}
     * keeps a static scale.
     *
     * @throws LockstepException if the context forbids the conversion, or a quoted literal is invalid for the type
     */
    public static Expression coerce(Expression operand, DataType target, CoercionContext context) {
        DataType source = operand.type();
        if (source.equals(target)) {
            return operand;
        }
        if (!canCoerce(source, target, context)) {
            throw LockstepException.format(ErrorCode.DATATYPE_MISMATCH, "cannot cast type %s to %s", source, target);
        }
        if (context == CoercionContext.EXPLICIT && target.equals(DataType.NUMERIC)) {
            return coerceToKind(operand, TypeKind.NUMERIC);
        }
        if (context == CoercionContext.EXPLICIT && target.isText() && target.precision() != DataType.UNSPECIFIED) {
            Expression length = new Literal(target.precision(), DataType.INTEGER);
            return convert(Calls.bind(ScalarFunction.LEFT, convert(operand, DataType.TEXT), length), target);
        }
        return convert(operand, target);
    }

    public static boolean canCoerce(DataType source, DataType target, CoercionContext context) {
        TypeKind sourceKind = source.kind();
        TypeKind targetKind = target.kind();
        if (source.isArray() || target.isArray()) {
            return source.equals(target)
                    || sourceKind == TypeKind.UNKNOWN
                    || (context == CoercionContext.EXPLICIT && source.isText() && target.isText())
                    || haveSameText(source, target);
        }
        boolean isImplicit = sourceKind == TypeKind.UNKNOWN
                || (source.isText() && target.isText())
                || TypeCategory.isWidening(sourceKind, targetKind);
        boolean isAssignable =
                isImplicit || target.isText() || TypeCategory.forKind(sourceKind) == TypeCategory.forKind(targetKind);
        return switch (context) {
            case IMPLICIT -> isImplicit;
            case ASSIGNMENT -> isAssignable;
            case EXPLICIT ->
                isAssignable
                        || source.isText()
                        || EnumSet.of(sourceKind, targetKind).equals(EnumSet.of(TypeKind.BOOLEAN, TypeKind.INTEGER));
        };
    }

    /** Gives {@code operand} another type of the same kind, without checking its value. */
    public static Expression relabel(Expression operand, DataType target) {
        return ConstantFolder.foldNode(new Cast(operand, target));
    }

    /** Throws for an array, whose text does not sort as its elements do. */
    public static Expression checkOrdered(Expression operand) {
        if (operand.type().isArray()) {
            throw new LockstepException(ErrorCode.FEATURE_NOT_SUPPORTED, "the order of arrays is not supported");
        }
        return operand;
    }

    /** Converts the operand of {@code construct}, such as WHERE or AND, to boolean. */
    public static Expression coerceToBoolean(Expression operand, String construct) {
        if (!canCoerce(operand.type(), DataType.BOOLEAN, CoercionContext.IMPLICIT)) {
            throw LockstepException.format(
                    ErrorCode.DATATYPE_MISMATCH,
                    "argument of %s must be type boolean, not type %s",
                    construct,
                    operand.type());
        }
        return convert(operand, DataType.BOOLEAN);
    }

    /** Gives an operand of unknown type the type text, as in a select list. */
    public static Expression resolveUnknown(Expression operand) {
        return operand.type().kind() == TypeKind.UNKNOWN ? convert(operand, DataType.TEXT) : operand;
    }

    /**
     * Returns the type to which all {@code types} convert implicitly; text if all are unknown. Numerics take the
     * largest static scale, which keeps their values but not their scales.
     *
     * @param construct names the construct, such as UNION, in the error message
     */
    public static DataType findCommonType(List<DataType> types, String construct) {
        DataType common = DataType.UNKNOWN;
        for (DataType type : types) {
            if (!haveCommonType(common, type)) {
                throw LockstepException.format(
                        ErrorCode.DATATYPE_MISMATCH, "%s types %s and %s cannot be matched", construct, common, type);
            }
            common = mergeTypes(common, type);
        }
        if (types.contains(DataType.PADDED_TEXT)) {
            // The string types convert to each other implicitly, so PostgreSQL takes the first.
            DataType first = types.stream()
                    .filter(type -> type.kind() != TypeKind.UNKNOWN)
                    .findFirst()
                    .orElseThrow();
            return first.isPaddedText() ? first : DataType.of(first.kind());
        }
        return common.kind() == TypeKind.UNKNOWN ? DataType.TEXT : common;
    }

    /** Converts all operands to their common type. Each numeric keeps its scale, so different static scales give none. */
    public static List<Expression> unify(List<? extends Expression> operands, String construct) {
        List<Expression> resolved = resolveUnknownOperands(operands, construct);
        DataType common = findCommonType(getTypes(resolved), construct);
        boolean changesScale = common.kind() == TypeKind.NUMERIC
                && resolved.stream()
                        .anyMatch(operand -> Math.max(0, operand.type().scale()) != common.scale()
                                && !(operand instanceof Literal literal && literal.value() == null));
        return List.copyOf(
                Lists.transform(resolved, operand -> convert(operand, changesScale ? DataType.NUMERIC : common)));
    }

    static boolean haveCommonType(DataType left, DataType right) {
        return canCoerce(left, right, CoercionContext.IMPLICIT) || canCoerce(right, left, CoercionContext.IMPLICIT);
    }

    /** Gives each operand of unknown type the kind of the common type. A NULL takes the common type itself. */
    static List<Expression> resolveUnknownOperands(List<? extends Expression> operands, String construct) {
        DataType common = findCommonType(getTypes(operands), construct);
        List<Expression> resolved = new ArrayList<>();
        for (Expression operand : operands) {
            if (operand instanceof Literal literal && literal.value() == null && !common.isText()) {
                resolved.add(new Literal(null, common));
            } else if (common.derived() != null
                    || (common.isPaddedText() && operand.type().kind() == TypeKind.UNKNOWN)) {
                resolved.add(convert(operand, common));
            } else {
                resolved.add(
                        operand.type().kind() == TypeKind.UNKNOWN ? coerceToKind(operand, common.kind()) : operand);
            }
        }
        return resolved;
    }

    /** Converts to a type of {@code kind} without modifiers, but keeps or derives a static scale. */
    static Expression coerceToKind(Expression operand, TypeKind kind) {
        DataType source = operand.type();
        if (source.isPaddedText()) {
            return coerceToKind(convert(operand, DataType.TEXT), kind);
        }
        if (source.kind() == kind || (kind == TypeKind.TEXT && source.kind() == TypeKind.VARCHAR)) {
            return operand;
        }
        if (kind != TypeKind.NUMERIC) {
            return convert(operand, DataType.of(kind));
        }
        Expression converted = convert(operand, source.isInteger() ? DataType.numericWithScale(0) : DataType.NUMERIC);
        return converted instanceof Literal(BigDecimal value, DataType _)
                ? new Literal(value, DataType.numericWithScale(value.scale()))
                : converted;
    }

    /** Converts a bpchar to text with its trailing spaces, which a cast removes. Any other operand is unchanged. */
    public static Expression keepPadding(Expression operand) {
        return operand.type().isPaddedText() ? ConstantFolder.foldNode(new Cast(operand, DataType.TEXT)) : operand;
    }

    public static boolean containsPaddedText(List<? extends Expression> operands) {
        return getTypes(operands).contains(DataType.PADDED_TEXT);
    }

    static List<DataType> getTypes(List<? extends Expression> operands) {
        return Lists.transform(operands, Expression::type);
    }

    /** Converts without checking a context. */
    static Expression convert(Expression operand, DataType target) {
        if (operand.type().equals(target)) {
            return operand;
        }
        if (operand instanceof Parameter parameter && operand.type().kind() == TypeKind.UNKNOWN) {
            DataType type = target.isPaddedText() ? target : target.withoutModifiers();
            return convert(new Parameter(parameter.index(), type), target);
        }
        if (operand.type().isPaddedText()) {
            return convert(
                    ConstantFolder.foldNode(new Call(ScalarFunction.RTRIM, List.of(operand), DataType.TEXT)), target);
        }
        if (target.isArray() && target.equals(DataType.arrayOf(target.getElementType()))) {
            return convertToArray(operand, target);
        }
        if (operand instanceof Literal(String text, DataType source) && source.kind() == TypeKind.UNKNOWN) {
            if (checksDateSpelling(target)) {
                TextInput.checkDateSpelling(text);
            }
            if (target.kind() == TypeKind.TIMESTAMPTZ) {
                return SessionZones.parseConstant(text);
            }
            ValuePool pool = new ValuePool();
            return new Literal(Values.toObject(TextInput.parse(text, target, pool), target, pool), target);
        }
        if (operand instanceof Literal(Number value, DataType source)
                && !source.isFloatingPoint()
                && holdsExactly(target, value)) {
            return new Literal(
                    value instanceof Long integer && !target.isInteger() ? BigDecimal.valueOf(integer) : value, target);
        }
        return SessionZones.foldWithoutZone(new Cast(addInputCheck(operand, target), target));
    }

    /** A cast from text accepts Unicode white space, which PostgreSQL rejects; see {@link TextInput#parseUnchecked}. */
    private static Expression addInputCheck(Expression operand, DataType target) {
        if (!operand.type().isText() || target.isText() || target.kind() == TypeKind.UUID) {
            return operand;
        }
        ScalarFunction check = TextInput.getSyntaxErrorCode(target) == ErrorCode.INVALID_DATETIME_FORMAT
                ? ScalarFunction.CHECK_DATETIME_INPUT
                : ScalarFunction.CHECK_INPUT;
        Expression checked = callCheck(checksDateSpelling(target) ? ScalarFunction.CHECK_DATE_INPUT : check, operand);
        return TextInput.hasTime(target) ? callCheck(ScalarFunction.CHECK_TIME_INPUT, checked) : checked;
    }

    private static Expression callCheck(ScalarFunction check, Expression text) {
        return ConstantFolder.foldNode(new Call(check, List.of(text), DataType.TEXT));
    }

    private static boolean checksDateSpelling(DataType target) {
        return TypeCategory.forKind(target.kind()) == TypeCategory.DATE_TIME && !LenientBinding.isEnabled();
    }

    private static Expression convertToArray(Expression operand, DataType target) {
        if (operand instanceof Literal(String text, DataType source)) {
            return convertConstantArray(text, source.isArray() ? source.getElementType() : DataType.UNKNOWN, target);
        } else if (operand instanceof Literal || operand instanceof Parameter || haveSameText(operand.type(), target)) {
            return relabel(operand, target);
        }
        throw LockstepException.format(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "a cast from %s to %s is supported only for constants",
                operand.type(),
                target);
    }

    /** Converts each element, unless parsing it has that result in every time zone. */
    private static Expression convertConstantArray(String text, DataType sourceElement, DataType target) {
        DataType element = target.getElementType();
        boolean isParsed = sourceElement.isText() || (sourceElement.isInteger() && element.isInteger());
        if (isParsed && !element.equals(DataType.TIMESTAMPTZ)) {
            return new Literal(ArrayText.normalizeArray(text, element, SqlTimeZone.UTC), target);
        }
        return ArrayConstruction.createArray(
                SessionZones.parseArrayConstant(text).stream()
                        .map(value -> convert(new Literal(value, DataType.UNKNOWN), sourceElement))
                        .map(value -> coerce(value, element, CoercionContext.EXPLICIT))
                        .toList(),
                element);
    }

    /** Returns whether an array keeps its text format when it becomes one of type {@code target}. */
    private static boolean haveSameText(DataType source, DataType target) {
        return source.isArray()
                && target.isArray()
                && (target.getElementType().isInteger()
                        || target.getElementType().isText())
                && canCoerce(source.getElementType(), target.getElementType(), CoercionContext.IMPLICIT);
    }

    /** Recognizes most constants that need no rounding or range error, and so no evaluator, to become a {@code type}. */
    private static boolean holdsExactly(DataType type, Number value) {
        if (type.isInteger()) {
            return value instanceof Long integer
                    && (type.kind() == TypeKind.BIGINT
                            || (type.kind() == TypeKind.INTEGER && integer.intValue() == integer.longValue()));
        }
        BigDecimal decimal = value instanceof BigDecimal exact ? exact : BigDecimal.valueOf(value.longValue());
        return type.isFixedPoint()
                && decimal.scale() <= type.scale()
                && (type.precision() == DataType.UNSPECIFIED
                        || decimal.precision() - decimal.scale() <= type.precision() - type.scale());
    }

    private static DataType mergeTypes(DataType left, DataType right) {
        if (left.equals(right) || right.kind() == TypeKind.UNKNOWN) {
            return left;
        }
        if (left.kind() == TypeKind.UNKNOWN) {
            return right;
        }
        if (left.isArray()) {
            return haveSameText(left, right) ? right : left;
        }
        TypeKind kind = TypeCategory.isWidening(left.kind(), right.kind()) ? right.kind() : left.kind();
        if (kind == TypeKind.NUMERIC && left.isFixedPoint() && right.isFixedPoint()) {
            return DataType.numericWithScale(Math.max(left.scale(), right.scale()));
        }
        return DataType.of(kind);
    }
}
