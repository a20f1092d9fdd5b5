package dev.lockstep.pgwire.format;

import dev.lockstep.pgwire.wire.FrontendMessage;
import java.util.List;

/** The format codes of a Bind message: none (all text), one for all values, or one for each. */
public record FormatCodes(List<Integer> codes) {
    public static final FormatCodes BINARY = new FormatCodes(List.of(1));

    public static final FormatCodes TEXT = new FormatCodes(List.of());

    public FormatCodes {
        for (int code : codes) {
            if (code > 1) {
                throw FrontendMessage.createViolation("unsupported format code=" + code);
            }
        }
    }

    public void checkValueCount(int valueCount) {
        if (codes.size() > 1 && codes.size() != valueCount) {
            throw FrontendMessage.createViolation(
                    "bind message has %d format codes for %d values".formatted(codes.size(), valueCount));
        }
    }

    public boolean isBinary(int index) {
        return !codes.isEmpty() && codes.get(codes.size() == 1 ? 0 : index) == 1;
    }
}
