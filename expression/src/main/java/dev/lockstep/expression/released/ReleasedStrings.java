package dev.lockstep.expression.released;

import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.NumberTemplate;
import dev.lockstep.expression.function.SqlFunction;
import dev.lockstep.expression.function.StringFunctions;
import dev.lockstep.expression.function.TextLimits;
import java.math.BigDecimal;

/** The text functions of release 0.1.0 that had other limits than today's. */
public final class ReleasedStrings {
    private ReleasedStrings() {}

    @SqlFunction(ScalarFunction.CONCATENATE)
    public static String concatenate(String left, String right) {
        return left + right;
    }

    @SqlFunction(ScalarFunction.REPLACE)
    public static String replaceAll(String text, String target, String replacement) {
        if (target.isEmpty()) {
            return text;
        }
        long matchCount = ((long) text.length() - text.replace(target, "").length()) / target.length();
        TextLimits.checkResultLength(matchCount * replacement.length());
        return text.replace(target, replacement);
    }

    @SqlFunction(ScalarFunction.OVERLAY)
    public static String overlayText(String text, String replacement, int position) {
        return overlayRange(text, replacement, position, StringFunctions.countCharacters(replacement));
    }

    @SqlFunction(ScalarFunction.OVERLAY)
    public static String overlayRange(String text, String replacement, int position, int length) {
        String prefix = StringFunctions.getSubstring(text, 1, Math.max(position, 0) - 1);
        return prefix
                + replacement
                + StringFunctions.getSuffix(text, Math.clamp((long) position + length, 0, Integer.MAX_VALUE));
    }

    @SqlFunction(ScalarFunction.LPAD)
    public static String padLeft(String text, int length, String fill) {
        checkPadding(text, length, fill);
        return StringFunctions.padLeft(text, length, fill);
    }

    @SqlFunction(ScalarFunction.RPAD)
    public static String padRight(String text, int length, String fill) {
        checkPadding(text, length, fill);
        return StringFunctions.padRight(text, length, fill);
    }

    @SqlFunction(
            value = ScalarFunction.TO_CHAR,
            types = {"numeric, text -> text", "integer, text -> text", "bigint, text -> text"})
    public static String formatNumber(BigDecimal value, String template) {
        return NumberTemplate.formatUnlimited(value, template);
    }

    /** The limit counts a partial repetition of {@code fill} as a whole one. */
    private static void checkPadding(String text, int length, String fill) {
        if (!fill.isEmpty()) {
            long paddingLength = (long) length - StringFunctions.countCharacters(text);
            TextLimits.checkResultLength(
                    Math.ceilDiv(paddingLength, StringFunctions.countCharacters(fill)) * fill.length());
        }
    }
}
