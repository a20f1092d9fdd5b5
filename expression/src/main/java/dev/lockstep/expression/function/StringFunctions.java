package dev.lockstep.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.pattern.SubstringSearch;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.IntUnaryOperator;

/** Functions of text. Positions count code points from 1, and only ASCII letters have case, as in C collation. */
public final class StringFunctions {
    /** A longer list of characters is indexed, so that no function takes time in the product of two lengths. */
    private static final int MAX_SCANNED_LENGTH = 64;

    private StringFunctions() {}

    @SqlFunction(ScalarFunction.CONCATENATE)
    public static String concatenate(String left, String right) {
        TextLimits.checkResultLength((long) left.length() + right.length());
        return left + right;
    }

    @SqlFunction(value = ScalarFunction.LENGTH, fallible = false)
    public static int countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    @SqlFunction(value = ScalarFunction.OCTET_LENGTH, types = "text -> integer", fallible = false)
    public static int countBytes(long text, ValuePool pool) {
        return TextWords.getByteLength(text, pool);
    }

    @SqlFunction(value = ScalarFunction.LOWER, fallible = false)
    public static String toLowerCase(String text) {
        return Ascii.toLowerCase(text);
    }

    @SqlFunction(value = ScalarFunction.UPPER, fallible = false)
    public static String toUpperCase(String text) {
        return Ascii.toUpperCase(text);
    }

    @SqlFunction(value = ScalarFunction.INITCAP, fallible = false)
    public static String capitalizeWords(String text) {
        char[] characters = text.toCharArray();
        boolean isInWord = false;
        for (int index = 0; index < characters.length; index++) {
            char character = characters[index];
            characters[index] = isInWord ? Ascii.toLowerCase(character) : Ascii.toUpperCase(character);
            isInWord = character <= Ascii.MAX && Character.isLetterOrDigit(character);
        }
        return new String(characters);
    }

    @SqlFunction(value = ScalarFunction.SUBSTRING, fallible = false)
    public static String getSuffix(String text, int position) {
        return sliceText(text, position - 1L, Integer.MAX_VALUE);
    }

    @SqlFunction(ScalarFunction.SUBSTRING)
    public static String getSubstring(String text, int position, int length) {
        if (length < 0) {
            throw LockstepException.format(
                    ErrorCode.NEGATIVE_SUBSTRING_LENGTH, "negative substring length=%d not allowed", length);
        }
        return sliceText(text, position - 1L, position - 1L + length);
    }

    @SqlFunction(value = ScalarFunction.LEFT, fallible = false)
    public static String getLeft(String text, int length) {
        return sliceText(text, 0, length >= 0 ? length : (long) countCharacters(text) + length);
    }

    @SqlFunction(value = ScalarFunction.RIGHT, fallible = false)
    public static String getRight(String text, int length) {
        return sliceText(text, length >= 0 ? (long) countCharacters(text) - length : -length, Integer.MAX_VALUE);
    }

    @SqlFunction(value = ScalarFunction.STRPOS, fallible = false)
    public static int findPosition(String text, String substring) {
        int index = new SubstringSearch(substring).findIndex(text, 0);
        return index < 0 ? 0 : text.codePointCount(0, index) + 1;
    }

    @SqlFunction(value = ScalarFunction.STARTS_WITH, fallible = false)
    public static boolean hasPrefix(String text, String prefix) {
        return text.startsWith(prefix);
    }

    @SqlFunction(value = ScalarFunction.BTRIM, fallible = false)
    public static String trimSpaces(String text) {
        return trimCharacters(text, " ");
    }

    @SqlFunction(value = ScalarFunction.BTRIM, fallible = false)
    public static String trimCharacters(String text, String characters) {
        return trimTrailingCharacters(trimLeadingCharacters(text, characters), characters);
    }

    @SqlFunction(value = ScalarFunction.LTRIM, fallible = false)
    public static String trimLeadingSpaces(String text) {
        return trimLeadingCharacters(text, " ");
    }

    @SqlFunction(value = ScalarFunction.LTRIM, fallible = false)
    public static String trimLeadingCharacters(String text, String characters) {
        IntUnaryOperator indexes = indexCodePoints(characters);
        int start = 0;
        while (start < text.length() && indexes.applyAsInt(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        return text.substring(start);
    }

    @SqlFunction(value = ScalarFunction.RTRIM, fallible = false)
    public static String trimTrailingSpaces(String text) {
        return trimTrailingCharacters(text, " ");
    }

    @SqlFunction(value = ScalarFunction.RTRIM, fallible = false)
    public static String trimTrailingCharacters(String text, String characters) {
        IntUnaryOperator indexes = indexCodePoints(characters);
        int end = text.length();
        while (end > 0 && indexes.applyAsInt(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(0, end);
    }

    @SqlFunction(ScalarFunction.LPAD)
    public static String padLeftWithSpaces(String text, int length) {
        return padLeft(text, length, " ");
    }

    @SqlFunction(ScalarFunction.LPAD)
    public static String padLeft(String text, int length, String fill) {
        return createPadding(text, length, fill) + sliceText(text, 0, length);
    }

    @SqlFunction(ScalarFunction.RPAD)
    public static String padRightWithSpaces(String text, int length) {
        return padRight(text, length, " ");
    }

    @SqlFunction(ScalarFunction.RPAD)
    public static String padRight(String text, int length, String fill) {
        return sliceText(text, 0, length) + createPadding(text, length, fill);
    }

    @SqlFunction(ScalarFunction.REPLACE)
    public static String replaceAll(String text, String target, String replacement) {
        if (target.isEmpty()) {
            return text;
        }
        SubstringSearch search = new SubstringSearch(target);
        long length = text.length() + (long) search.countOccurrences(text) * (replacement.length() - target.length());
        TextLimits.checkResultLength(length);
        StringBuilder result = new StringBuilder((int) length);
        int copiedEnd = 0;
        for (int index = search.findIndex(text, 0); index >= 0; index = search.findIndex(text, copiedEnd)) {
            result.append(text, copiedEnd, index).append(replacement);
            copiedEnd = index + target.length();
        }
        return result.append(text, copiedEnd, text.length()).toString();
    }

    @SqlFunction(value = ScalarFunction.TRANSLATE, fallible = false)
    public static String translateCharacters(String text, String from, String to) {
        StringBuilder result = new StringBuilder();
        IntUnaryOperator indexes = indexCodePoints(from);
        int[] replacements = to.codePoints().toArray();
        text.codePoints().forEach(codePoint -> {
            int index = indexes.applyAsInt(codePoint);
            if (index < replacements.length) {
                result.appendCodePoint(index < 0 ? codePoint : replacements[index]);
            }
        });
        return result.toString();
    }

    @SqlFunction(ScalarFunction.OVERLAY)
    public static String overlayText(String text, String replacement, int position) {
        return overlayRange(text, replacement, position, countCharacters(replacement));
    }

    @SqlFunction(ScalarFunction.OVERLAY)
    public static String overlayRange(String text, String replacement, int position, int length) {
        String prefix = getSubstring(text, 1, Math.max(position, 0) - 1);
        if ((long) position + length > Integer.MAX_VALUE) {
            throw LockstepException.format(
                    ErrorCode.NUMERIC_OUT_OF_RANGE, "position=%d plus length=%d is out of range", position, length);
        }
        return concatenate(prefix + replacement, getSuffix(text, position + length));
    }

    @SqlFunction(ScalarFunction.REPEAT)
    public static String repeatText(String text, int count) {
        TextLimits.checkResultLength((long) text.length() * count);
        return text.repeat(Math.max(0, count));
    }

    @SqlFunction(value = ScalarFunction.REVERSE, fallible = false)
    public static String reverseText(String text) {
        return new StringBuilder(text).reverse().toString();
    }

    @SqlFunction(ScalarFunction.SPLIT_PART)
    public static String getField(String text, String delimiter, int position) {
        if (position == 0) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "field position must not be zero");
        }
        SubstringSearch search = new SubstringSearch(delimiter);
        int lastIndex = delimiter.isEmpty() ? 0 : search.countOccurrences(text);
        int fieldIndex = position > 0 ? position - 1 : lastIndex + 1 + position;
        if (fieldIndex < 0 || fieldIndex > lastIndex) {
            return "";
        }
        int start = 0;
        for (int index = 0; index < fieldIndex; index++) {
            start = search.findIndex(text, start) + delimiter.length();
        }
        return text.substring(start, fieldIndex == lastIndex ? text.length() : search.findIndex(text, start));
    }

    @SqlFunction(value = ScalarFunction.ASCII, fallible = false)
    public static int getFirstCodePoint(String text) {
        return text.isEmpty() ? 0 : text.codePointAt(0);
    }

    @SqlFunction(ScalarFunction.CHR)
    public static String convertCodePoint(int codePoint) {
        if (codePoint == 0
                || !Character.isValidCodePoint(codePoint)
                || Character.getType(codePoint) == Character.SURROGATE) {
            ErrorCode code = codePoint < 0 ? ErrorCode.INVALID_PARAMETER_VALUE : ErrorCode.LIMIT_EXCEEDED;
            throw LockstepException.format(code, "codePoint=%d is not a valid character", codePoint);
        }
        return Character.toString(codePoint);
    }

    @SqlFunction(value = ScalarFunction.MD5, fallible = false)
    public static String computeMd5(String text) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the Java runtime lacks MD5", exception);
        }
    }

    /** Returns the function from a code point to the number of code points before its first occurrence, or to -1. */
    private static IntUnaryOperator indexCodePoints(String characters) {
        if (characters.length() <= MAX_SCANNED_LENGTH) {
            return codePoint -> {
                int index = characters.indexOf(codePoint);
                return index < 0 ? index : characters.codePointCount(0, index);
            };
        }
        int[] positions = new int[characters.codePoints().max().orElseThrow() + 1];
        WorkBudget.chargeCurrent(positions.length);
        for (int index = 0, position = 1; index < characters.length(); position++) {
            int codePoint = characters.codePointAt(index);
            positions[codePoint] = positions[codePoint] == 0 ? position : positions[codePoint];
            index += Character.charCount(codePoint);
        }
        return codePoint -> codePoint < positions.length ? positions[codePoint] - 1 : -1;
    }

    /** Returns the code points with zero-based indexes in [start, end), of those that exist. */
    private static String sliceText(String text, long start, long end) {
        int length = countCharacters(text);
        int first = Math.clamp(start, 0, length);
        int startIndex = text.offsetByCodePoints(0, first);
        return text.substring(startIndex, text.offsetByCodePoints(startIndex, Math.clamp(end, first, length) - first));
    }

    private static String createPadding(String text, int length, String fill) {
        int paddingLength = Math.max(0, length) - countCharacters(text);
        if (paddingLength <= 0 || fill.isEmpty()) {
            return "";
        }
        int fillLength = countCharacters(fill);
        return repeatText(fill, paddingLength / fillLength) + sliceText(fill, 0, paddingLength % fillLength);
    }
}
