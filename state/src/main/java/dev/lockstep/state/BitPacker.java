package dev.lockstep.state;

import com.google.common.primitives.Bytes;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LittleEndian;
import java.util.Arrays;

/**
 * Packs numbers below 2^56 into bits. Each number takes one of four widths, which are chosen for the sequence, so that
 * outliers and zeros cost the others little.
 *
 * <pre>
 * | four ascending widths, a byte each | unless they are equal, two bits for each number that select its width | the numbers |
 * </pre>
 */
final class BitPacker {
    private static final int WIDTH_COUNT = 4;
    private static final int SELECTOR_BITS = 2;
    private static final int SELECTORS_PER_WORD = Long.SIZE / SELECTOR_BITS;
    private static final int SAMPLE_COUNT = 64;
    private static final int BYTE_MASK = 0xFF;
    private static final int EACH_BYTE = 0x01010101;

    /** By a number's bit length, the selector of the least width that holds it. */
    private final byte[] selectorByLength = new byte[Long.SIZE + 1];

    /** Returns the distance between the sampled elements of a sequence. It is odd, because rows often come in pairs. */
    static int getSampleStride(int count) {
        return count / SAMPLE_COUNT | 1;
    }

    void packNumbers(long[] numbers, int count, ByteWriter writer) {
        int widths = selectWidths(numbers, count);
        writer.writeInt(widths);
        if (getSelectorBytes(widths, count) == 0) {
            packFixedWidth(numbers, count, getWidth(widths, 0), writer);
            return;
        }
        for (int selector = WIDTH_COUNT - 1; selector >= 0; selector--) {
            Arrays.fill(selectorByLength, 0, getWidth(widths, selector) + 1, (byte) selector);
        }
        byte[] bytes = writer.reserve((count + 2) * Long.BYTES);
        int selectorOffset = writer.getSize();
        int position = selectorOffset + getSelectorBytes(widths, count);

        long pendingBits = 0;
        int pendingBitCount = 0;
        for (int from = 0; from < count; from += SELECTORS_PER_WORD) {
            long selectors = 0;
            for (int index = from, to = Math.min(count, from + SELECTORS_PER_WORD); index < to; index++) {
                int selector = selectorByLength[getBitLength(numbers[index])];
                selectors |= (long) selector << (SELECTOR_BITS * (index - from));
                pendingBits |= numbers[index] << pendingBitCount;
                pendingBitCount += getWidth(widths, selector);
                LittleEndian.setLong(bytes, position, pendingBits);
                position += pendingBitCount >>> 3;
                pendingBits >>>= pendingBitCount & -Byte.SIZE;
                pendingBitCount &= Byte.SIZE - 1;
            }
            LittleEndian.setLong(bytes, selectorOffset + from / SELECTORS_PER_WORD * Long.BYTES, selectors);
        }
        writer.setSize(position + Math.ceilDiv(pendingBitCount, Byte.SIZE));
    }

    private static void packFixedWidth(long[] numbers, int count, int width, ByteWriter writer) {
        byte[] bytes = writer.reserve((count + 1) * Long.BYTES);
        int position = writer.getSize();
        long pendingBits = 0;
        int pendingBitCount = 0;
        for (int index = 0; index < count; index++) {
            pendingBits |= numbers[index] << pendingBitCount;
            pendingBitCount += width;
            if (pendingBitCount >= Long.SIZE) {
                LittleEndian.setLong(bytes, position, pendingBits);
                position += Long.BYTES;
                pendingBitCount -= Long.SIZE;
                pendingBits = numbers[index] >>> (width - pendingBitCount);
            }
        }
        LittleEndian.setLong(bytes, position, pendingBits);
        writer.setSize(position + Math.ceilDiv(pendingBitCount, Byte.SIZE));
    }

    static void unpackNumbers(ByteReader reader, long[] numbers, int count) {
        int widths = reader.readInt();
        int selectorBytes = getSelectorBytes(widths, count);
        int selectorOffset = reader.skip(selectorBytes);
        byte[] bytes = Bytes.ensureCapacity(reader.getArray(), Long.BYTES, 0);
        int start = reader.getPosition();
        if (selectorBytes == 0) {
            int width = getWidth(widths, 0);
            for (int index = 0; index < count; index++) {
                numbers[index] = readBits(bytes, start, index * width, width);
            }
            reader.skip(Math.ceilDiv(count * width, Byte.SIZE));
            return;
        }
        int bitOffset = 0;
        for (int from = 0; from < count; from += SELECTORS_PER_WORD) {
            long selectors = LittleEndian.getLong(bytes, selectorOffset + from / SELECTORS_PER_WORD * Long.BYTES);
            for (int index = from, to = Math.min(count, from + SELECTORS_PER_WORD); index < to; index++) {
                int width = getWidth(widths, (int) selectors & (WIDTH_COUNT - 1));
                selectors >>>= SELECTOR_BITS;
                numbers[index] = readBits(bytes, start, bitOffset, width);
                bitOffset += width;
            }
        }
        reader.skip(Math.ceilDiv(bitOffset, Byte.SIZE));
    }

    private static long readBits(byte[] bytes, int start, int bitOffset, int width) {
        // A load that would cross the end of the array starts earlier.
        int position = Math.min(start + (bitOffset >>> 3), bytes.length - Long.BYTES);
        return LittleEndian.getLong(bytes, position) >>> (bitOffset - (position - start) * Byte.SIZE) & ~(-1L << width);
    }

    /** Returns the widths, one in each byte, that give a sample of the numbers the fewest bits. */
    private static int selectWidths(long[] numbers, int count) {
        long allBits = 0;
        for (int index = 0; index < count; index++) {
            allBits |= numbers[index];
        }
        int maxLength = getBitLength(allBits);
        int[] countByLength = new int[maxLength + 1];
        long lengthSet = 1L << maxLength;
        for (int index = 0, stride = getSampleStride(count); index < count; index += stride) {
            countByLength[getBitLength(numbers[index])]++;
            lengthSet |= 1L << getBitLength(numbers[index]);
        }
        // For each length that occurs: the count of sampled numbers that fit it, their minimum cost, and its widths.
        int last = Long.bitCount(lengthSet) - 1;
        int[] lengths = new int[last + 1];
        int[] counts = new int[last + 1];
        int[] costs = new int[last + 1];
        int[] widths = new int[last + 1];
        for (int index = 0; index <= last; index++, lengthSet &= lengthSet - 1) {
            lengths[index] = Long.numberOfTrailingZeros(lengthSet);
            counts[index] = countByLength[lengths[index]] + (index == 0 ? 0 : counts[index - 1]);
            costs[index] = counts[index] * lengths[index];
            widths[index] = lengths[index] * EACH_BYTE;
        }
        for (int widthCount = 2; widthCount <= WIDTH_COUNT; widthCount++) {
            for (int index = last; index >= (widthCount == WIDTH_COUNT ? last : 1); index--) {
                // The low byte holds the index of the next lower width, so that the minimum needs no branch.
                int best = Integer.MAX_VALUE;
                for (int lower = 0; lower < index; lower++) {
                    best = Math.min(
                            best,
                            (costs[lower] + (counts[index] - counts[lower]) * lengths[index]) << Byte.SIZE | lower);
                }
                if (best >>> Byte.SIZE < costs[index]) {
                    costs[index] = best >>> Byte.SIZE;
                    widths[index] =
                            widths[best & BYTE_MASK] >>> Byte.SIZE | lengths[index] << (Integer.SIZE - Byte.SIZE);
                }
            }
        }
        return costs[last] < counts[last] * (maxLength - SELECTOR_BITS) ? widths[last] : maxLength * EACH_BYTE;
    }

    private static int getSelectorBytes(int widths, int count) {
        return getWidth(widths, 0) == getWidth(widths, WIDTH_COUNT - 1)
                ? 0
                : Math.ceilDiv(count, SELECTORS_PER_WORD) * Long.BYTES;
    }

    private static int getWidth(int widths, int selector) {
        return widths >>> (selector * Byte.SIZE) & BYTE_MASK;
    }

    private static int getBitLength(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
