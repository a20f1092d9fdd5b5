package dev.lockstep.sql.query;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a one-dimensional array in PostgreSQL's text format, such as <code>{1,"a b",NULL}</code>. */
final class ArrayText {
    private static final Pattern ELEMENT = Pattern.compile(
            "\\s*+(?:\"(?<quoted>(?:[^\"\\\\]|\\\\.)*+)\"\\s*+|(?<plain>[^\"\\\\{},]++))(?<separator>[,}])",
            Pattern.DOTALL);
    private static final CharMatcher WHITESPACE = CharMatcher.whitespace().and(CharMatcher.ascii());
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    private ArrayText() {}

    /** Returns the elements as constants whose type the context decides. */
    static List<Expression> parseElements(String arrayText) {
        String text = WHITESPACE.trimFrom(arrayText);
        List<Expression> elements = new ArrayList<>();
        if (text.matches("\\{\\s*}")) {
            return elements;
        }
        Matcher matcher = ELEMENT.matcher(text);
        for (int position = 1;
                text.startsWith("{") && matcher.region(position, text.length()).lookingAt();
                position = matcher.end()) {
            elements.add(Constants.createUntyped(decodeElement(matcher)));
            if (matcher.group("separator").equals("}")) {
                if (matcher.end() < text.length()) {
                    break;
                }
                return elements;
            }
        }
        throw LockstepException.format(
                ErrorCode.INVALID_TEXT_REPRESENTATION,
                "malformed or multidimensional array literal: \"%s\"",
                Ascii.truncate(text, 100, "..."));
    }

    private static @Nullable String decodeElement(Matcher matcher) {
        String plain = matcher.group("plain");
        if (plain == null) {
            return ESCAPE.matcher(matcher.group("quoted")).replaceAll("$1");
        }
        String element = WHITESPACE.trimFrom(plain);
        return Ascii.equalsIgnoreCase(element, "null") ? null : element;
    }
}
