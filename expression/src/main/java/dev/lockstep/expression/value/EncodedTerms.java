package dev.lockstep.expression.value;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.math.BigInteger;

/**
 * Reads the (component, coefficient) pairs of an encoded {@link MeasureVector}, and adds such vectors without decoding them. A
 * coefficient is its length and then its minimal big-endian two's complement bytes.
 */
final class EncodedTerms {
    /** The component after the last pair. */
    static final int END = Integer.MAX_VALUE;

    private final ByteReader reader;
    private final byte[] bytes;
    private int component;
    private int offset;
    private int length;

    /** Starts at the first pair, which is at {@code firstOffset}. */
    EncodedTerms(byte[] bytes, int firstOffset, int endOffset) {
        this.bytes = bytes;
        this.reader = new ByteReader(bytes, firstOffset, endOffset - firstOffset);
        readNextTerm();
    }

    /** Writes the nonzero pairs of {@code left + sign * right}, where {@code sign} is 1 or -1. */
    static void writeSum(EncodedTerms left, EncodedTerms right, int sign, ByteWriter writer) {
        for (int component; (component = Math.min(left.component, right.component)) != END; ) {
            byte[] sum = new byte[Math.max(left.length, right.length) + 1];
            if (left.component == component) {
                left.addToAndAdvance(sum, 1);
            }
            if (right.component == component) {
                right.addToAndAdvance(sum, sign);
            }
            writeTerm(component, sum, writer);
        }
    }

    /** Writes a pair unless its coefficient, which need not be minimal, is 0. */
    static void writeTerm(int component, byte[] coefficient, ByteWriter writer) {
        int start = 0;
        while (start < coefficient.length - 1 && coefficient[start] == coefficient[start + 1] >> (Byte.SIZE - 1)) {
            start++;
        }
        int length = coefficient.length - start;
        if (length > 1 || coefficient[start] != 0) {
            writer.writeVarint(component).writeVarint(length).writeRaw(coefficient, start, length);
        }
    }

    int getComponent() {
        return component;
    }

    /** Returns the current coefficient, and moves to the next pair. */
    BigInteger readCoefficient() {
        BigInteger coefficient = new BigInteger(bytes, offset, length);
        readNextTerm();
        return coefficient;
    }

    /** Returns the coefficient of {@code expectedComponent}, which is not above the current component, and moves past it. */
    BigInteger readCoefficient(int expectedComponent) {
        return component == expectedComponent ? readCoefficient() : BigInteger.ZERO;
    }

    private void addToAndAdvance(byte[] sum, int sign) {
        int signExtension = bytes[offset] >> (Byte.SIZE - 1);
        int carry = 0;
        for (int target = sum.length - 1, source = offset + length - 1; target >= 0; target--, source--) {
            carry += (sum[target] & 0xFF) + sign * ((source >= offset ? bytes[source] : signExtension) & 0xFF);
            sum[target] = (byte) carry;
            carry >>= Byte.SIZE;
        }
        readNextTerm();
    }

    private void readNextTerm() {
        component = reader.hasRemaining() ? reader.readVarintAsInt() : END;
        length = component == END ? 0 : reader.readVarintAsInt();
        offset = reader.skip(length);
    }
}
