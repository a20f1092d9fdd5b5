package dev.lockstep.core;

import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * Words of numerics without a static scale. An inline word is {@code unscaled << 5 | scale} with a 57-bit unscaled
 * value; a handle's bytes are the scale as a varint and the unscaled value's two's complement bytes. The scale is part
 * of the identity, so 1.0 and 1.00 are different words.
 */
public final class DecimalWords {
    public static final int SCALE_BITS = 5;
    public static final int MAX_INLINE_SCALE = (1 << SCALE_BITS) - 1;
    public static final int MAX_INLINE_UNSCALED_BITS = 57;

    private DecimalWords() {}

    public static long fromBigDecimal(BigDecimal value, ValuePool pool) {
        BigDecimal decimal = value.scale() < 0 ? value.setScale(0) : value;
        BigInteger unscaled = decimal.unscaledValue();
        if (decimal.scale() <= MAX_INLINE_SCALE && unscaled.bitLength() <= MAX_INLINE_UNSCALED_BITS) {
            return unscaled.longValue() << SCALE_BITS | decimal.scale();
        }
        ByteWriter writer = new ByteWriter(32).writeVarint(decimal.scale()).writeRaw(unscaled.toByteArray());
        return pool.intern(writer.getArray(), 0, writer.getSize());
    }

    public static BigDecimal toBigDecimal(long word, ValuePool pool) {
        if (Words.isInline(word)) {
            return BigDecimal.valueOf(word >> SCALE_BITS, (int) word & MAX_INLINE_SCALE);
        }
        ByteReader reader = new ByteReader(pool.getBytes(word));
        int scale = reader.readVarintAsInt();
        return new BigDecimal(new BigInteger(reader.getArray(), reader.getPosition(), reader.getRemaining()), scale);
    }
}
