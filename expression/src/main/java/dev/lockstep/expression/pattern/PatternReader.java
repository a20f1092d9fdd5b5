package dev.lockstep.expression.pattern;

import com.google.common.base.Ascii;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.List;

/** Reads the characters, escapes and bracket expressions of a regular expression. */
final class PatternReader {
    private static final String ESCAPE_LETTERS = "abBefnrtv";
    private static final String ESCAPED_CHARACTERS = "\7\b\\\33\f\n\r\t\13";
    private static final String CLASS_LETTERS = "dswDSW";
    private static final List<String> CLASS_NAMES = List.of("digit", "space", "word");

    private final String source;
    private int index;

    PatternReader(String source) {
        this.source = source;
    }

    static LockstepException createError(String problem) {
        return new LockstepException(ErrorCode.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + problem);
    }

    static LockstepException createUnsupportedError(String construct) {
        return new LockstepException(
                ErrorCode.FEATURE_NOT_SUPPORTED, construct + " in a regular expression is not supported");
    }

    boolean hasRemaining() {
        return index < source.length();
    }

    /** Returns the character {@code distance} ahead, or 0 beyond the end. */
    char peek(int distance) {
        return index + distance < source.length() ? source.charAt(index + distance) : 0;
    }

    boolean isAtDigit(int distance, int radix) {
        return peek(distance) <= Ascii.MAX && Character.digit(peek(distance), radix) >= 0;
    }

    /** Skips {@code text} if it follows. */
    boolean accept(String text) {
        boolean isPresent = source.startsWith(text, index);
        index += isPresent ? text.length() : 0;
        return isPresent;
    }

    /** Skips past the next {@code terminator}, or to the end. */
    void skipPast(char terminator) {
        int end = source.indexOf(terminator, index);
        index = end < 0 ? source.length() : end + 1;
    }

    int readCodePoint() {
        if (!hasRemaining()) {
            throw createError("it ends inside an escape, brackets or parentheses");
        }
        int codePoint = source.codePointAt(index);
        index += Character.charCount(codePoint);
        return codePoint;
    }

    int readNumber(int radix, int minDigitCount, int maxDigitCount) {
        long value = 0;
        int digitCount = 0;
        for (; digitCount < maxDigitCount && isAtDigit(0, radix) && value < Integer.MAX_VALUE; digitCount++) {
            value = value * radix + Character.digit(readCodePoint(), radix);
        }
        if (digitCount < minDigitCount || value >= Integer.MAX_VALUE) {
            throw createError("invalid number before index=" + index);
        }
        return (int) value;
    }

    /** Reads a plain code point, or an escape that stands for one. */
    int readCharacter() {
        if (!accept("\\") || !isAtDigit(0, Character.MAX_RADIX)) {
            return readCodePoint();
        } else if (isAtDigit(0, 10) && peek(0) != '0') {
            throw createUnsupportedError("a back reference");
        }
        int letter = readCodePoint();
        return switch (letter) {
            case 'c' -> readCodePoint() & 0x1F;
            case '0' -> readNumber(8, 0, 2);
            case 'u' -> readNumber(16, 4, 4);
            case 'U' -> readNumber(16, 8, 8);
            case 'x' -> readNumber(16, 1, 255);
            default -> {
                if (ESCAPE_LETTERS.indexOf(letter) < 0) {
                    throw createError("invalid escape \\" + Character.toString(letter));
                }
                yield ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(letter));
            }
        };
    }

    /** Adds the class of an escape such as {@code \d} to {@code members}, if one follows. */
    boolean acceptClassEscape(CodePointSet members) {
        int classIndex = peek(0) == '\\' ? CLASS_LETTERS.indexOf(peek(1)) : -1;
        if (classIndex >= 0) {
            members.addClass(CLASS_NAMES.get(classIndex % CLASS_NAMES.size()), classIndex >= CLASS_NAMES.size());
            index += 2;
        }
        return classIndex >= 0;
    }

    /** Reads the items of a bracket expression and its closing bracket. */
    void readBracketItems(CodePointSet members) {
        for (boolean isFirst = true; isFirst || !accept("]"); isFirst = false) {
            if (!isFirst && isAtRangeOperator()) {
                throw createError("invalid character range");
            } else if (accept("[:")) {
                int end = source.indexOf(":]", index);
                members.addClass(source.substring(index, Math.max(index, end)), false);
                index = end + 2;
            } else if (!acceptClassEscape(members)) {
                int first = readRangeEndpoint();
                members.addRange(first, isAtRangeOperator() && accept("-") ? readRangeEndpoint() : first);
            }
        }
    }

    private boolean isAtRangeOperator() {
        return peek(0) == '-' && peek(1) != ']';
    }

    private int readRangeEndpoint() {
        if (accept("[.") || accept("[=")) {
            throw createUnsupportedError("a collating element or equivalence class");
        } else if (accept("[:")) {
            throw createError("invalid character range");
        }
        return readCharacter();
    }
}
