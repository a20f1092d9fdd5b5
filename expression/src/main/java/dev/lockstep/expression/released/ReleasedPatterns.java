package dev.lockstep.expression.released;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.PatternFunctions;
import dev.lockstep.expression.function.SqlFunction;
import dev.lockstep.expression.function.TextLimits;
import java.util.Objects;

/** The regular expressions of release 0.1.0, which fold the case of all letters and divide a match among groups as Perl does. */
public final class ReleasedPatterns {
    private static final int MAX_CACHED_PATTERN_COUNT = 1_024;
    private static final LoadingCache<RegularExpression, Pattern> PATTERNS = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_PATTERN_COUNT)
            .executor(Runnable::run)
            .build(ReleasedPatterns::compilePattern);

    /** These escapes exist in RE2 with another meaning than in PostgreSQL. */
    private static final Pattern DIVERGENT_ESCAPE = Pattern.compile("(?:^|[^\\\\])(?:\\\\\\\\)*\\\\[bBpPQz]");

    private static final Pattern LAZY_QUANTIFIER = Pattern.compile("(?:^|[^\\\\])[*+?}]\\?");
    /** RE2/J never finishes folding the case of U+1C80 to U+1C88, so release 0.1.0 has no result for a pattern that includes one. */
    private static final Pattern UNFOLDABLE_CHARACTER =
            Pattern.compile("[\\x{1C80}-\\x{1C88}]|[\\x00-\\x{1C7F}]-(?:[^\\x00-\\x{1C7F}]|\\\\x\\{)|\\\\x\\{0*1[cC]8");

    private record RegularExpression(String source, boolean ignoresCase) {}

    private ReleasedPatterns() {}

    @SqlFunction(ScalarFunction.REGEXP_LIKE)
    public static boolean containsMatch(String text, String pattern) {
        return createMatcher(text, pattern, false).find();
    }

    @SqlFunction(ScalarFunction.REGEXP_ILIKE)
    public static boolean containsMatchIgnoringCase(String text, String pattern) {
        return UNFOLDABLE_CHARACTER.matcher(pattern).find()
                ? PatternFunctions.containsMatchIgnoringCase(text, pattern)
                : createMatcher(text, pattern, true).find();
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
        if (flags.contains("i") && UNFOLDABLE_CHARACTER.matcher(pattern).find()) {
            return PatternFunctions.replaceMatches(text, pattern, replacement, flags);
        }
        Matcher matcher = createMatcher(text, pattern, flags.contains("i"));
        StringBuilder result = new StringBuilder();
        int copiedEnd = 0;
        for (boolean isMatch = matcher.find(); isMatch; isMatch = flags.contains("g") && matcher.find()) {
            if (matcher.start() < text.length() && Character.isLowSurrogate(text.charAt(matcher.start()))) {
                continue;
            }
            appendReplacement(result.append(text, copiedEnd, matcher.start()), replacement, matcher);
            TextLimits.checkResultLength(result.length());
            copiedEnd = matcher.end();
        }
        return result.append(text, copiedEnd, text.length()).toString();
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
