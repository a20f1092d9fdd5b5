package dev.lockstep.expression.function;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code to_char} of a number, with the patterns {@code FM 9 0 , G . D}. */
public final class NumberTemplate {
    private static final Pattern TEMPLATE = Pattern.compile("(FM)?([90][90,G]*)(?:[.D]([90]+))?");

    private NumberTemplate() {}

    @SqlFunction(
            value = ScalarFunction.TO_CHAR,
            types = {"numeric, text -> text", "smallint, text -> text", "integer, text -> text", "bigint, text -> text"
            })
    public static String formatNumber(BigDecimal value, String template) {
        TextLimits.checkTemplateLength(template);
        return formatUnlimited(value, template);
    }

    /** Accepts a template of any length. */
    public static String formatUnlimited(BigDecimal value, String template) {
        Matcher parts = TEMPLATE.matcher(Ascii.toUpperCase(template));
        if (!parts.matches()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "number template \"%s\" is not supported", template);
        }
        boolean isUnpadded = parts.group(1) != null;
        String integerTemplate = parts.group(2).replace('G', ',');
        String fractionTemplate = Objects.requireNonNullElse(parts.group(3), "");
        BigDecimal rounded = value.setScale(fractionTemplate.length(), RoundingMode.HALF_UP);
        String digits =
                rounded.signum() == 0 ? "" : rounded.unscaledValue().abs().toString();
        digits = Strings.padStart(digits, Math.max(1, fractionTemplate.length()), '0');
        int positionCount = integerTemplate.replace(",", "").length() + fractionTemplate.length();
        if (digits.length() > positionCount) {
            digits = "#".repeat(positionCount);
        }
        int pointIndex = digits.length() - fractionTemplate.length();
        String integerText = fillIntegerPart(integerTemplate, digits.substring(0, pointIndex));
        String fractionText = digits.substring(pointIndex);
        if (isUnpadded) {
            int keptLength = fractionTemplate.lastIndexOf('0') + 1;
            fractionText = Strings.padEnd(StringFunctions.trimTrailingCharacters(fractionText, "0"), keptLength, '0');
            integerText = integerText.isEmpty() && fractionText.isEmpty() ? "0" : integerText;
        }
        String text = (rounded.signum() < 0 ? "-" : "")
                + integerText
                + (fractionTemplate.isEmpty() ? "" : "." + fractionText);
        return isUnpadded ? text : Strings.padStart(text, 1 + parts.end() - parts.start(2), ' ');
    }

    /** Fills the template from the right, until the digits are used up and no 0 pattern remains. */
    private static String fillIntegerPart(String template, String digits) {
        StringBuilder reversed = new StringBuilder();
        int remainingCount = digits.length();
        int firstZeroIndex = template.contains("0") ? template.indexOf('0') : template.length();
        for (int index = template.length() - 1;
                index >= 0 && (remainingCount > 0 || index >= firstZeroIndex);
                index--) {
            if (template.charAt(index) == ',') {
                reversed.append(',');
            } else {
                reversed.append(remainingCount > 0 ? digits.charAt(--remainingCount) : '0');
            }
        }
        return reversed.reverse().toString();
    }
}
