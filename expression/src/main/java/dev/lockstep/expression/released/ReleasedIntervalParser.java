package dev.lockstep.expression.released;

import com.google.common.base.Ascii;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.TemporalField;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The interval input of release 0.1.0. */
final class ReleasedIntervalParser {
    private static final String NUMBER = "[-+]?(?:\\d+\\.?\\d*|\\.\\d+)";
    private static final Pattern COMPONENT = Pattern.compile("\\G[ ,]*(?:"
            + "(?<timeSign>[-+]?)(?<hours>\\d+):(?<minutes>[0-5]?\\d)(?::(?<seconds>[0-5]?\\d(?:\\.\\d*)?))?(?![\\d.])"
            + "|(?<yearSign>[-+]?)(?<years>\\d+)-(?<months>1[01]|0?\\d)(?!\\d)"
            + "|(?<quantity>" + NUMBER + ") *(?<unit>(?!ago)[a-z]+)?|(?<ago>ago$))");
    private static final Pattern ISO_COMPONENT = Pattern.compile("\\G(t?)(" + NUMBER + ")([ymwdhs])");
    private static final int MAX_TEXT_LENGTH = 256;

    private final String text;
    private final Set<TemporalField> seenUnits = EnumSet.noneOf(TemporalField.class);
    private long months;
    private long days;
    private long micros;

    private ReleasedIntervalParser(String text) {
        this.text = text;
    }

    static Interval parseInterval(String text) {
        ReleasedIntervalParser parser = new ReleasedIntervalParser(text);
        String normalized = Ascii.toLowerCase(text.strip());
        try {
            if (normalized.length() > MAX_TEXT_LENGTH) {
                throw parser.createSyntaxError();
            } else if (normalized.startsWith("p")) {
                parser.parseIso(normalized.substring(1));
            } else {
                parser.parseComponents(normalized.startsWith("@") ? normalized.substring(1) : normalized);
            }
            return new Interval(Math.toIntExact(parser.months), Math.toIntExact(parser.days), parser.micros);
        } catch (ArithmeticException exception) {
            throw new LockstepException(
                    ErrorCode.DATETIME_OUT_OF_RANGE, "interval field value out of range: \"%s\"".formatted(text));
        }
    }

    private void parseIso(String input) {
        Matcher component = ISO_COMPONENT.matcher(input);
        boolean isTimePart = false;
        do {
            requireMatch(component);
            isTimePart |= !component.group(1).isEmpty();
            String designator = component.group(3);
            addQuantity(component.group(2), designator.equals("m") && !isTimePart ? "month" : designator);
        } while (component.end() < input.length());
    }

    private void parseComponents(String input) {
        Matcher component = COMPONENT.matcher(input);
        do {
            requireMatch(component);
            addComponent(component, input.substring(component.end()));
        } while (component.end() < input.length());
    }

    private void addComponent(Matcher component, String remainder) {
        if (component.group("hours") != null) {
            String sign = component.group("timeSign");
            addQuantity(sign + component.group("hours"), "hour");
            addQuantity(sign + component.group("minutes"), "minute");
            addQuantity(sign + Objects.requireNonNullElse(component.group("seconds"), "0"), "second");
        } else if (component.group("years") != null) {
            addQuantity(component.group("yearSign") + component.group("years"), "year");
            addQuantity(component.group("yearSign") + component.group("months"), "month");
        } else if (component.group("quantity") != null) {
            String defaultUnit = remainder.contains(":") ? "day" : "second";
            addQuantity(component.group("quantity"), Objects.requireNonNullElse(component.group("unit"), defaultUnit));
        } else {
            months = -months;
            days = -days;
            micros = Math.negateExact(micros);
        }
    }

    /** Fractions of years round to months; fractions of months, weeks and days carry into the smaller fields. */
    private void addQuantity(String number, String unitName) {
        TemporalField unit = ReleasedFields.findField(unitName).orElseThrow(this::createSyntaxError);
        if (!seenUnits.add(unit)) {
            throw createSyntaxError();
        }
        BigDecimal quantity = new BigDecimal(number);
        switch (unit) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> addMicros(quantity, unit.getFixedLengthMicros());
            case DAY -> addDays(quantity, 1);
            case WEEK -> addDays(quantity, 7);
            case MONTH -> {
                months = Math.addExact(months, quantity.toBigInteger().longValueExact());
                addDays(quantity.remainder(BigDecimal.ONE), DateTimes.DAYS_PER_MONTH);
            }
            case YEAR, DECADE, CENTURY, MILLENNIUM ->
                months = Math.addExact(months, multiplyAndRound(quantity, unit.getLengthMonths()));
            default -> throw createSyntaxError();
        }
    }

    private void addDays(BigDecimal quantity, int unitDays) {
        BigDecimal dayCount = quantity.multiply(BigDecimal.valueOf(unitDays));
        days = Math.addExact(days, dayCount.toBigInteger().longValueExact());
        addMicros(dayCount.remainder(BigDecimal.ONE), DateTimes.MICROS_PER_DAY);
    }

    private void addMicros(BigDecimal quantity, long unitMicros) {
        micros = Math.addExact(micros, multiplyAndRound(quantity, unitMicros));
    }

    private static long multiplyAndRound(BigDecimal quantity, long factor) {
        return quantity.multiply(BigDecimal.valueOf(factor))
                .setScale(0, RoundingMode.HALF_EVEN)
                .longValueExact();
    }

    private void requireMatch(Matcher component) {
        if (!component.find()) {
            throw createSyntaxError();
        }
    }

    private LockstepException createSyntaxError() {
        return LockstepException.format(ErrorCode.INVALID_DATETIME_FORMAT, "invalid interval=\"%s\"", text);
    }
}
