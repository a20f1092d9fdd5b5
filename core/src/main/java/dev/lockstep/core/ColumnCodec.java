package dev.lockstep.core;

import java.util.Arrays;

/**
 * Encodes a column of words of any type, with handles written by content. The reader must know the count. The first
 * byte selects the encoding:
 *
 * <pre>
 * 0..8        packed:     minimum (signed varint), then each word - minimum in that many bytes
 * DICTIONARY  entry count, the entries, then one byte per word
 * EXCEPTIONS  count of special words, the inline words in one of the above, then (index gap, special word) pairs
 * </pre>
 *
 * <p>An instance holds scratch arrays, so one thread owns it. Decoding is safe on untrusted bytes, but does not check
 * that the words are canonical for a type.
 */
public final class ColumnCodec {
    public static final int VARIABLE_SIZE = -1;

    static final int DICTIONARY = 9;
    static final int EXCEPTIONS = 10;

    static final int TAG_HANDLE = 0;
    private static final int TAG_NULL_OR_ERROR = 1;
    private static final int TAG_INLINE = 2;

    private static final int PREFETCH_BLOCK_SIZE = 256;

    /** Most handles follow one byte each for the gap, the tag and the length. */
    private static final int SHORT_HEADER_BYTES = 3;

    /** The bits that are 0 in such a header of a handle that directly follows another exception. */
    private static final int ADJACENT_HANDLE_MASK = 0x80FFFF;

    private static final int MAX_DICTIONARY_SIZE = 64;
    private static final int DICTIONARY_SLOT_BITS = 11;
    private static final long DICTIONARY_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int MIN_DICTIONARY_ROW_COUNT = 16;
    private static final long MIN_DICTIONARY_RANGE = 1L << 40;

    private long[] dictionary = new long[0];
    /** The dictionary index plus 1, or 0 for an empty slot. All slots are empty between calls. */
    private byte[] dictionarySlots = new byte[0];

    private final InternBatch pendingValues = new InternBatch();
    private final Handles handles = new Handles();
    private byte[] codes = new byte[0];
    private long[] inlineWords = new long[0];

    public void encode(long[] words, int offset, int count, ValuePool pool, ByteWriter writer) {
        if (tryEncodeFixedSize(words, offset, count, pool, writer) == VARIABLE_SIZE) {
            encodeExceptions(words, offset, count, pool, writer);
        }
    }

    /** Writes a header followed by the same number of bytes for each word, and returns that number; or writes nothing and returns {@link #VARIABLE_SIZE}. */
    public int tryEncodeFixedSize(long[] words, int offset, int count, ValuePool pool, ByteWriter writer) {
        if (count == 0) {
            return 0;
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = offset; index < offset + count; index++) {
            minimum = Math.min(minimum, words[index]);
            maximum = Math.max(maximum, words[index]);
        }
        boolean isInline = Words.isInline(minimum);
        boolean isWide = !isInline || Long.compareUnsigned(maximum - minimum, MIN_DICTIONARY_RANGE) >= 0;
        if (isWide && count >= MIN_DICTIONARY_ROW_COUNT && tryEncodeDictionary(words, offset, count, pool, writer)) {
            return 1;
        }
        return isInline ? encodePacked(words, offset, count, minimum, maximum, writer) : VARIABLE_SIZE;
    }

    public void decode(ByteReader reader, long[] words, int offset, int count, ValuePool pool) {
        if (count == 0) {
            return;
        }
        int encoding = reader.readByte();
        switch (encoding) {
            case DICTIONARY -> decodeDictionary(reader, words, offset, count, pool);
            case EXCEPTIONS -> decodeExceptions(reader, words, offset, count, pool);
            default -> decodePacked(reader, encoding, words, offset, count);
        }
    }

    /** Writes the row count, each column and the weights. */
    public void encodeBatch(Batch batch, ValuePool pool, ByteWriter writer) {
        writer.writeVarint(batch.getRowCount());
        for (long[] column : batch.getColumns()) {
            encode(column, 0, batch.getRowCount(), pool, writer);
        }
        encode(batch.getWeights(), 0, batch.getRowCount(), pool, writer);
    }

    /** Appends the rows that {@link #encodeBatch} wrote. The row count is trusted. */
    public void decodeBatch(ByteReader reader, Batch batch, ValuePool pool) {
        int offset = batch.getRowCount();
        int count = reader.readVarintAsInt();
        batch.ensureCapacity(offset + count);
        for (long[] column : batch.getColumns()) {
            decode(reader, column, offset, count, pool);
        }
        decode(reader, batch.getWeights(), offset, count, pool);
        batch.setRowCount(offset + count);
    }

    /** Writes one word of any kind. */
    public static void writeWord(long word, ValuePool pool, ByteWriter writer) {
        if (Words.isInline(word)) {
            writer.writeByte(TAG_INLINE).writeSignedVarint(word);
        } else if (Words.isHandle(word)) {
            pool.writeBytes(word, writer.writeByte(TAG_HANDLE).writeVarint(pool.getByteCount(word)));
        } else {
            writer.writeByte(TAG_NULL_OR_ERROR).writeVarint(word - Words.NULL);
        }
    }

    public static long readWord(ByteReader reader, ValuePool pool) {
        return readWord(reader.readByte(), reader, pool);
    }

    private static long readWord(int tag, ByteReader reader, ValuePool pool) {
        if (tag == TAG_HANDLE) {
            int length = reader.readVarintAsInt();
            return pool.intern(reader.getArray(), reader.skip(length), length);
        }
        long word = tag == TAG_INLINE ? reader.readSignedVarint() : Words.NULL + reader.readVarint();
        if (tag == TAG_INLINE ? !Words.isInline(word) : !Words.isNullOrError(word)) {
            throw reader.createMalformedError("word", word);
        }
        return word;
    }

    private static int encodePacked(
            long[] words, int offset, int count, long minimum, long maximum, ByteWriter writer) {
        int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(maximum - minimum)) / Byte.SIZE;
        writer.writeByte(width).writeSignedVarint(minimum);
        if (width == 0) {
            return 0;
        }
        byte[] bytes = writer.reserve(Math.multiplyExact(count + Long.BYTES, width));
        int position = writer.getSize();
        for (int index = offset; index < offset + count; index++, position += width) {
            LittleEndian.setLong(bytes, position, words[index] - minimum);
        }
        writer.setSize(position);
        return width;
    }

    private static void decodePacked(ByteReader reader, int width, long[] words, int offset, int count) {
        long minimum = reader.readSignedVarint();
        if (width > Long.BYTES || !Words.isInline(minimum)) {
            throw reader.createMalformedError("width", width);
        }
        if (width == 0) {
            Arrays.fill(words, offset, offset + count, minimum);
            return;
        }
        byte[] bytes = reader.getArray();
        int position = reader.skip((long) count * width);
        long mask = -1L >>> (Long.SIZE - width * Byte.SIZE);
        int end = offset + count;
        int index = offset;
        // A full 8-byte load is in bounds for all but the last 7 words, and for those too unless the array ends there.
        int fullLoadEnd = bytes.length - reader.getPosition() >= Long.BYTES ? end : end - 7;
        for (; index < fullLoadEnd; index++, position += width) {
            words[index] = minimum + (LittleEndian.getLong(bytes, position) & mask);
        }
        for (; index < end; index++, position += width) {
            words[index] = minimum + LittleEndian.getUnsigned(bytes, position, width);
        }
        if (width == Long.BYTES || minimum + mask < minimum) {
            checkInline(reader, words, offset, end);
        }
    }

    /** Refuses packed words that wrapped around into the special range. */
    private static void checkInline(ByteReader reader, long[] words, int offset, int end) {
        for (int index = offset; index < end; index++) {
            if (!Words.isInline(words[index])) {
                throw reader.createMalformedError("word", words[index]);
            }
        }
    }

    /** Allocates the dictionary on first use, because many instances encode or decode only one row. */
    private void allocateDictionary() {
        if (dictionary.length == 0) {
            dictionary = new long[1 << Byte.SIZE];
        }
    }

    private boolean tryEncodeDictionary(long[] words, int offset, int count, ValuePool pool, ByteWriter writer) {
        if (codes.length < count) {
            codes = new byte[count + count / 2];
        }
        allocateDictionary();
        if (dictionarySlots.length == 0) {
            dictionarySlots = new byte[1 << DICTIONARY_SLOT_BITS];
        }
        int maxSize = Math.min(MAX_DICTIONARY_SIZE, count / 2 + 4);
        int size = assignCodes(words, offset, count, maxSize);
        Arrays.fill(dictionarySlots, (byte) 0);
        if (size > maxSize) {
            return false;
        }
        writer.writeByte(DICTIONARY).writeByte(size);
        for (int code = 0; code < size; code++) {
            writeWord(dictionary[code], pool, writer);
        }
        writer.writeRaw(codes, 0, count);
        return true;
    }

    /**
     * Fills the dictionary and the codes, and returns the dictionary's size, or stops once that exceeds {@code maxSize}. Each word is first
     * written as a new entry, which an empty slot then refers to, so only a collision takes a branch.
     */
    private int assignCodes(long[] words, int offset, int count, int maxSize) {
        long[] entries = dictionary;
        byte[] slots = dictionarySlots;
        byte[] wordCodes = codes;
        int size = 0;
        for (int index = 0; index < count; index++) {
            long word = words[offset + index];
            int slot = (int) (((word ^ (word >>> 29)) * DICTIONARY_MULTIPLIER) >>> (Long.SIZE - DICTIONARY_SLOT_BITS));
            entries[size] = word;
            int code = Math.min((slots[slot] - 1) & 0xFF, size);
            while (entries[code] != word) {
                slot = (slot + 1) & (slots.length - 1);
                code = Math.min((slots[slot] - 1) & 0xFF, size);
            }
            slots[slot] = (byte) (code + 1);
            wordCodes[index] = (byte) code;
            size = Math.max(size, code + 1);
            if (size > maxSize) {
                break;
            }
        }
        return size;
    }

    private void decodeDictionary(ByteReader reader, long[] words, int offset, int count, ValuePool pool) {
        allocateDictionary();
        int size = reader.readByte();
        for (int code = 0; code < size; code++) {
            dictionary[code] = readWord(reader, pool);
        }
        byte[] bytes = reader.getArray();
        int position = reader.skip(count);
        for (int index = 0; index < count; index++) {
            int code = bytes[position + index] & 0xFF;
            if (code >= size) {
                throw reader.createMalformedError("dictionary code", code);
            }
            words[offset + index] = dictionary[code];
        }
    }

    /** As {@link #encode}, for at least one word of a column that is known to have many distinct special words. */
    public void encodeExceptions(long[] words, int offset, int count, ValuePool pool, ByteWriter writer) {
        if (inlineWords.length < count) {
            inlineWords = new long[count + count / 2];
        }
        int inlineCount = 0;
        for (int index = offset; index < offset + count; index++) {
            inlineWords[inlineCount] = words[index];
            inlineCount += Words.isInline(words[index]) ? 1 : 0;
        }
        writer.writeByte(EXCEPTIONS).writeVarint(count - inlineCount);
        encode(inlineWords, 0, inlineCount, pool, writer);
        int nextIndex = offset;
        for (int from = offset; from < offset + count; from += PREFETCH_BLOCK_SIZE) {
            int to = Math.min(offset + count, from + PREFETCH_BLOCK_SIZE);
            handles.prefetchValues(words, from, to, pool);
            for (int index = from; index < to; index++) {
                if (!Words.isInline(words[index])) {
                    writeException(index - nextIndex, words[index], pool, writer);
                    nextIndex = index + 1;
                }
            }
        }
    }

    private static void writeException(int gap, long word, ValuePool pool, ByteWriter writer) {
        int length = Words.isHandle(word) ? pool.getByteCount(word) : Integer.MAX_VALUE;
        if (gap <= Byte.MAX_VALUE / 2 && length <= Byte.MAX_VALUE) {
            byte[] bytes = writer.reserve(SHORT_HEADER_BYTES + Byte.MAX_VALUE);
            int position = writer.getSize();
            LittleEndian.setInt(bytes, position, gap << 1 | TAG_HANDLE << Byte.SIZE | length << (2 * Byte.SIZE));
            PoolPage.copyBytes(
                    pool.getMemory(), pool.getEntryAddress(word), bytes, position + SHORT_HEADER_BYTES, length);
            writer.setSize(position + SHORT_HEADER_BYTES + length);
            return;
        }
        // The low bit marks NULL, so the commonest exception takes one byte.
        writer.writeVarint((long) gap << 1 | (word == Words.NULL ? 1 : 0));
        if (word != Words.NULL) {
            writeWord(word, pool, writer);
        }
    }

    private void decodeExceptions(ByteReader reader, long[] words, int offset, int count, ValuePool pool) {
        int exceptionCount = reader.readCount();
        if (exceptionCount > count) {
            throw reader.createMalformedError("exception count", exceptionCount);
        }
        // The inline words are decoded into the end of the range and move forward between the exceptions.
        int sourceIndex = offset + exceptionCount;
        int end = offset + count;
        if (sourceIndex < end) {
            int encoding = reader.readByte();
            if (encoding == DICTIONARY) {
                decodeDictionary(reader, words, sourceIndex, end - sourceIndex, pool);
            } else {
                decodePacked(reader, encoding, words, sourceIndex, end - sourceIndex);
            }
        }
        int targetIndex = offset;
        pendingValues.clear();
        for (int remaining = exceptionCount; remaining > 0; remaining--) {
            int nextBytes = reader.getRemaining() < Integer.BYTES
                    ? -1
                    : LittleEndian.getInt(reader.getArray(), reader.getPosition());
            if ((nextBytes & ADJACENT_HANDLE_MASK) == 0) {
                int length = (nextBytes >>> (2 * Byte.SIZE)) & Byte.MAX_VALUE;
                addPendingValue(
                        reader,
                        reader.skip((long) SHORT_HEADER_BYTES + length) + SHORT_HEADER_BYTES,
                        words,
                        targetIndex++,
                        pool);
                continue;
            }
            int header = reader.readVarintAsInt();
            if (header >>> 1 > end - sourceIndex) {
                throw reader.createMalformedError("exception gap", header >>> 1);
            }
            for (int gap = header >>> 1; gap > 0; gap--) {
                words[targetIndex++] = words[sourceIndex++];
            }
            if ((header & 1) != 0) {
                words[targetIndex++] = Words.NULL;
            } else {
                readException(reader, words, targetIndex++, pool);
            }
        }
        pendingValues.internValues(reader.getArray(), words, pool);
    }

    /** Sets {@code words[index]}, or for a handle leaves that to {@link #pendingValues}. */
    private void readException(ByteReader reader, long[] words, int index, ValuePool pool) {
        int tag = reader.readByte();
        if (tag != TAG_HANDLE) {
            words[index] = readWord(tag, reader, pool);
            return;
        }
        addPendingValue(reader, reader.skip(reader.readVarintAsInt()), words, index, pool);
    }

    /** Adds the bytes from {@code valueOffset} up to the reader's position as the value of {@code words[index]}. */
    private void addPendingValue(ByteReader reader, int valueOffset, long[] words, int index, ValuePool pool) {
        if (pendingValues.addValue(valueOffset, reader.getPosition() - valueOffset, index)) {
            pendingValues.internValues(reader.getArray(), words, pool);
        }
    }
}
