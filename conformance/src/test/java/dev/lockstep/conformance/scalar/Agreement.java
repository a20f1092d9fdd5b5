package dev.lockstep.conformance.scalar;

import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides whether a result is PostgreSQL's, or one of the refusals and roundings that docs/functions.md lists. */
final class Agreement {
    private static final Pattern TRANSCENDENTAL_CALL =
            Pattern.compile("\"(pow|cbrt|exp|ln|log|a?sin|a?cos|a?tan).*|.* \\^ .*|\\|\\|/.*");
    private static final String VALUE_OR_DATA_ERROR = "(?!error (?!22)).*";

    /** Each pattern matches {@code query => expected => actual}. */
    private static final List<Pattern> ACCEPTED_DIFFERENCES = Stream.of(
                    // The same SQLSTATE; for invalid text and for invalid statements, the same class.
                    ".* => error (\\w{5}) .* => error \\1 .*",
                    ".* => error (22\\w{3} .*\"|2200C).* => error 22.*",
                    ".* => error 42.* => error 42.*",
                    // Statements with two faults, of which each system reports another, and PostgreSQL's jsonb
                    // operator.
                    ".*(substr\"|ARRAY\\[).* => error 42883 .* => error 22\\w{3} .*",
                    ".* IN .* => error 22\\w{3} .* => error 42804 IN types .*",
                    "SELECT '.*' - .* => error 22P02 invalid input syntax for type json => error 42883 .*",
                    // Calls that only Lockstep resolves.
                    "SELECT \"trunc\".* => error 42725 function trunc\\(unknown\\) .* => " + VALUE_OR_DATA_ERROR,
                    ".* => error 42883 function (log10\\([^)]*,|like\\([^)]*,[^)]*,|ilike\\(|trim\\().* => "
                            + VALUE_OR_DATA_ERROR,
                    ".*ARRAY\\[('|NULL).* => error 42883 operator does not exist: [^:]* text => " + VALUE_OR_DATA_ERROR,
                    // A NULL or infinite argument hides an error in another argument, in either system.
                    ".*NULL.* => error 22.* => [\\w ]+ NULL",
                    ".*nonsense.* => numeric NULL => error 22023 .*",
                    "(?=.*infinity).*Nowhere.* => [\\w ]+ -?infinity => error 22023 .*",
                    ".*Feb-\\d\\dT.* => error 22007 .* => " + VALUE_OR_DATA_ERROR,
                    // Patterns that PostgreSQL rejects depending on its matching algorithm.
                    ".* => error (22025 LIKE pattern must not end|2201B .* too complex).* => " + VALUE_OR_DATA_ERROR,
                    // Refusals, and ranges in which PostgreSQL wraps around.
                    ".*(NaN|[Ii]nfinity)'.* => error 0A000 numeric value .*",
                    "SELECT \"to_char\".*::(smallint|integer|bigint|numeric|real|double|interval).* => error 0A000 .*",
                    "SELECT \"to_char\".*(TM|TZ).* => error 0A000 .*",
                    "(?i).*(nan|inf).*::numeric.* => error (22003|22P02) .* => error 0A000 .*",
                    "(?i).*::numeric.*(nan|inf).* => error (22003|22P02) .* => error 0A000 .*",
                    "SELECT ~ .* => error 42883 .* => error 0A000 function bit_not.*",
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
        if (actual.startsWith("internal error") || actual.startsWith("error XX")) {
            return false;
        }
        String comparison = String.join(" => ", scalarCase.toQuery(), expected, actual);
        return expected.equals(actual)
                || (TRANSCENDENTAL_CALL.matcher(scalarCase.expression()).matches()
                        && areWithinFourUlps(expected, actual))
                || ACCEPTED_DIFFERENCES.stream()
                        .anyMatch(pattern -> pattern.matcher(comparison).matches());
    }

    private static boolean areWithinFourUlps(String expected, String actual) {
        Double expectedValue = Doubles.tryParse(expected.replace("double precision ", ""));
        Double actualValue = Doubles.tryParse(actual.replace("double precision ", ""));
        return expectedValue != null
                && actualValue != null
                && Math.abs(expectedValue - actualValue) <= 4 * Math.ulp(expectedValue);
    }
}
