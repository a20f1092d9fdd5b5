package dev.lockstep.connectors.kafka.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Keeps the sign of {@code -0} and {@code -0.0} in the text of a tree's numbers, since a floating-point column stores it. */
final class SignedZeroParser extends JsonParserDelegate {
    SignedZeroParser(JsonParser parser) {
        super(parser);
    }

    @Override
    public NumberType getNumberType() throws IOException {
        NumberType type = super.getNumberType();
        return type == NumberType.INT && getIntValue() == 0 && hasMinusSign() ? NumberType.BIG_INTEGER : type;
    }

    @Override
    public BigInteger getBigIntegerValue() throws IOException {
        BigInteger value = super.getBigIntegerValue();
        return value.signum() == 0 && hasMinusSign() ? new NegativeIntegerZero() : value;
    }

    @Override
    public BigDecimal getDecimalValue() throws IOException {
        BigDecimal value = super.getDecimalValue();
        return value.signum() == 0 && hasMinusSign() ? new NegativeDecimalZero(value.scale()) : value;
    }

    private boolean hasMinusSign() throws IOException {
        return getText().startsWith("-");
    }

    private static final class NegativeIntegerZero extends BigInteger {
        private static final long serialVersionUID = 1;

        NegativeIntegerZero() {
            super("0");
        }

        @Override
        public String toString() {
            return "-0";
        }
    }

    private static final class NegativeDecimalZero extends BigDecimal {
        private static final long serialVersionUID = 1;

        NegativeDecimalZero(int scale) {
            super(BigInteger.ZERO, scale);
        }

        @Override
        public String toString() {
            return "-" + super.toString();
        }
    }
}
