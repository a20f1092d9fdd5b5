package dev.lockstep.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.ScalarFunction;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** Functions of text. Positions count code points from 1, and only ASCII letters have case, as in C collation. */
public final class StringFunctions {
    /** Bounds what one function call can allocate, whatever a row holds. */
    private static final int MAX_RESULT_LENGTH = 1 << 24;

    private StringFunctions() {}

    @SqlFunction(value = ScalarFunction.CONCATENATE, fallible = false)
    public static String concatenate(String left, String right) {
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
        int index = text.indexOf(substring);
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
        int start = 0;
        while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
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
        int end = text.length();
        while (end > 0 && characters.indexOf(text.codePointBefore(end)) >= 0) {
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
        long matchCount = ((long) text.length() - text.replace(target, "").length()) / target.length();
        checkResultLength(matchCount * replacement.length());
        return text.replace(target, replacement);
    }

    @SqlFunction(value = ScalarFunction.TRANSLATE, fallible = false)
    public static String translateCharacters(String text, String from, String to) {
        StringBuilder result = new StringBuilder();
        text.codePoints().mapToObj(Character::toString).forEach(character -> {
            int position = findPosition(from, character);
            result.append(position == 0 ? character : getSubstring(to, position, 1));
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
        return prefix + replacement + sliceText(text, position - 1L + length, Integer.MAX_VALUE);
    }

    @SqlFunction(ScalarFunction.REPEAT)
    public static String repeatText(String text, int count) {
        checkResultLength((long) text.length() * count);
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
        List<String> fields =
                delimiter.isEmpty() ? List.of(text) : Splitter.on(delimiter).splitToList(text);
        int index = position > 0 ? position - 1 : fields.size() + position;
        return index >= 0 && index < fields.size() ? fields.get(index) : "";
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

    static void checkResultLength(long length) {
        if (length > MAX_RESULT_LENGTH) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "text length=%d exceeds the limit of %d", length, MAX_RESULT_LENGTH);
        }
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
        return sliceText(repeatText(fill, Math.ceilDiv(paddingLength, countCharacters(fill))), 0, paddingLength);
    }
}
