package dev.lockstep.sql.parser;

import com.google.common.base.Splitter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the backslash escapes of an {@code E'...'} constant. Octal and hexadecimal escapes are UTF-8 bytes. */
final class StringEscapes {
    private static final Pattern ESCAPE = Pattern.compile(
            "(?<bytes>(?:\\\\[0-7]{1,3}|\\\\x\\p{XDigit}{1,2})++)"
                    + "|\\\\u(?<unit>\\p{XDigit}{4})|\\\\U(?<codePoint>\\p{XDigit}{8})|\\\\(?<character>.)",
            Pattern.DOTALL);

    private StringEscapes() {}

    static String decode(String text) {
        String decoded = ESCAPE.matcher(text).replaceAll(match -> Matcher.quoteReplacement(decodeEscape(match)));
        if (decoded.indexOf('\0') >= 0 || !StandardCharsets.UTF_8.newEncoder().canEncode(decoded)) {
            throw createInvalidEscape();
        }
        return decoded;
    }

    private static String decodeEscape(MatchResult match) {
        if (match.group("bytes") != null) {
            return decodeBytes(match.group("bytes"));
        }
        String character = match.group("character");
        if (character == null) {
            int codePoint = HexFormat.fromHexDigits(match.group().substring(2));
            if (!Character.isValidCodePoint(codePoint)) {
                throw createInvalidEscape();
            }
            return Character.toString(codePoint);
        }
        return switch (character) {
            case "b" -> "\b";
            case "f" -> "\f";
            case "n" -> "\n";
            case "r" -> "\r";
            case "t" -> "\t";
            case "u", "U" -> throw createInvalidEscape();
            default -> character;
        };
    }

    private static String decodeBytes(String escapes) {
        ByteBuffer bytes = ByteBuffer.allocate(escapes.length());
        for (String escape : Splitter.on('\\').omitEmptyStrings().split(escapes)) {
            bytes.put((byte)
                    (escape.startsWith("x") ? Integer.parseInt(escape.substring(1), 16) : Integer.parseInt(escape, 8)));
        }
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (CharacterCodingException exception) {
            throw createInvalidEscape();
        }
    }

    private static LockstepException createInvalidEscape() {
        return new LockstepException(ErrorCode.SYNTAX_ERROR, "invalid escape sequence in an E'...' constant");
    }
}
