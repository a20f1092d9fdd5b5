package dev.lockstep.expression.function;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ascii;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.ScalarFunction;
import java.util.Objects;

/** LIKE and regular expressions. Neither backtracks exponentially, so no row can stall a shard. */
public final class PatternFunctions {
    private static final int MAX_CACHED_PATTERN_COUNT = 1_024;
    private static final LoadingCache<RegularExpression, Pattern> PATTERNS = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_PATTERN_COUNT)
            .executor(Runnable::run)
            .build(PatternFunctions::compilePattern);

    /** These escapes exist in RE2 with another meaning than in PostgreSQL. */
    private static final Pattern DIVERGENT_ESCAPE = Pattern.compile("(?:^|[^\\\\])(?:\\\\\\\\)*\\\\[bBpPQz]");

    private static final Pattern LAZY_QUANTIFIER = Pattern.compile("(?:^|[^\\\\])[*+?}]\\?");
    private static final int NO_ESCAPE = -1;

    private record RegularExpression(String source, boolean ignoresCase) {}

    private PatternFunctions() {}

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

    @SqlFunction(ScalarFunction.REGEXP_LIKE)
    public static boolean containsMatch(String text, String pattern) {
        return createMatcher(text, pattern, false).find();
    }

    @SqlFunction(ScalarFunction.REGEXP_ILIKE)
    public static boolean containsMatchIgnoringCase(String text, String pattern) {
        return createMatcher(text, pattern, true).find();
    }

    @SqlFunction(ScalarFunction.REGEXP_REPLACE)
    public static String replaceFirstMatch(String text, String pattern, String replacement) {
        return replaceMatches(text, pattern, replacement, "");
    }

    @SqlFunction(ScalarFunction.REGEXP_REPLACE)
    public static String replaceMatches(String text, String pattern, String replacement, String flags) {
        if (!flags.replace("g", "").replace("i", "").isEmpty()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "regular expression flags=\"%s\": only g and i exist", flags);
        }
        Matcher matcher = createMatcher(text, pattern, flags.contains("i"));
        StringBuilder result = new StringBuilder();
        int copiedEnd = 0;
        for (boolean isMatch = matcher.find(); isMatch; isMatch = flags.contains("g") && matcher.find()) {
            if (matcher.start() < text.length() && Character.isLowSurrogate(text.charAt(matcher.start()))) {
                continue;
            }
            appendReplacement(result.append(text, copiedEnd, matcher.start()), replacement, matcher);
            StringFunctions.checkResultLength(result.length());
            copiedEnd = matcher.end();
        }
        return result.append(text, copiedEnd, text.length()).toString();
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

    /** Expands {@code \1} to {@code \9}, {@code \&} and {@code \\}. */
    private static void appendReplacement(StringBuilder result, String replacement, Matcher matcher) {
        int index = 0;
        while (index < replacement.length()) {
            char character = replacement.charAt(index++);
            int group = character == '\\' && index < replacement.length()
                    ? "&123456789\\".indexOf(replacement.charAt(index))
                    : -1;
            if (group < 0 || replacement.charAt(index++) == '\\') {
                result.append(character);
            } else if (group <= matcher.groupCount()) {
                result.append(Objects.requireNonNullElse(matcher.group(group), ""));
            }
        }
    }

    private static Matcher createMatcher(String text, String pattern, boolean ignoresCase) {
        return PATTERNS.get(new RegularExpression(pattern, ignoresCase)).matcher(text);
    }

    private static Pattern compilePattern(RegularExpression expression) {
        String source = expression.source();
        if (DIVERGENT_ESCAPE.matcher(source).find()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "unsupported escape in regular expression \"%s\"", source);
        }
        int flags = Pattern.DOTALL
                | (expression.ignoresCase() ? Pattern.CASE_INSENSITIVE : 0)
                | (LAZY_QUANTIFIER.matcher(source).find() ? 0 : Pattern.LONGEST_MATCH);
        try {
            return Pattern.compile(source, flags);
        } catch (PatternSyntaxException exception) {
            throw new LockstepException(
                    ErrorCode.INVALID_REGULAR_EXPRESSION, String.valueOf(exception.getMessage()), exception);
        }
    }
}
