package dev.lockstep.expression.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text format of one-dimensional arrays, such as <code>{1,"a b",NULL}</code>. */
public final class ArrayText {
    public static final String NULL_ELEMENT = "NULL";

    private static final Pattern ELEMENT = Pattern.compile(
            "\\s*+(?:\"(?<quoted>(?:[^\"\\\\]|\\\\.)*+)\"\\s*+|(?<plain>[^\"\\\\{},]++))(?<separator>[,}])",
            Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);
    private static final Pattern UNQUOTED = Pattern.compile("[^\\s\"\\\\{},]+");
    private static final Pattern UNSUPPORTED_FORM = Pattern.compile("\\{\\s*+\\{|\\[-?\\d++:|\\{[^\"\\\\]*+\\\\");
    private static final Pattern EMPTY_ARRAY = Pattern.compile("\\{\\s*}");

    /** The characters of {@code \s}. Other control characters are not quoted, so they belong to their element. */
    private static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\013\f\r");

    private ArrayText() {}

    /** Returns the text of each element. */
    public static List<@Nullable String> parseElements(String arrayText) {
        String text = WHITESPACE.trimFrom(arrayText);
        List<@Nullable String> elements = new ArrayList<>();
        if (EMPTY_ARRAY.matcher(text).matches()) {
            return elements;
        }
        Matcher matcher = ELEMENT.matcher(text);
        for (int position = 1;
                text.startsWith("{") && matcher.region(position, text.length()).lookingAt();
                position = matcher.end()) {
            WorkBudget.chargeCurrent(WorkBudget.UNITS_PER_ROW);
            elements.add(decodeElement(matcher));
            if (matcher.group("separator").equals("}")) {
                if (matcher.end() < text.length()) {
                    break;
                }
                return elements;
            }
        }
        if (UNSUPPORTED_FORM.matcher(text).lookingAt()) {
            throw new LockstepException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "an array literal with several dimensions, bounds or a backslash outside quotes is not supported");
        }
        throw LockstepException.format(
                ErrorCode.INVALID_TEXT_REPRESENTATION, "malformed array literal: %s", TextInput.quoteValue(text));
    }

    /** Returns the text that PostgreSQL prints for the array, so that equal arrays have equal texts. */
    public static String normalizeArray(String arrayText, DataType elementType, SqlTimeZone zone) {
        ValuePool pool = new ValuePool();
        return formatArray(
                parseElements(arrayText).stream()
                        .mapToLong(text -> text == null ? Words.NULL : TextInput.parse(text, elementType, zone, pool))
                        .toArray(),
                elementType,
                zone,
                pool);
    }

    public static String formatArray(long[] words, DataType elementType, SqlTimeZone zone, ValuePool pool) {
        return Arrays.stream(words)
                .mapToObj(word -> word == Words.NULL
                        ? NULL_ELEMENT
                        : quoteElement(TextOutput.format(word, elementType, zone, pool)))
                .collect(Collectors.joining(",", "{", "}"));
    }

    public static String formatElements(List<? extends @Nullable String> elements) {
        return elements.stream()
                .map(element -> element == null ? NULL_ELEMENT : quoteElement(element))
                .collect(Collectors.joining(",", "{", "}"));
    }

    public static String quoteElement(String text) {
        return UNQUOTED.matcher(text).matches() && !Ascii.equalsIgnoreCase(text, NULL_ELEMENT)
                ? text
                : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    private static @Nullable String decodeElement(Matcher matcher) {
        String plain = matcher.group("plain");
        if (plain == null) {
            return ESCAPE.matcher(matcher.group("quoted")).replaceAll("$1");
        }
        String element = WHITESPACE.trimFrom(plain);
        return Ascii.equalsIgnoreCase(element, NULL_ELEMENT) ? null : element;
    }
}
