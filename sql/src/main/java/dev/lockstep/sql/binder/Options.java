package dev.lockstep.sql.binder;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.query.Constants;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The options of one statement. Each is taken at most once, so that the unrecognized ones remain. */
final class Options {
    private static final long MICROS_PER_MILLISECOND = 1000;

    private final Map<String, String> remaining;

    Options(Map<String, String> values) {
        this.remaining = new LinkedHashMap<>(values);
    }

    @Nullable
    String takeText(String name) {
        return remaining.remove(name);
    }

    boolean takeBoolean(String name) {
        return Objects.equals(takeValue(name, DataType.BOOLEAN), true);
    }

    long takeNonNegativeInteger(String name, long defaultValue) {
        long value = takeValue(name, DataType.INTEGER) instanceof Long given ? given : defaultValue;
        if (value < 0) {
            throw createInvalidValue(name, "must not be negative");
        }
        return value;
    }

    long takeBigint(String name, long defaultValue) {
        return takeValue(name, DataType.BIGINT) instanceof Long given ? given : defaultValue;
    }

    char takeCharacter(String name, char defaultValue) {
        String text = takeText(name);
        if (text != null
                && (text.length() != 1 || text.charAt(0) > Ascii.MAX || text.equals("\n") || text.equals("\r"))) {
            throw createInvalidValue(name, "must be one ASCII character other than a line break");
        }
        return text == null ? defaultValue : text.charAt(0);
    }

    /** Takes a positive interval of fixed length, such as {@code '90 days'}. */
    @Nullable
    Duration takeDuration(String name) {
        if (!(takeValue(name, DataType.INTERVAL) instanceof Interval interval)) {
            return null;
        }
        Duration duration =
                Duration.ofDays(interval.days()).plusMillis(interval.microseconds() / MICROS_PER_MILLISECOND);
        if (interval.months() != 0 || !duration.isPositive()) {
            throw createInvalidValue(name, "must be a positive interval without months or years");
        }
        return duration;
    }

    void checkAllTaken() {
        if (!remaining.isEmpty()) {
            throw SqlErrors.createUnsupported(
                    "the option \"%s\"".formatted(remaining.keySet().iterator().next()));
        }
    }

    static LockstepException createInvalidValue(String name, String reason) {
        return LockstepException.format(ErrorCode.INVALID_PARAMETER_VALUE, "option \"%s\" %s", name, reason);
    }

    private @Nullable Object takeValue(String name, DataType type) {
        try {
            return ((Literal) Coercions.coerce(Constants.createUntyped(takeText(name)), type, CoercionContext.EXPLICIT))
                    .value();
        } catch (LockstepException exception) {
            throw createInvalidValue(name, "is invalid: " + exception.getMessage());
        }
    }
}
