package dev.lockstep.expression.binding;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.text.ArrayText;
import java.util.List;

/** Builds the text of a one-dimensional array from expressions for its elements. */
public final class ArrayConstruction {
    private ArrayConstruction() {}

    /** Returns the array of {@code elements}, which have {@code elementType}. */
    public static Expression createArray(List<Expression> elements, DataType elementType) {
        return encloseElements(elements.isEmpty() ? createText("") : joinElements(elements), elementType);
    }

    /** Returns an element as it stands in its array's text. */
    public static Expression formatElement(Expression element) {
        return Calls.bindCoalesce(List.of(
                Calls.bind(ScalarFunction.QUOTE_ELEMENT, formatValue(element)), createText(ArrayText.NULL_ELEMENT)));
    }

    /** Returns the array of formatted elements that are separated by commas. */
    public static Expression encloseElements(Expression elementsText, DataType elementType) {
        return Coercions.relabel(
                concatenate(concatenate(createText("{"), elementsText), createText("}")),
                DataType.arrayOf(elementType));
    }

    /** The output format of a boolean is the first letter of its cast to text. */
    public static Expression formatValue(Expression value) {
        Expression text = Coercions.coerce(value, DataType.TEXT, CoercionContext.EXPLICIT);
        return value.type().equals(DataType.BOOLEAN)
                ? Calls.bind(ScalarFunction.LEFT, text, new Literal(1L, DataType.INTEGER))
                : text;
    }

    /** Halves the list, which keeps the expression shallow. */
    private static Expression joinElements(List<Expression> elements) {
        int middle = elements.size() / 2;
        return middle == 0
                ? formatElement(elements.getFirst())
                : concatenate(
                        concatenate(joinElements(elements.subList(0, middle)), createText(",")),
                        joinElements(elements.subList(middle, elements.size())));
    }

    private static Expression concatenate(Expression left, Expression right) {
        return Calls.bind(ScalarFunction.CONCATENATE, left, right);
    }

    private static Literal createText(String text) {
        return new Literal(text, DataType.TEXT);
    }
}
