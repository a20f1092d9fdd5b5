package dev.lockstep.sql.query;

import static java.util.Objects.requireNonNullElse;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.ArrayConstruction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.system.CatalogTypes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the operations on one-dimensional arrays from functions of their text format. */
final class ArrayExpressions {
    private ArrayExpressions() {}

    /** Binds a function or operator that has an array among its arguments, or returns null if it is none of these. */
    static @Nullable Expression findCall(String name, List<Expression> arguments) {
        if (name.equals("string_to_array")
                && arguments.size() == 2
                && arguments.getLast() instanceof Literal(String _, DataType _)) {
            return Coercions.relabel(
                    Calls.bind(ScalarFunction.SPLIT_ELEMENTS, arguments.getFirst(), arguments.getLast()),
                    DataType.arrayOf(DataType.TEXT));
        } else if (arguments.stream().noneMatch(argument -> argument.type().isArray())) {
            return null;
        }
        return switch (name + "/" + arguments.size()) {
            case "cardinality/1" -> countElements(arguments.getFirst());
            case "lockstep.first_subscript/1" -> getFirstSubscript(arguments.getFirst());
            case "array_to_string/2" ->
                Calls.bind(ScalarFunction.JOIN_ELEMENTS, toText(arguments.getFirst()), arguments.getLast());
            case "array_remove/2" ->
                Coercions.relabel(
                        searchArray(ScalarFunction.REMOVE_ELEMENT, arguments),
                        arguments.getFirst().type());
            case "array_position/2" ->
                Calls.bindFunction(
                        "nullif",
                        List.of(
                                searchArray(ScalarFunction.ELEMENT_POSITION, arguments),
                                new Literal(0L, DataType.INTEGER)));
            case "||/2", "array_cat/2" -> concatenateArrays(arguments);
            default -> null;
        };
    }

    static Expression createArray(List<Expression> elements) {
        if (elements.isEmpty()) {
            throw new LockstepException(ErrorCode.DATATYPE_MISMATCH, "an empty array needs a cast to its type");
        }
        List<Expression> unified = Coercions.unify(elements, "ARRAY");
        return ArrayConstruction.createArray(
                unified, checkElementType(unified.getFirst().type()));
    }

    static DataType checkElementType(DataType type) {
        if (type.derived() != null && !type.equals(CatalogTypes.OID)) {
            throw SqlErrors.createUnsupported("an array of " + type);
        }
        return type;
    }

    static Expression getElement(Expression array, Expression subscript) {
        Expression position = Coercions.coerce(subscript, DataType.INTEGER, CoercionContext.ASSIGNMENT);
        if (isVector(array)) {
            position = Calls.bind(ScalarFunction.ADD, position, new Literal(1L, DataType.INTEGER));
        }
        Expression text = Calls.bind(ScalarFunction.ELEMENT_AT, toText(array), position);
        return Coercions.coerce(text, array.type().getElementType(), CoercionContext.EXPLICIT);
    }

    /** Returns the elements of a constant array or its text. A NULL array compares as one NULL element does. */
    static List<Expression> listElements(Literal array) {
        DataType type = array.type().isArray() ? array.type().getElementType() : DataType.UNKNOWN;
        return SessionZones.parseArrayConstant((String)
                        requireNonNullElse((isVector(array) ? (Literal) toText(array) : array).value(), "{NULL}"))
                .stream()
                .map(text -> Coercions.coerce(Constants.createUntyped(text), type, CoercionContext.EXPLICIT))
                .toList();
    }

    /** Returns {@code operand = ANY (array)} or {@code operand <> ALL (array)} for an array that is not constant. */
    static Expression testMembership(String symbol, boolean isAll, Expression operand, Expression array) {
        Expression text = toText(array);
        DataType elementType = array.type().getElementType();
        Expression value = Coercions.unify(List.of(operand, new Literal(null, elementType)), "ANY")
                .getFirst();
        if (!symbol.equals(isAll ? "<>" : "=")
                || !(value.type().isInteger() || value.type().isText())) {
            throw SqlErrors.createUnsupported("%s %s %s over an array that is not constant"
                    .formatted(value.type(), symbol, isAll ? "ALL" : "ANY"));
        }
        Expression isMember = Calls.bindCase(
                List.of(new When(Calls.bind(ScalarFunction.EQUAL, text, createText("{}")), Expressions.FALSE)),
                Calls.bind(ScalarFunction.HAS_ELEMENT, text, ArrayConstruction.formatValue(value)));
        return isAll ? Expressions.not(isMember) : isMember;
    }

    /** Calls a function that compares the texts of an array's elements with that of a value. */
    private static Expression searchArray(ScalarFunction function, List<Expression> arguments) {
        Expression array = arguments.getFirst();
        Expression text = toText(array);
        DataType elementType = array.type().getElementType();
        if (isVector(array) || !(elementType.isInteger() || elementType.isText())) {
            throw SqlErrors.createUnsupported("searching a value of type " + array.type());
        }
        Expression element = Coercions.coerce(
                arguments.getLast(),
                elementType.isInteger() ? DataType.BIGINT : elementType,
                CoercionContext.ASSIGNMENT);
        if (!arguments.getLast().type().equals(DataType.UNKNOWN)
                && (elementType.isInteger()
                        ? !arguments.getLast().type().isInteger()
                        : !arguments.getLast().type().isText())) {
            throw SqlErrors.createUnsupported("searching %s for a value of type %s"
                    .formatted(array.type(), arguments.getLast().type()));
        }
        return Calls.bind(function, text, toText(createArray(List.of(element))));
    }

    private static Expression countElements(Expression array) {
        return Calls.bind(ScalarFunction.ELEMENT_COUNT, toText(array));
    }

    private static Expression getFirstSubscript(Expression array) {
        return new Literal(isVector(array) ? 0L : 1L, DataType.INTEGER);
    }

    private static Expression concatenateArrays(List<Expression> operands) {
        List<Expression> parts = operands.stream()
                .map(operand -> operand.type().isArray() || operand.type().equals(DataType.UNKNOWN)
                        ? operand
                        : createArray(List.of(operand)))
                .toList();
        DataType elementType = Coercions.findCommonType(
                parts.stream()
                        .map(Expression::type)
                        .filter(DataType::isArray)
                        .map(DataType::getElementType)
                        .toList(),
                "||");
        List<Expression> arrays = elementType.isText() || elementType.isInteger()
                ? Coercions.unify(parts, "||")
                : parts.stream()
                        .map(part -> Coercions.coerce(part, DataType.arrayOf(elementType), CoercionContext.EXPLICIT))
                        .toList();
        if (isVector(arrays.getFirst())) {
            throw SqlErrors.createUnsupported(
                    "concatenating values of type " + arrays.getFirst().type());
        }
        Expression both = Coercions.relabel(
                Calls.bind(ScalarFunction.CONCATENATE_ARRAYS, toText(arrays.getFirst()), toText(arrays.getLast())),
                arrays.getFirst().type());
        return Calls.bindCoalesce(Plans.concatenate(List.of(both), arrays));
    }

    private static Expression toText(Expression array) {
        if (!array.type().isArray()) {
            throw LockstepException.format(ErrorCode.DATATYPE_MISMATCH, "type %s is not an array", array.type());
        }
        Expression text = Coercions.relabel(array, DataType.TEXT);
        return isVector(array)
                ? toText(ArrayConstruction.encloseElements(
                        Calls.bind(ScalarFunction.REPLACE, text, createText(" "), createText(",")), DataType.TEXT))
                : text;
    }

    /** The catalogs' vectors are separated by spaces, and their subscripts start at 0. */
    private static boolean isVector(Expression array) {
        return array.type().equals(CatalogTypes.INT2VECTOR) || array.type().equals(CatalogTypes.OIDVECTOR);
    }

    private static Literal createText(String text) {
        return new Literal(text, DataType.TEXT);
    }
}
