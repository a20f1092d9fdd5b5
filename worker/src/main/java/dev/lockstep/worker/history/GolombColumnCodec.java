package dev.lockstep.worker.history;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.LittleEndian;
import dev.lockstep.core.ValuePool;
import java.util.Arrays;

/**
 * Encodes a column of words so that small magnitudes take few bits. One thread owns an instance.
 *
 * <pre>
 * PLAIN     the words in the format of {@link ColumnCodec}
 * UNSIGNED  minimum, shift, order, byte count, the code of each (word - minimum) >> shift
 * SIGNED    0, shift, order, byte count, the code of each word >> shift in zigzag form
 * code      for a number of n bits: a one and `order` bits if n &lt;= order; else n - order zeros, a one and n - 1 bits
 * </pre>
 */
final class GolombColumnCodec {
    private static final int PLAIN = 0;
    private static final int UNSIGNED = 1;
    private static final int SIGNED = 2;

    /** One unaligned load or store covers a code of this length. */
    private static final int MAX_CODE_BITS = 56;

    private static final long MAX_MAGNITUDE = 1L << 52;

    private final ColumnCodec plainCodec = new ColumnCodec();
    private final int[] countsByBitLength = new int[Long.SIZE + 1];
    private long[] numbers = new long[0];
    private byte[] codes = new byte[0];

    void encode(long[] words, int count, ValuePool pool, ByteWriter writer) {
        if (count == 0) {
            return;
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        long setBits = 0;
        long varyingBits = 0;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, words[index]);
            maximum = Math.max(maximum, words[index]);
            setBits |= words[index];
            varyingBits |= words[index] ^ words[0];
        }
        if (minimum == maximum || minimum < -MAX_MAGNITUDE || maximum > MAX_MAGNITUDE) {
            plainCodec.encode(words, 0, count, pool, writer.writeByte(PLAIN));
            return;
        }

        boolean isSigned = minimum < 0;
        long base = Math.max(0, minimum);
        int shift = Long.numberOfTrailingZeros(isSigned ? setBits : varyingBits);
        mapToNumbers(words, count, base, shift, isSigned ? 1 : 0);
        int order = chooseOrder(count);
        writer.writeByte(isSigned ? SIGNED : UNSIGNED)
                .writeVarint(base)
                .writeByte(shift)
                .writeByte(order);
        int byteCount = packCodes(count, order);
        writer.writeVarint(byteCount).writeRaw(codes, 0, byteCount);
    }

    void decode(ByteReader reader, long[] words, int count, ValuePool pool) {
        int encoding = count == 0 ? PLAIN : reader.readByte();
        if (encoding == PLAIN) {
            plainCodec.decode(reader, words, 0, count, pool);
            return;
        }
        long base = reader.readVarint();
        int shift = reader.readByte();
        int order = reader.readByte();
        int signBit = encoding == SIGNED ? 1 : 0;
        byte[] bytes = reader.getArray();
        int start = reader.skip(reader.readVarint());
        for (int index = 0, bitOffset = 0; index < count; index++) {
            int position = start + (bitOffset >>> 3);
            long bits = LittleEndian.getUnsigned(bytes, position, Math.min(Long.BYTES, bytes.length - position))
                    >>> (bitOffset & 7);
            int zeroCount = Long.numberOfTrailingZeros(bits);
            int impliedBit = Integer.signum(zeroCount);
            int valueBits = order + zeroCount - impliedBit;
            long number = ((bits >>> (zeroCount + 1)) & ((1L << valueBits) - 1)) | ((long) impliedBit << valueBits);
            words[index] = base + (((number >>> signBit) ^ -(number & signBit)) << shift);
            bitOffset += zeroCount + 1 + valueBits;
        }
    }

    private void mapToNumbers(long[] words, int count, long base, int shift, int signBit) {
        if (numbers.length < count) {
            numbers = new long[2 * count];
            codes = new byte[(numbers.length + 1) * Long.BYTES];
        }
        for (int index = 0; index < count; index++) {
            long value = (words[index] - base) >> shift;
            numbers[index] = (value << signBit) ^ (value >> (Long.SIZE - 1));
        }
    }

    /** Returns the order that gives the fewest bits without a code above {@link #MAX_CODE_BITS}. */
    private int chooseOrder(int count) {
        Arrays.fill(countsByBitLength, 0);
        long setBits = 0;
        for (int index = 0; index < count; index++) {
            countsByBitLength[getBitLength(numbers[index])]++;
            setBits |= numbers[index];
        }
        int maxLength = getBitLength(setBits);
        int bestOrder = maxLength;
        int longerCount = 0;
        for (int order = maxLength - 1, addedBits = 0, leastAddedBits = 0;
                order >= Math.max(0, 2 * maxLength - MAX_CODE_BITS);
                order--) {
            // Lowering the order lengthens the codes of the numbers above order + 1 bits, and shortens those below.
            addedBits += longerCount;
            longerCount += countsByBitLength[order + 1];
            addedBits -= count - longerCount;
            if (addedBits < leastAddedBits) {
                leastAddedBits = addedBits;
                bestOrder = order;
            }
        }
        return bestOrder;
    }

    /** Writes the codes of the numbers to {@link #codes}, and returns their size in bytes. */
    private int packCodes(int count, int order) {
        int position = 0;
        long pendingBits = 0;
        int pendingCount = 0;
        for (int index = 0; index < count; index++) {
            int zeroCount = getBitLength(numbers[index] >>> order);
            int valueBits = order + zeroCount - Integer.signum(zeroCount);
            pendingBits |= (((numbers[index] & ((1L << valueBits) - 1)) << 1) | 1) << (pendingCount + zeroCount);
            pendingCount += zeroCount + 1 + valueBits;
            LittleEndian.setLong(codes, position, pendingBits);
            position += pendingCount >>> 3;
            pendingBits >>>= pendingCount & ~7;
            pendingCount &= 7;
        }
        return position + Integer.signum(pendingCount);
    }

    private static int getBitLength(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
