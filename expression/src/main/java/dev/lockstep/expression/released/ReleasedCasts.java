package dev.lockstep.expression.released;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.function.Casts;
import java.math.BigDecimal;

/** The casts of release 0.1.0 that differ from today's. */
public final class ReleasedCasts {
    private ReleasedCasts() {}

    public static long parseText(long word, DataType target, ValuePool pool) {
        String text = TextWords.toString(word, pool);
        return switch (target.kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ -> ReleasedDateTimeParser.parse(text, target);
            case INTERVAL -> ReleasedIntervalParser.parseInterval(text).toWord(pool);
            default ->
                isSignedNan(text.strip())
                        ? Words.fromError(ErrorCode.INVALID_TEXT_REPRESENTATION)
                        : Casts.parseText(word, target, pool);
        };
    }

    /** Rounds twice. */
    public static double convertDecimalToReal(BigDecimal value) {
        return Casts.roundToReal(Casts.convertDecimalToDouble(value));
    }

    private static boolean isSignedNan(String text) {
        return Ascii.equalsIgnoreCase(text, "-nan") || Ascii.equalsIgnoreCase(text, "+nan");
    }
}
