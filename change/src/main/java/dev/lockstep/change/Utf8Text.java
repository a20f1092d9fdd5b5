package dev.lockstep.change;

import com.google.common.base.Utf8;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.function.Supplier;

/** Validates text. */
public final class Utf8Text {
    private static final long NON_ASCII_BITS = 0xFF80_8080_8080_8080L;
    private static final long HIGH_BITS = 0x0080_8080_8080_8080L;
    private static final long LOW_BITS = 0x007F_7F7F_7F7F_7F7FL;

    private Utf8Text() {}

    /** Throws if text has an unpaired surrogate, which encoding it would replace by a question mark. */
    public static void checkEncodable(String description, String text) {
        checkEncodable(() -> description, text);
    }

    static void checkEncodable(Supplier<String> description, String text) {
        try {
            int _ = Utf8.encodedLength(text);
        } catch (IllegalArgumentException cause) {
            throw new LockstepException(
                    ErrorCode.INVALID_TEXT_REPRESENTATION,
                    "%s is not valid Unicode: %s".formatted(description.get(), cause.getMessage()),
                    cause);
        }
    }

    /** Returns the number of code points, or -1 if the word is not canonical, well-formed text without zero bytes. */
    static int countCharacters(long word, ValuePool pool) {
        if ((word & NON_ASCII_BITS) == 0) {
            int nonZeroByteCount = Long.bitCount((word + LOW_BITS) & HIGH_BITS);
            return nonZeroByteCount == TextWords.getByteLength(word, pool) ? nonZeroByteCount : -1;
        }
        boolean isCanonical = Words.isHandle(word)
                ? pool.getByteCount(word) > TextWords.MAX_INLINE_BYTES
                : word >>> (TextWords.MAX_INLINE_BYTES * Byte.SIZE) == 0;
        return isCanonical ? countCharacters(TextWords.toUtf8(word, pool)) : -1;
    }

    private static int countCharacters(byte[] bytes) {
        int characterCount = 0;
        for (byte value : bytes) {
            if (value == 0) {
                return -1;
            }
            characterCount += (value & 0xC0) == 0x80 ? 0 : 1;
        }
        return Utf8.isWellFormed(bytes) ? characterCount : -1;
    }
}
