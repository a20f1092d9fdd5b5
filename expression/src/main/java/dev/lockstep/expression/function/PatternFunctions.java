package dev.lockstep.expression.function;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.pattern.RegexMatcher;
import dev.lockstep.expression.pattern.SimilarPatterns;
import dev.lockstep.expression.pattern.StepCounter;
import dev.lockstep.expression.text.TextInput;
import java.util.Objects;

/** LIKE, SIMILAR TO and regular expressions. A {@link StepCounter} bounds each call. */
public final class PatternFunctions {
    private static final int NO_ESCAPE = -1;

    private PatternFunctions() {}

    @SqlFunction(ScalarFunction.LIKE)
    public static boolean isLike(String text, String pattern) {
        return matchLike(text, pattern, '\\', false);
    }

    @SqlFunction(ScalarFunction.LIKE)
    public static boolean isLikeWithEscape(String text, String pattern, String escape) {
        return matchLike(text, pattern, parseEscape(escape), false);
    }

    @SqlFunction(ScalarFunction.ILIKE)
    public static boolean isLikeIgnoringCase(String text, String pattern) {
        return isLike(Ascii.toLowerCase(text), Ascii.toLowerCase(pattern));
    }

    @SqlFunction(ScalarFunction.ILIKE)
    public static boolean isLikeIgnoringCaseWithEscape(String text, String pattern, String escape) {
        return matchLike(text, pattern, parseEscape(escape), true);
    }

    @SqlFunction(ScalarFunction.REGEXP_LIKE)
    public static boolean containsMatch(String text, String pattern) {
        return containsMatchWithFlags(text, pattern, "");
    }

    @SqlFunction(ScalarFunction.REGEXP_LIKE)
    public static boolean containsMatchWithFlags(String text, String pattern, String flags) {
        if (flags.contains("g")) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "regexp_like does not take the flag g");
        }
        return new RegexMatcher(text, pattern, flags).findNext();
    }

    @SqlFunction(ScalarFunction.REGEXP_ILIKE)
    public static boolean containsMatchIgnoringCase(String text, String pattern) {
        return containsMatchWithFlags(text, pattern, "i");
    }

    /** Returns the first group of the first match, or the whole match if the pattern has no group. */
    @SqlFunction(value = ScalarFunction.SUBSTRING, types = "text, text -> text")
    public static long extractMatch(String text, String pattern, ValuePool pool) {
        RegexMatcher matcher = new RegexMatcher(text, pattern, "");
        return Values.toWord(
                matcher.findNext() ? matcher.getGroup(Math.min(1, matcher.getGroupCount())) : null,
                DataType.TEXT,
                pool);
    }

    @SqlFunction(value = ScalarFunction.SUBSTRING, types = "text, text, text -> text")
    public static long extractSimilar(String text, String pattern, String escape, ValuePool pool) {
        return extractMatch(text, translateSimilarWithEscape(pattern, escape), pool);
    }

    @SqlFunction(ScalarFunction.SIMILAR_TO_ESCAPE)
    public static String translateSimilar(String pattern) {
        return SimilarPatterns.toRegex(pattern, '\\');
    }

    @SqlFunction(ScalarFunction.SIMILAR_TO_ESCAPE)
    public static String translateSimilarWithEscape(String pattern, String escape) {
        return SimilarPatterns.toRegex(pattern, parseEscape(escape));
    }

    @SqlFunction(ScalarFunction.REGEXP_REPLACE)
    public static String replaceFirstMatch(String text, String pattern, String replacement) {
        return replaceMatches(text, pattern, replacement, "");
    }

    @SqlFunction(ScalarFunction.REGEXP_REPLACE)
    public static String replaceMatches(String text, String pattern, String replacement, String flags) {
        RegexMatcher matcher = new RegexMatcher(text, pattern, flags);
        boolean isGlobal = flags.contains("g");
        StringBuilder result = new StringBuilder();
        int copiedEnd = 0;
        for (boolean isMatch = matcher.findNext(); isMatch; isMatch = isGlobal && matcher.findNext()) {
            appendReplacement(result.append(text, copiedEnd, matcher.getStart()), replacement, matcher);
            copiedEnd = matcher.getEnd();
        }
        TextLimits.checkResultLength((long) result.length() + text.length() - copiedEnd);
        return result.append(text, copiedEnd, text.length()).toString();
    }

    private static int parseEscape(String escape) {
        if (StringFunctions.countCharacters(escape) > 1) {
            throw LockstepException.format(
                    ErrorCode.INVALID_ESCAPE_SEQUENCE,
                    "escape=%s must be empty or one character",
                    TextInput.quoteValue(escape));
        }
        return escape.isEmpty() ? NO_ESCAPE : escape.codePointAt(0);
    }

    /** After a mismatch, only the latest {@code %} needs to match one more character. */
    private static boolean matchLike(String text, String pattern, int escape, boolean ignoresCase) {
        StepCounter steps = new StepCounter();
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
            } else if (symbol == character
                    || (ignoresCase
                            && character <= Ascii.MAX
                            && Character.isLetter(character)
                            && symbol == (character ^ ('a' - 'A')))
                    || (symbol == '_' && !isEscaped)) {
                patternIndex += Character.charCount(symbol);
                textIndex += Character.charCount(character);
            } else if (retryPatternIndex >= 0) {
                if (textIndex > retryTextIndex) {
                    steps.addSteps((long) textIndex - retryTextIndex);
                }
                retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
                if (!ignoresCase) {
                    retryTextIndex = skipToSymbol(text, retryTextIndex, pattern, retryPatternIndex, escape);
                }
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

    /** Returns the first index from {@code textIndex} on at which the pattern may match from {@code patternIndex} on. */
    private static int skipToSymbol(String text, int textIndex, String pattern, int patternIndex, int escape) {
        if (patternIndex == pattern.length()) {
            return text.length();
        }
        int symbol = pattern.codePointAt(patternIndex);
        int index = symbol == '_' || symbol == escape ? textIndex : text.indexOf(symbol, textIndex);
        return index < 0 ? text.length() : index;
    }

    private static int getEscapedSymbol(String pattern, int index) {
        if (index == pattern.length()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_ESCAPE_SEQUENCE, "LIKE pattern=\"%s\" ends with the escape character", pattern);
        }
        return pattern.codePointAt(index);
    }

    /** Expands {@code \1} to {@code \9}, {@code \&} and {@code \\}. */
    private static void appendReplacement(StringBuilder result, String replacement, RegexMatcher matcher) {
        matcher.getSteps().addSteps(replacement.length());
        int index = 0;
        while (index < replacement.length()) {
            char character = replacement.charAt(index++);
            int group = character == '\\' && index < replacement.length()
                    ? "&123456789\\".indexOf(replacement.charAt(index))
                    : -1;
            if (group < 0 || replacement.charAt(index++) == '\\') {
                result.append(character);
            } else {
                result.append(Objects.requireNonNullElse(matcher.getGroup(group), ""));
            }
            TextLimits.checkResultLength(result.length());
        }
    }
}
