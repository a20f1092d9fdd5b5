package dev.lockstep.conformance.scalar;

import com.google.common.primitives.Doubles;
import dev.lockstep.expression.value.SqlTimeZone;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides whether a result is PostgreSQL's, or one of the refusals and roundings that docs/functions.md lists. */
final class Agreement {
    private static final Pattern TRANSCENDENTAL_CALL =
            Pattern.compile("\"(pow|cbrt|exp|ln|log|a?sin|a?cos|a?tan).*|.* \\^ .*|\\|\\|/.*");
    private static final Pattern CUBE_ROOT_CALL = Pattern.compile("(?:\"cbrt\"|\\|\\|/)(.*)");

    /** Each pattern matches {@code query => expected => actual}. */
    private static final List<Pattern> ACCEPTED_DIFFERENCES = Stream.of(
                    // The same SQLSTATE; for invalid text and for invalid statements, the same class.
                    ".* => error (\\w{5}) .* => error \\1 .*",
                    ".* => error (22\\w{3} .*\"|2200C).* => error 22.*",
                    ".* => error 42.* => error 42.*",
                    // Lockstep refuses the statement before it meets PostgreSQL's error.
                    ".* => error .* => error 0A000 .*",
                    ".* => error 22.* => error (42804 IN types|42883 operator does not exist: unknown - ).*",
                    // A NULL or infinite argument hides an error in another argument, in either system.
                    ".*NULL.* => error 22.* => [\\w ]+ NULL",
                    ".*nonsense.* => numeric NULL => error 22023 .*",
                    "(?=.*infinity).*Nowhere.* => [\\w ]+ -?infinity => error 22023 .*",
                    // Patterns that PostgreSQL rejects depending on its matching algorithm.
                    ".* => error (22025 LIKE pattern must not end|2201B .* too complex).*",
                    // Refusals, and ranges in which PostgreSQL wraps around.
                    ".*(NaN|[Ii]nfinity)'.* => error 0A000 numeric value .*",
                    "SELECT \"to_char\".*::(smallint|integer|bigint|numeric|real|double|interval).* => error 0A000 .*",
                    "SELECT \"to_char\".*(TM|TZ).* => error 0A000 .*",
                    ".*substring.*\\\\[1-9].* => error 0A000 .*",
                    ".* - .* => interval -?\\d{9} days .* => error 22008 .*",
                    "SELECT \"timezone\".* => error 0A000 .*",
                    "SELECT \"width_bucket\".* => integer -2147483648 => error 22003 .*",
                    ".* IN .* => error 42804 IN types text .*",
                    "SELECT \"timezone\".*2562047788 hours.* => error 22008 .*",
                    ".* => numeric (NaN|-?Infinity|-?\\d{2607,}.*) => error 0A000 .*",
                    "SELECT \"age\".*infinity.* => error 0A000 .*",
                    "SELECT \"timezone\"\\('[^']*[ .][^']*',.* => error 22023 .*",
                    ".* => timestamp [a-z ]+2942[4-7]\\d-.* => error 22008 .*")
            .map(pattern -> Pattern.compile(pattern, Pattern.DOTALL))
            .toList();

    private Agreement() {}

    static boolean isAcceptable(ScalarCase scalarCase, String expected, String actual) {
        String comparison = String.join(" => ", scalarCase.toQuery(), expected, actual);
        return expected.equals(actual)
                || (TRANSCENDENTAL_CALL.matcher(scalarCase.expression()).matches()
                        && isWithinTolerance(scalarCase, expected, actual))
                || ACCEPTED_DIFFERENCES.stream()
                        .anyMatch(pattern -> pattern.matcher(comparison).matches());
    }

    private static boolean isWithinTolerance(ScalarCase scalarCase, String expected, String actual) {
        Double expectedValue = parseDouble(expected);
        Double actualValue = parseDouble(actual);
        return expectedValue != null
                && actualValue != null
                && (Math.abs(expectedValue - actualValue) <= 2 * Math.ulp(expectedValue)
                        || isMoreExactCubeRoot(scalarCase, expectedValue, actualValue));
    }

    /** glibc's {@code cbrt} can be more than two units away from the exact root. */
    private static boolean isMoreExactCubeRoot(ScalarCase scalarCase, double expected, double actual) {
        Matcher call = CUBE_ROOT_CALL.matcher(scalarCase.expression());
        if (!call.matches()) {
            return false;
        }
        ScalarCase operand = new ScalarCase(
                "(%s)::double precision".formatted(call.group(1)), scalarCase.types(), scalarCase.values());
        BigDecimal cube = new BigDecimal(parseDouble(operand.evaluate(SqlTimeZone.UTC, false)));
        return new BigDecimal(actual)
                        .pow(3)
                        .subtract(cube)
                        .abs()
                        .compareTo(
                                new BigDecimal(expected).pow(3).subtract(cube).abs())
                < 0;
    }

    private static Double parseDouble(String result) {
        return Doubles.tryParse(result.replace("double precision ", ""));
    }
}
