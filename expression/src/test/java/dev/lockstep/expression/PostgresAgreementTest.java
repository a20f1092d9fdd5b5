package dev.lockstep.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import dev.lockstep.core.DataType;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.function.FunctionRegistry;
import dev.lockstep.expression.function.Overload;
import dev.lockstep.expression.value.TemporalField;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every overload, comparison, cast and input form, against a real PostgreSQL. */
class PostgresAgreementTest {
    private static final List<String> FIELDS = Stream.concat(
                    Arrays.stream(TemporalField.values()).map(Enum::name), Stream.of("Years", "nonsense"))
            .toList();
    private static final List<String> ZONES = List.of("UTC", "europe/zurich", "America/New_York", "CET", "Nowhere");
    private static final List<String> LIKE_PATTERNS =
            List.of("", "%", "a%", "%b%", "_", "%a_c", "%\\%", "___", "HELLO%", "%abc%abc");
    private static final List<String> REGULAR_EXPRESSIONS =
            List.of("^a", "b+|bc", "(a)(b)?", "\\s+", "[[:upper:]]", "(", "x*", "^hello.*?,");

    /** StrictMath and the C library may differ in the last two bits. */
    private static final Set<ScalarFunction> TRANSCENDENTAL = Stream.of(
                    "power", "cbrt", "exp", "ln", "log", "sin", "cos", "tan", "asin", "acos", "atan", "atan2")
            .map(name -> ScalarFunction.findBySqlName(name).orElseThrow())
            .collect(Collectors.toSet());

    /** PostgreSQL's equivalents of the functions that have no SQL name. */
    private static final Map<ScalarFunction, String> INTERNAL_TEMPLATES = Map.of(
            ScalarFunction.PARSE_IN_ZONE,
            "parse_in_zone(%s, %s)",
            ScalarFunction.FORMAT_IN_ZONE,
            "format_in_zone(%s, %s)",
            ScalarFunction.SQRT_AT_SCALE,
            "round(sqrt(round(%1$s, 100)), scale(%1$s))",
            ScalarFunction.SHORTEST_DECIMAL,
            "shortest_decimal(%s)",
            ScalarFunction.QUOTE_ELEMENT,
            "left(substr(ARRAY[%1$s]::text, 2), -1) || left(%1$s, 0)",
            ScalarFunction.ELEMENT_COUNT,
            "cardinality(%s::text[])",
            ScalarFunction.ELEMENT_AT,
            "(%s::text[])[%s]",
            ScalarFunction.HAS_ELEMENT,
            "CASE WHEN %2$s IS NOT NULL THEN %2$s = ANY (%1$s::text[]) END",
            ScalarFunction.JOIN_ELEMENTS,
            "array_to_string(%s::text[], %s)",
            ScalarFunction.CONCATENATE_ARRAYS,
            "(%1$s::text[] || %2$s::text[])::text || left(%1$s || %2$s, 0)");

    private static PostgresComparison comparison;

    @BeforeAll
    static void connectToPostgres() throws SQLException {
        comparison = new PostgresComparison();
    }

    @AfterAll
    static void disconnectFromPostgres() throws SQLException {
        comparison.close();
    }

    @BeforeEach
    void resetComparison() {
        comparison.getMismatches().clear();
        comparison.setAgreement(String::equals);
    }

    @AfterEach
    void assertNoMismatches() {
        assertThat(comparison.getMismatches()).isEmpty();
    }

    static Stream<ScalarFunction> getOverloadedFunctions() {
        return Arrays.stream(ScalarFunction.values())
                .filter(function -> !FunctionRegistry.getOverloads(function).isEmpty());
    }

    @ParameterizedTest
    @MethodSource("getOverloadedFunctions")
    void overloadsAgree(ScalarFunction function) throws SQLException {
        for (Overload overload : FunctionRegistry.getOverloads(function)) {
            boolean isApproximate = overload.result() == TypeKind.DOUBLE && TRANSCENDENTAL.contains(function);
            comparison.setAgreement(isApproximate ? PostgresAgreementTest::isWithinTwoUlps : String::equals);
            if (function == ScalarFunction.SHORTEST_DECIMAL) {
                comparison.setAgreement((expected, actual) ->
                        expected.equals(actual) || new BigDecimal(expected).compareTo(new BigDecimal(actual)) == 0);
            }
            List<List<DataType>> typeChoices =
                    overload.parameters().stream().map(SampleValues::getTypes).toList();
            for (List<DataType> types : Lists.cartesianProduct(typeChoices)) {
                List<List<String>> values = IntStream.range(0, types.size())
                        .mapToObj(index -> getArgumentValues(function, types, index))
                        .toList();
                comparison.compare(
                        getSqlTemplate(function, types.size()),
                        Calls.bind(function, createColumns(types)),
                        types,
                        values);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/"})
    void operatorsResolveMixedTypes(String symbol) throws SQLException {
        for (List<DataType> types : Lists.cartesianProduct(getAllTypes(), getAllTypes())) {
            String template = "%s " + symbol + " %s";
            List<List<String>> values = types.stream()
                    .map(type -> types.getFirst().equals(types.getLast())
                            ? SampleValues.getValues(type)
                            : SampleValues.getValues(type).stream().limit(4).toList())
                    .toList();
            compareOrExpectRefusal(template, () -> Calls.bindOperator(symbol, createColumns(types)), types, values);
        }
    }

    @Test
    void castsAgree() throws SQLException {
        comparison.setAgreement((expected, actual) -> expected.equals(actual)
                || (actual.equals("error 0A000") && expected.matches("NaN|-?Infinity|error 22003")));
        List<DataType> targets = new ArrayList<>(getAllTypes());
        targets.addAll(List.of(DataType.numeric(4, 3), DataType.numeric(10, 0), DataType.varchar(3)));
        for (DataType source : getAllTypes()) {
            for (DataType target : targets) {
                compareOrExpectRefusal(
                        "%s::" + target,
                        () -> Coercions.coerce(new ColumnReference(0, source), target, CoercionContext.EXPLICIT),
                        List.of(source),
                        List.of(SampleValues.getValues(source)));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            boolean; TRUE| yes |of|o|2
            smallint; +5| 7 |32768|1.0|-|007
            bigint; 9223372036854775808|-9223372036854775808|1e3|١
            numeric; 1e3|.5|5.|-0.00|1.50E-2|1e200000|1.2.3|1,000|.
            double; 1e400|1e-400|.5e1|inf|-INFINITY|1d|0x|1e15|123456789012345|1e23|5e-324|19796032004871128|1.7976931348623157e308|0.0001|0.00001
            uuid; {A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}|a0eebc999c0b4ef8bb6d6bb9bd380a11|a0eebc99
            date; 2024-2-3|20240203|2024/02/03|Feb 3 2024|February 3, 2024|3-Feb-24|02/13/2024|2023-02-29|0000-01-01|2024-02-03 10:00|epoch|x
            timestamp; 2024-02-03T04:05:06Z|2024-02-03 4:05 PM|2024-02-03 04:05:06.1234567|2024-02-03 24:00:00|2024-02-03 25:00:00|2024-02-03 04:05:06+02|0001-02-03 04:05:06 BC
            timestamptz; 2024-02-03T04:05:06.5+05:30|2024-02-03 04:05:06 -0800|2024-07-03 04:05 Europe/Zurich|2024-02-03 +01|2024-02-03 04:05:06 EST|20240203T040506|Sat, 3 Feb 2024 04:05:06 GMT
            interval; 1.5 years|1.5 mons|1.5 weeks|1-2 3 4:05:06|@ 1 day 2 hours ago|P1Y2M3DT4H5M6.5S|PT-90M|100|1h30m|-1:30|1 day 1 day|1 fortnight|3000000000 days
            """)
    void textInputAgrees(String kindName, String values) throws SQLException {
        DataType type = DataType.of(TypeKind.valueOf(Ascii.toUpperCase(kindName)));
        comparison.setAgreement(
                (expected, actual) -> expected.replace("22015", "22008").equals(actual));
        comparison.compare(
                "%s::" + type,
                new Cast(new ColumnReference(0, DataType.TEXT), type),
                List.of(DataType.TEXT),
                List.of(Splitter.on('|').splitToList(values)));
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 0, 2, 9})
    void roundedQuotientsAndProductsAgree(int digitCount) throws SQLException {
        List<DataType> types = List.of(SampleValues.MONEY, SampleValues.RATE);
        for (String symbol : List.of("/", "*")) {
            Expression result = Calls.bindOperator(symbol, createColumns(types));
            comparison.compare(
                    "round(%s " + symbol + " %s, " + digitCount + ")",
                    Calls.bind(ScalarFunction.ROUND, result, new Literal(digitCount, DataType.INTEGER)),
                    types,
                    types.stream().map(SampleValues::getValues).toList());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"coalesce", "nullif", "greatest", "least", "concat"})
    void conditionalFunctionsAgree(String name) throws SQLException {
        for (DataType type : getAllTypes()) {
            List<DataType> types = List.of(type, type);
            List<String> values = SampleValues.getValues(type);
            comparison.compare(
                    name + "(%s, %s)", Calls.bindFunction(name, createColumns(types)), types, List.of(values, values));
        }
    }

    private static void compareOrExpectRefusal(
            String template, Supplier<Expression> binder, List<DataType> types, List<List<String>> values)
            throws SQLException {
        String probe = template.formatted(
                types.stream().map(type -> "(NULL::" + type + ")").toArray());
        if (comparison.evaluateInPostgres(List.of(probe)).getFirst().startsWith("error 42")) {
            assertThatThrownBy(binder::get, probe)
                    .isInstanceOfSatisfying(
                            LockstepException.class,
                            failure -> assertThat(failure.getCode().getSqlState())
                                    .as(probe)
                                    .startsWith("42"));
        } else {
            comparison.compare(template, binder.get(), types, values);
        }
    }

    private static List<DataType> getAllTypes() {
        return Arrays.stream(TypeKind.values())
                .filter(kind -> kind != TypeKind.UNKNOWN)
                .flatMap(kind -> SampleValues.getTypes(kind).stream())
                .toList();
    }

    private static List<Expression> createColumns(List<DataType> types) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new ColumnReference(index, types.get(index)))
                .toList();
    }

    private static String getSqlTemplate(ScalarFunction function, int argumentCount) {
        if (INTERNAL_TEMPLATES.containsKey(function)) {
            return INTERNAL_TEMPLATES.get(function);
        }
        String name = function.getDisplayName().replace("%", "%%");
        if (function == ScalarFunction.NEGATE || function == ScalarFunction.BIT_NOT) {
            return function == ScalarFunction.NEGATE ? "- %s" : "~ %s";
        }
        if (function == ScalarFunction.REGEXP_LIKE && argumentCount == 3) {
            return "regexp_like(%s, %s, %s)";
        }
        if (!function.isOperator()) {
            return "pg_catalog." + name + "(" + String.join(", ", Collections.nCopies(argumentCount, "%s")) + ")";
        }
        return argumentCount == 2 ? "%s " + name + " %s" : "%s " + name + " like_escape(%s, %s)";
    }

    private static List<String> getArgumentValues(ScalarFunction function, List<DataType> types, int index) {
        boolean isArray = switch (function) {
            case ELEMENT_COUNT, ELEMENT_AT, HAS_ELEMENT, JOIN_ELEMENTS -> index == 0;
            default -> function == ScalarFunction.CONCATENATE_ARRAYS;
        };
        if (isArray) {
            return List.of("{}", "{a}", "{\"\"}", "{NULL,a}", "{NULL}", "{\"a,\"}");
        }
        List<String> defaults = SampleValues.getValues(types.get(index));
        boolean isText = types.get(index).isText();
        return switch (function) {
            case DATE_TRUNC, EXTRACT, DATE_PART, TIMEZONE ->
                isText ? (index == 0 && function != ScalarFunction.TIMEZONE ? FIELDS : ZONES) : defaults;
            case PARSE_IN_ZONE, FORMAT_IN_ZONE ->
                index == 1
                        ? List.of("UTC", "Europe/Zurich", "America/New_York")
                        : isText
                                ? List.of("2024-03-31 02:30", "2024-11-03 01:30", "2024-07-01 12:00+05", "x")
                                : defaults;
            case LIKE, ILIKE ->
                List.of(defaults, LIKE_PATTERNS, List.of("", "\\", "#")).get(index);
            case REGEXP_LIKE, REGEXP_ILIKE, REGEXP_REPLACE ->
                List.of(defaults, REGULAR_EXPRESSIONS, List.of("", "<\\1\\&\\\\\\x>"), List.of("", "g", "gi"))
                        .get(index);
            case REPEAT, LPAD, RPAD, OVERLAY -> isText ? defaults : List.of("-1", "0", "1", "3", "12");
            case POWER, EXP ->
                types.get(index).kind() == TypeKind.NUMERIC
                        ? List.of("0", "1", "-2", "0.5", "1.05", "12", "123.45")
                        : defaults;
            case MAKE_TIMESTAMP -> index == 5 ? List.of("0", "5.25", "61") : List.of("1", "2", "12", "30");
            case TO_CHAR -> isText ? getOutputTemplates(types.getFirst()) : defaults;
            case TO_DATE, TO_TIMESTAMP -> getInputArguments(isText, index);
            default -> defaults;
        };
    }

    private static List<String> getOutputTemplates(DataType type) {
        return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ
                ? List.of(
                        "YYYY-MM-DD\"T\"HH24:MI:SS.US",
                        "Day, FMDD Month YY",
                        "dy MON FMHH12 pm MS",
                        "IYYY-IW-ID \"Q\"Q DDD D",
                        "")
                : List.of("999", "FM999,999.00", "9G999G999D99", "0999.9", "FM990.099", "FM99.99");
    }

    private static List<String> getInputArguments(boolean isText, int index) {
        if (!isText) {
            return List.of("0", "1700000000.25", "-1", "NaN", "1e300");
        }
        return index == 0
                ? List.of("03/02/2024 04:05:06", "3/2/2024 14:5:6", "31/02/2024 00:00:00", "x")
                : List.of("DD/MM/YYYY HH24:MI:SS", "MM/DD/YYYY");
    }

    private static boolean isWithinTwoUlps(String expected, String actual) {
        Double expectedValue = Doubles.tryParse(expected);
        Double actualValue = Doubles.tryParse(actual);
        return expected.equals(actual)
                || (expectedValue != null
                        && actualValue != null
                        && Math.abs(expectedValue - actualValue) <= 2 * Math.ulp(expectedValue));
    }
}
