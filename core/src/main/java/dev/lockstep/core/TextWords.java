package dev.lockstep.core;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Words of text. Up to 7 UTF-8 bytes are inline, big-endian in bits 55 to 0 and padded with zeros, so inline words
 * compare in C collation. Longer text is a handle. As in PostgreSQL, text never contains a zero byte.
 */
public final class TextWords {
    public static final int MAX_INLINE_BYTES = 7;

    /** Shorter text is covered by the charge for its row. */
    private static final int MIN_CHARGED_BYTES = 48;

    private TextWords() {}

    public static long fromString(String text, ValuePool pool) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return fromUtf8(bytes, 0, bytes.length, pool);
    }

    public static long fromUtf8(byte[] bytes, int offset, int length, ValuePool pool) {
        if (length > MAX_INLINE_BYTES) {
            chargeWork(length);
            return pool.intern(bytes, offset, length);
        }
        return Long.reverseBytes(LittleEndian.getUnsigned(bytes, offset, length)) >>> Byte.SIZE;
    }

    public static String toString(long word, ValuePool pool) {
        byte[] bytes = toUtf8(word, pool);
        chargeWork(bytes.length);
        return new String(bytes, StandardCharsets.UTF_8);
    }

    /** Returns the bytes, which the caller must not modify. */
    public static byte[] toUtf8(long word, ValuePool pool) {
        if (Words.isHandle(word)) {
            return pool.getBytes(word);
        }
        byte[] bytes = new byte[getInlineLength(word)];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) (word >>> (48 - index * Byte.SIZE));
        }
        return bytes;
    }

    /** Appends the bytes without a length prefix and without allocating. */
    public static void writeUtf8(long word, ValuePool pool, ByteWriter writer) {
        if (Words.isHandle(word)) {
            pool.writeBytes(word, writer);
        } else {
            int size = writer.getSize();
            writer.writeLong(Long.reverseBytes(word << Byte.SIZE)).setSize(size + getInlineLength(word));
        }
    }

    public static int getByteLength(long word, ValuePool pool) {
        return Words.isHandle(word) ? pool.getByteCount(word) : getInlineLength(word);
    }

    public static int compare(long left, long right, ValuePool pool) {
        if (left == right || (left | right) >= 0) {
            return Long.compare(left, right);
        }
        if (Words.isHandle(left) && Words.isHandle(right)) {
            chargeWork(Math.min(pool.getByteCount(left), pool.getByteCount(right)) / Long.BYTES);
            return pool.compareBytes(left, right);
        }
        return Arrays.compareUnsigned(toUtf8(left, pool), toUtf8(right, pool));
    }

    private static void chargeWork(int byteCount) {
        if (byteCount >= MIN_CHARGED_BYTES) {
            WorkBudget.chargeCurrent(byteCount);
        }
    }

    private static int getInlineLength(long word) {
        return word == 0 ? 0 : MAX_INLINE_BYTES - Long.numberOfTrailingZeros(word) / Byte.SIZE;
    }
}
