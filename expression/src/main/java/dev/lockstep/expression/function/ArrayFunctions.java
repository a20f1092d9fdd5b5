package dev.lockstep.expression.function;

import com.google.common.base.Splitter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.text.ArrayText;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The steps from which the binder builds operations on arrays. An array, and each of its elements, is its text format. */
public final class ArrayFunctions {
    private ArrayFunctions() {}

    @SqlFunction(value = ScalarFunction.QUOTE_ELEMENT, fallible = false)
    public static String quoteElement(String element) {
        return ArrayText.quoteElement(element);
    }

    @SqlFunction(value = ScalarFunction.ELEMENT_COUNT, fallible = false)
    public static int countElements(String array) {
        return ArrayText.parseElements(array).size();
    }

    /** Returns the element at a position from 1, or NULL outside the array. */
    @SqlFunction(value = ScalarFunction.ELEMENT_AT, types = "text, integer -> text", fallible = false)
    public static long getElement(String array, int position, ValuePool pool) {
        List<@Nullable String> elements = ArrayText.parseElements(array);
        return position < 1 || position > elements.size()
                ? Words.NULL
                : Values.toWord(elements.get(position - 1), DataType.TEXT, pool);
    }

    /** Returns {@code element = ANY (array)}. */
    @SqlFunction(value = ScalarFunction.HAS_ELEMENT, types = "text, text -> boolean", fallible = false)
    public static long hasElement(String array, String element) {
        List<@Nullable String> elements = ArrayText.parseElements(array);
        return elements.contains(element) ? Words.TRUE : elements.contains(null) ? Words.NULL : Words.FALSE;
    }

    @SqlFunction(ScalarFunction.JOIN_ELEMENTS)
    public static String joinElements(String array, String separator) {
        List<@Nullable String> elements = ArrayText.parseElements(array);
        TextLimits.checkResultLength(array.length() + (long) elements.size() * separator.length());
        return elements.stream().filter(Objects::nonNull).collect(Collectors.joining(separator));
    }

    /** {@code singleton} is an array of the element, which may be NULL. */
    @SqlFunction(value = ScalarFunction.REMOVE_ELEMENT, fallible = false)
    public static String removeElement(String array, String singleton) {
        List<@Nullable String> elements = ArrayText.parseElements(array);
        elements.removeAll(ArrayText.parseElements(singleton));
        return ArrayText.formatElements(elements);
    }

    /** Returns the first position, from 1, of the element of {@code singleton}, or 0. */
    @SqlFunction(value = ScalarFunction.ELEMENT_POSITION, fallible = false)
    public static int findElement(String array, String singleton) {
        return Collections.indexOfSubList(ArrayText.parseElements(array), ArrayText.parseElements(singleton)) + 1;
    }

    @SqlFunction(ScalarFunction.SPLIT_ELEMENTS)
    public static String splitElements(String text, String separator) {
        TextLimits.checkResultLength(3L * text.length());
        return text.isEmpty()
                ? "{}"
                : ArrayText.formatElements(
                        separator.isEmpty()
                                ? List.of(text)
                                : Splitter.on(separator).splitToList(text));
    }

    @SqlFunction(ScalarFunction.CONCATENATE_ARRAYS)
    public static String concatenateArrays(String left, String right) {
        String separator = left.equals("{}") || right.equals("{}") ? "" : ",";
        return StringFunctions.concatenate(left.substring(0, left.length() - 1), separator + right.substring(1));
    }
}
