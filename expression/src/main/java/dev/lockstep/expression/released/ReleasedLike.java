package dev.lockstep.expression.released;

import com.google.common.base.Ascii;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.SqlFunction;
import dev.lockstep.expression.function.StringFunctions;

/** LIKE as in release 0.1.0, which had no limit on the steps of a match and folded the case of the escape character. */
public final class ReleasedLike {
    private static final int NO_ESCAPE = -1;

    private ReleasedLike() {}

    @SqlFunction(ScalarFunction.LIKE)
    public static boolean isLike(String text, String pattern) {
        return matchLike(text, pattern, '\\');
    }

    @SqlFunction(ScalarFunction.LIKE)
    public static boolean isLikeWithEscape(String text, String pattern, String escape) {
        if (StringFunctions.countCharacters(escape) > 1) {
            throw LockstepException.format(
                    ErrorCode.INVALID_ESCAPE_SEQUENCE, "escape=\"%s\" must be empty or one character", escape);
        }
        return matchLike(text, pattern, escape.isEmpty() ? NO_ESCAPE : escape.codePointAt(0));
    }

    @SqlFunction(ScalarFunction.ILIKE)
    public static boolean isLikeIgnoringCase(String text, String pattern) {
        return isLike(Ascii.toLowerCase(text), Ascii.toLowerCase(pattern));
    }

    @SqlFunction(ScalarFunction.ILIKE)
    public static boolean isLikeIgnoringCaseWithEscape(String text, String pattern, String escape) {
        return isLikeWithEscape(Ascii.toLowerCase(text), Ascii.toLowerCase(pattern), Ascii.toLowerCase(escape));
    }

    /** After a mismatch, only the latest {@code %} needs to absorb one more character. */
    private static boolean matchLike(String text, String pattern, int escape) {
        int textIndex = 0;
        int patternIndex = 0;
        int retryTextIndex = 0;
        int retryPatternIndex = -1;
        while (textIndex < text.length()) {
            int symbol = patternIndex < pattern.length() ? pattern.codePointAt(patternIndex) : 0;
            boolean isEscaped = symbol == escape;
            if (isEscaped) {
                patternIndex += Character.charCount(symbol);
                symbol = getEscapedSymbol(pattern, patternIndex);
            }
            int character = text.codePointAt(textIndex);
            if (symbol == '%' && !isEscaped) {
                retryPatternIndex = ++patternIndex;
                retryTextIndex = textIndex;
            } else if (symbol == character || (symbol == '_' && !isEscaped)) {
                patternIndex += Character.charCount(symbol);
                textIndex += Character.charCount(character);
            } else if (retryPatternIndex >= 0) {
                retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
                textIndex = retryTextIndex;
                patternIndex = retryPatternIndex;
            } else {
                return false;
            }
        }
        while (escape != '%' && pattern.startsWith("%", patternIndex)) {
            patternIndex++;
        }
        return patternIndex == pattern.length();
    }

    private static int getEscapedSymbol(String pattern, int index) {
        if (index == pattern.length()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_ESCAPE_SEQUENCE, "LIKE pattern=\"%s\" ends with the escape character", pattern);
        }
        return pattern.codePointAt(index);
    }
}
