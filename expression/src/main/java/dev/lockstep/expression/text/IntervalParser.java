package dev.lockstep.expression.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.TemporalField;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses intervals in PostgreSQL's verbose form, the SQL standard's form and ISO 8601's form with designators. Fractions
 * are doubles, so that they round as in PostgreSQL.
 */
final class IntervalParser {
    private static final Pattern TOKEN = Pattern.compile(
            "\\G[\\s\\p{Punct}&&[^-+.]]*+([a-z]++(?![-./])|[-+]\\s*+\\d[-\\d:.]*+|\\d++:[\\d:.]*+|\\d++-[-\\d]*+|[\\d.]++)");
    private static final Pattern TIME =
            Pattern.compile("(?<first>\\d+):(?<second>\\d+)(?::(?<third>\\d+))?(?<fraction>\\.\\d*)?");
    private static final Pattern YEARS_AND_MONTHS = Pattern.compile("(\\d+)-(\\d+)");
    private static final Pattern QUANTITY = Pattern.compile("(?=\\.?\\d)(\\d*)(\\.\\d*)?");
    private static final Pattern ISO_COMPONENT = Pattern.compile("\\G(t?)([-+]?(?:\\d+\\.?\\d*|\\.\\d+))([ymwdhs])");
    private static final CharMatcher IGNORED = CharMatcher.inRange('\t', '~')
            .and(CharMatcher.noneOf("-+."))
            .and(CharMatcher.forPredicate(character -> !Character.isLetterOrDigit(character)));
    private static final int MAX_TEXT_LENGTH = 256;

    private final String text;
    private final Set<TemporalField> seenUnits = EnumSet.noneOf(TemporalField.class);
    private int months;
    private int days;
    private long micros;

    private IntervalParser(String text) {
        this.text = text;
    }

    static Interval parse(String text) {
        IntervalParser parser = new IntervalParser(text);
        String normalized = Ascii.toLowerCase(text.strip());
        try {
            if (normalized.length() > MAX_TEXT_LENGTH) {
                throw parser.createSyntaxError();
            } else if (normalized.startsWith("p")) {
                parser.parseIso(normalized.substring(1));
            } else {
                parser.parseTokens(normalized);
            }
            return new Interval(parser.months, parser.days, parser.micros);
        } catch (ArithmeticException | NumberFormatException exception) {
            throw new LockstepException(
                    ErrorCode.DATETIME_OUT_OF_RANGE,
                    "interval field value out of range: " + TextInput.quoteValue(text));
        }
    }

    private void parseIso(String input) {
        boolean isTimePart = false;
        for (MatchResult component : splitInput(input, ISO_COMPONENT)) {
            isTimePart |= !component.group(1).isEmpty();
            String designator = component.group(3);
            double quantity = Double.parseDouble(component.group(2));
            addQuantity(
                    (long) quantity,
                    quantity % 1,
                    TemporalField.getByName(designator.equals("m") && !isTimePart ? "month" : designator));
        }
    }

    /** Reads from the right, so that each number takes the unit after it. A number before hours or a time counts days. */
    private void parseTokens(String input) {
        TemporalField unit = TemporalField.SECOND;
        boolean isNegated = false;
        for (MatchResult match :
                splitInput(IGNORED.trimTrailingFrom(input), TOKEN).reversed()) {
            String token = match.group(1);
            if (token.equals("ago")) {
                isNegated = true;
                // No number may directly precede it.
                unit = TemporalField.EPOCH;
            } else if (Character.isLetter(token.charAt(0))) {
                unit = TemporalField.findByName(token).orElseThrow(this::createSyntaxError);
            } else {
                boolean hasSign = token.startsWith("-") || token.startsWith("+");
                unit = addNumber(hasSign ? token.substring(1).strip() : token, token.startsWith("-") ? -1 : 1, unit);
            }
        }
        if (seenUnits.isEmpty()) {
            throw createSyntaxError();
        } else if (isNegated) {
            months = Math.negateExact(months);
            days = Math.negateExact(days);
            micros = Math.negateExact(micros);
        }
    }

    /** Adds an unsigned token, and returns the unit of a number that directly precedes it. */
    private TemporalField addNumber(String token, int sign, TemporalField unit) {
        if (token.contains(":")) {
            addTime(matchToken(token, TIME), sign);
            return TemporalField.DAY;
        } else if (token.contains("-")) {
            Matcher fields = matchToken(token, YEARS_AND_MONTHS);
            long yearMonths = (long) Integer.parseInt(fields.group(1)) * DateTimes.MONTHS_PER_YEAR;
            addQuantity(sign * (yearMonths + parseAtMost(fields.group(2), 11)), 0, TemporalField.MONTH);
            return TemporalField.MONTH;
        }
        Matcher quantity = matchToken(token, QUANTITY);
        addQuantity(
                Long.parseLong((sign < 0 ? "-0" : "0") + quantity.group(1)),
                sign * parseFraction(quantity.group(2)),
                unit);
        return unit == TemporalField.HOUR ? TemporalField.DAY : unit;
    }

    /** Two fields with a fraction are minutes and seconds. */
    private void addTime(Matcher time, int sign) {
        boolean hasHours = time.group("third") != null || time.group("fraction") == null;
        String seconds = Objects.requireNonNullElse(time.group(hasHours ? "third" : "second"), "0");
        // As in PostgreSQL, a time replaces the fraction of a day that follows it.
        micros = 0;
        addQuantity(hasHours ? sign * Long.parseLong(time.group("first")) : 0, 0, TemporalField.HOUR);
        addQuantity(sign * parseAtMost(time.group(hasHours ? "second" : "first"), 59), 0, TemporalField.MINUTE);
        addQuantity(sign * parseAtMost(seconds, 60), 0, TemporalField.SECOND);
        addQuantity(sign * (long) Math.rint(parseFraction(time.group("fraction")) * 1e6), 0, TemporalField.MICROSECOND);
        markSeen(TemporalField.MILLISECOND);
    }

    /** Fractions of years round to months; fractions of months, weeks and days carry into the smaller fields. */
    private void addQuantity(long whole, double fraction, TemporalField unit) {
        markSeen(unit);
        if (unit == TemporalField.SECOND && fraction != 0) {
            markSeen(TemporalField.MILLISECOND);
            markSeen(TemporalField.MICROSECOND);
        }
        switch (unit) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR ->
                addMicros(
                        Math.multiplyExact(whole, unit.getFixedLengthMicros()), fraction * unit.getFixedLengthMicros());
            case DAY -> addDays(whole, fraction);
            case WEEK -> addDays(Math.multiplyExact(whole, 7), fraction * 7);
            case MONTH -> {
                months = Math.addExact(months, Math.toIntExact(whole));
                addDays(0, fraction * DateTimes.DAYS_PER_MONTH);
            }
            case YEAR, DECADE, CENTURY, MILLENNIUM -> {
                int unitYears = unit.getLengthMonths() / DateTimes.MONTHS_PER_YEAR;
                months = Math.toIntExact(months
                        + (long) Math.toIntExact(whole) * unit.getLengthMonths()
                        + (long) Math.rint(fraction * unitYears * DateTimes.MONTHS_PER_YEAR));
            }
            default -> throw createSyntaxError();
        }
    }

    private void addDays(long exactDays, double furtherDays) {
        days = Math.toIntExact((long) days + Math.toIntExact(exactDays) + (long) furtherDays);
        addMicros(0, furtherDays % 1 * DateTimes.MICROS_PER_DAY);
    }

    /** Half a microsecond rounds toward zero. */
    private void addMicros(long exactMicros, double furtherMicros) {
        long rounded =
                (long) furtherMicros + (Math.abs(furtherMicros % 1) > 0.5 ? (long) Math.signum(furtherMicros) : 0);
        micros = Math.addExact(Math.addExact(micros, exactMicros), rounded);
    }

    private static double parseFraction(@Nullable String pointAndDigits) {
        return pointAndDigits == null ? 0 : Double.parseDouble("0" + pointAndDigits);
    }

    private static long parseAtMost(String digits, int maxValue) {
        long value = Long.parseLong(digits);
        if (value > maxValue) {
            throw new ArithmeticException("field=%d exceeds %d".formatted(value, maxValue));
        }
        return value;
    }

    private void markSeen(TemporalField unit) {
        if (!seenUnits.add(unit)) {
            throw createSyntaxError();
        }
    }

    private List<MatchResult> splitInput(String input, Pattern part) {
        List<MatchResult> parts = part.matcher(input).results().toList();
        if (parts.isEmpty() || parts.getLast().end() < input.length()) {
            throw createSyntaxError();
        }
        return parts;
    }

    private Matcher matchToken(String token, Pattern pattern) {
        Matcher matcher = pattern.matcher(token);
        if (!matcher.matches()) {
            throw createSyntaxError();
        }
        return matcher;
    }

    private LockstepException createSyntaxError() {
        return TextInput.createSyntaxError(ErrorCode.INVALID_DATETIME_FORMAT, DataType.INTERVAL, text);
    }
}
