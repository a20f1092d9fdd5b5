package dev.lockstep.state;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Encodes the columns of stored blocks. It extends {@link ColumnCodec} by encodings that are smaller and slower, selected by the
 * first byte:
 *
 * <pre>
 * OFFSETS      minimum, then each word - minimum
 * SIGNED       0, then each word, zigzag encoded
 * DIFFERENCES  first word, then each word - its predecessor, zigzag encoded
 * NULLABLE     minimum - 1, then 0 for NULL and otherwise the word - that
 * CODES         the header of ColumnCodec's encoding with one byte per word, then those bytes
 * </pre>
 *
 * <p>The numbers are written by {@link BitPacker}. One thread owns an instance.
 */
public final class BlockCodec {
    private static final int OFFSETS = 64;
    private static final int SIGNED = 65;
    private static final int DIFFERENCES = 66;
    private static final int CODES = 67;
    private static final int NULLABLE = 68;
    private static final int MIN_ROW_COUNT = 32;

    /** A column with a larger range is probably short text, which a dictionary encodes better. */
    private static final long MAX_NUMERIC_RANGE = 1L << 48;

    private final ColumnCodec columns = new ColumnCodec();
    private final BitPacker packer = new BitPacker();
    private final ByteWriter codeBytes = new ByteWriter();
    private long[] numbers = new long[0];

    /** Returns the codec of the faster encodings, which {@link #decodeColumn} also reads. */
    public ColumnCodec getFastCodec() {
        return columns;
    }

    public void encodeColumn(long[] words, int offset, int count, ValuePool pool, ByteWriter writer) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = offset; index < offset + count; index++) {
            minimum = Math.min(minimum, words[index]);
            maximum = Math.max(maximum, words[index]);
        }
        numbers = LongArrays.grow(numbers, count, 0);
        if (count < MIN_ROW_COUNT || (minimum == maximum && Words.isInline(minimum))) {
            columns.encode(words, offset, count, pool, writer);
        } else if (Words.isInline(minimum) && Long.compareUnsigned(maximum - minimum, MAX_NUMERIC_RANGE) < 0) {
            encodeNumbers(words, offset, count, minimum, writer);
        } else if (minimum != Words.NULL || !tryEncodeNullable(words, offset, count, maximum, writer)) {
            encodeCodes(words, offset, count, pool, writer);
        }
    }

    /** Sets {@code count} words from {@code offset} on. The bytes must have passed a checksum. */
    public void decodeColumn(ByteReader reader, long[] words, int offset, int count, ValuePool pool) {
        if (count == 0 || reader.getArray()[reader.getPosition()] < OFFSETS) {
            columns.decode(reader, words, offset, count, pool);
        } else if (offset == 0) {
            decodePacked(reader, words, count, pool);
        } else {
            numbers = LongArrays.grow(numbers, count, 0);
            decodePacked(reader, numbers, count, pool);
            System.arraycopy(numbers, 0, words, offset, count);
        }
    }

    private void decodePacked(ByteReader reader, long[] words, int count, ValuePool pool) {
        int encoding = reader.readByte();
        if (encoding == CODES) {
            decodeCodes(reader, words, count, pool);
            return;
        }
        long base = reader.readSignedVarint();
        BitPacker.unpackNumbers(reader, words, count);
        switch (encoding) {
            case OFFSETS -> {
                for (int index = 0; index < count; index++) {
                    words[index] += base;
                }
            }
            case SIGNED -> {
                for (int index = 0; index < count; index++) {
                    words[index] = decodeZigzag(words[index]);
                }
            }
            case DIFFERENCES -> {
                for (int index = 0; index < count; index++) {
                    base += decodeZigzag(words[index]);
                    words[index] = base;
                }
            }
            case NULLABLE -> {
                for (int index = 0; index < count; index++) {
                    long nullMask = (words[index] - 1) >> (Long.SIZE - 1);
                    words[index] = ((words[index] + base) & ~nullMask) | (Words.NULL & nullMask);
                }
            }
            default -> throw reader.createMalformedError("encoding", encoding);
        }
    }

    private void encodeNumbers(long[] words, int offset, int count, long minimum, ByteWriter writer) {
        int encoding = selectEncoding(words, offset, count, minimum);
        long[] target = numbers;
        writer.writeByte(encoding);
        if (encoding == OFFSETS) {
            writer.writeSignedVarint(minimum);
            for (int index = 0; index < count; index++) {
                target[index] = words[offset + index] - minimum;
            }
        } else if (encoding == SIGNED) {
            writer.writeSignedVarint(0);
            for (int index = 0; index < count; index++) {
                target[index] = encodeZigzag(words[offset + index]);
            }
        } else {
            writer.writeSignedVarint(words[offset]);
            target[0] = 0;
            for (int index = 1; index < count; index++) {
                target[index] = encodeZigzag(words[offset + index] - words[offset + index - 1]);
            }
        }
        packer.packNumbers(target, count, writer);
    }

    /** Returns the encoding that gives a sample of the words the fewest significant bits. */
    private static int selectEncoding(long[] words, int offset, int count, long minimum) {
        int offsetZeroCount = 0;
        int signedZeroCount = 0;
        int differenceZeroCount = 0;
        for (int index = offset + 1; index < offset + count; index += BitPacker.getSampleStride(count)) {
            offsetZeroCount += Long.numberOfLeadingZeros(words[index] - minimum);
            signedZeroCount += Long.numberOfLeadingZeros(encodeZigzag(words[index]));
            // Differences of random words have more varied lengths, which costs about a bit.
            differenceZeroCount += Long.numberOfLeadingZeros(encodeZigzag(words[index] - words[index - 1])) - 1;
        }
        if (differenceZeroCount > Math.max(offsetZeroCount, signedZeroCount)) {
            return DIFFERENCES;
        }
        boolean isNearZero = minimum < 0 && minimum > -MAX_NUMERIC_RANGE;
        return isNearZero && signedZeroCount > offsetZeroCount ? SIGNED : OFFSETS;
    }

    private boolean tryEncodeNullable(long[] words, int offset, int count, long maximum, ByteWriter writer) {
        long base = Long.MAX_VALUE;
        for (int index = offset; index < offset + count; index++) {
            // Subtracting 1 wraps NULL around to the largest word.
            base = Math.min(base, words[index] - 1);
        }
        if (!Words.isInline(base + 1) || Long.compareUnsigned(maximum - base, MAX_NUMERIC_RANGE) >= 0) {
            return false;
        }
        for (int index = 0; index < count; index++) {
            numbers[index] = Math.max(words[offset + index], base) - base;
        }
        packer.packNumbers(numbers, count, writer.writeByte(NULLABLE).writeSignedVarint(base));
        return true;
    }

    private void encodeCodes(long[] words, int offset, int count, ValuePool pool, ByteWriter writer) {
        codeBytes.clear();
        int wordBytes = columns.tryEncodeFixedSize(words, offset, count, pool, codeBytes);
        byte[] bytes = codeBytes.getArray();
        if (wordBytes == ColumnCodec.VARIABLE_SIZE) {
            columns.encodeExceptions(words, offset, count, pool, writer);
        } else if (wordBytes != 1) {
            writer.writeRaw(bytes, 0, codeBytes.getSize());
        } else {
            int headerBytes = codeBytes.getSize() - count;
            for (int index = 0; index < count; index++) {
                numbers[index] = Byte.toUnsignedLong(bytes[headerBytes + index]);
            }
            writer.writeByte(CODES).writeVarint(headerBytes).writeRaw(bytes, 0, headerBytes);
            packer.packNumbers(numbers, count, writer);
        }
    }

    private void decodeCodes(ByteReader reader, long[] words, int count, ValuePool pool) {
        int headerBytes = reader.readVarintAsInt();
        codeBytes.clear();
        codeBytes.writeRaw(reader.getArray(), reader.skip(headerBytes), headerBytes);
        BitPacker.unpackNumbers(reader, words, count);
        byte[] bytes = codeBytes.reserve(count);
        for (int index = 0; index < count; index++) {
            bytes[headerBytes + index] = (byte) words[index];
        }
        columns.decode(new ByteReader(bytes, 0, headerBytes + count), words, 0, count, pool);
    }

    private static long encodeZigzag(long number) {
        return (number << 1) ^ (number >> (Long.SIZE - 1));
    }

    private static long decodeZigzag(long number) {
        return (number >>> 1) ^ -(number & 1);
    }
}
