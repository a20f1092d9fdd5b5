package dev.lockstep.pgwire.format;

import com.google.common.base.Strings;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.sql.system.PostgresType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * The binary format of a numeric: 16-bit fields for the digit count, the exponent of the first digit, the sign and the
 * scale, then the base-10,000 digits without leading and trailing zeros.
 */
final class BinaryNumerics {
    private static final int DECIMALS_PER_DIGIT = 4;
    private static final int BASE = 10_000;
    private static final int HEADER_BYTES = 8;
    private static final int POSITIVE = 0;
    private static final int NEGATIVE = 0x4000;

    private BinaryNumerics() {}

    static void write(BigDecimal value, MessageBuffer output) {
        int fractionDigitCount = Math.ceilDiv(value.scale(), DECIMALS_PER_DIGIT);
        int weight = Decimals.getGroupWeight(value);
        int digitCount = weight + 1 + fractionDigitCount;
        String decimals = Strings.padStart(
                value.abs()
                        .movePointRight(fractionDigitCount * DECIMALS_PER_DIGIT)
                        .toPlainString(),
                digitCount * DECIMALS_PER_DIGIT,
                '0');
        while (digitCount > 0 && getDigit(decimals, digitCount - 1) == 0) {
            digitCount--;
        }
        output.writeShort(digitCount).writeShort(weight);
        output.writeShort(value.signum() < 0 ? NEGATIVE : POSITIVE).writeShort(value.scale());
        for (int index = 0; index < digitCount; index++) {
            output.writeShort(getDigit(decimals, index));
        }
    }

    static BigDecimal read(ByteBuffer input) {
        checkFormat(input.remaining() >= HEADER_BYTES);
        int digitCount = input.getChar();
        int weight = input.getShort();
        int sign = input.getChar();
        int scale = input.getChar();
        if (sign != POSITIVE && sign != NEGATIVE) {
            throw new LockstepException(ErrorCode.FEATURE_NOT_SUPPORTED, "a numeric NaN or infinity is not supported");
        }
        checkFormat(input.remaining() == digitCount * Short.BYTES && scale <= Decimals.MAX_SCALE);
        BigInteger magnitude = BigInteger.ZERO;
        while (input.hasRemaining()) {
            int digit = input.getChar();
            checkFormat(digit < BASE);
            magnitude = magnitude.multiply(BigInteger.valueOf(BASE)).add(BigInteger.valueOf(digit));
        }
        BigDecimal value = new BigDecimal(
                sign == NEGATIVE ? magnitude.negate() : magnitude, (digitCount - 1 - weight) * DECIMALS_PER_DIGIT);
        return value.setScale(scale, RoundingMode.DOWN);
    }

    private static int getDigit(String decimals, int index) {
        return Integer.parseInt(decimals, index * DECIMALS_PER_DIGIT, (index + 1) * DECIMALS_PER_DIGIT, 10);
    }

    private static void checkFormat(boolean isValid) {
        if (!isValid) {
            throw BinaryFormat.createFormatError(PostgresType.NUMERIC);
        }
    }
}
