package dev.lockstep.conformance.scalar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.random.Choices;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.testing.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares every function, operator, cast and predicate with a real PostgreSQL, from the SQL text to the exact text of the
 * result, on random boundary values in several time zones.
 */
class ScalarAgreementTest {
    private static final int CASE_COUNT = Integer.getInteger("lockstep.scalar.cases", 70);
    private static final long SEED = Long.getLong("lockstep.scalar.seed", 1);
    private static final String SUBJECTS = System.getProperty("lockstep.scalar.subjects", ".*");
    private static final int REPORTED_COUNT = 5;

    private static Connection connection;

    @BeforeAll
    static void connectToPostgres() throws SQLException {
        PostgresServer server = PostgresServer.getShared();
        connection = server.connect(server.createDatabase());
        try (Statement statement = connection.createStatement()) {
            statement.execute("""
                    CREATE FUNCTION describe_result(query text, zone text) RETURNS text LANGUAGE plpgsql SET TimeZone = 'UTC' AS $$
                    DECLARE result text;
                    BEGIN
                      PERFORM set_config('TimeZone', zone, true);
                      EXECUTE format($q$SELECT concat(replace(pg_typeof(v)::text, 'character varying', 'text'), ' ', CASE WHEN v IS NULL THEN 'NULL' ELSE concat(v) END)
                                        FROM (%s) t (v)$q$, query) INTO result;
                      RETURN result;
                    EXCEPTION WHEN OTHERS THEN RETURN concat('error ', SQLSTATE, ' ', SQLERRM);
                    END $$""");
        }
    }

    @AfterAll
    static void disconnectFromPostgres() throws SQLException {
        connection.close();
    }

    static List<ScalarFunction> listFunctions() {
        return ScalarCaseGenerator.listFunctions();
    }

    static List<String> listForms() {
        return ScalarCaseGenerator.FORMS;
    }

    static Stream<DataType> listCastTargets() {
        return Stream.concat(BoundaryValues.TYPES.stream(), Stream.of(DataType.numeric(4, 3), DataType.varchar(3)));
    }

    @ParameterizedTest
    @MethodSource("listFunctions")
    void callsAgree(ScalarFunction function) throws SQLException {
        compareCases(function.name(), generator -> generator.generateCall(function));
    }

    @ParameterizedTest
    @MethodSource("listForms")
    void formsAgree(String form) throws SQLException {
        compareCases(form, generator -> generator.generateForm(form));
    }

    @ParameterizedTest
    @MethodSource("listCastTargets")
    void castsAgree(DataType target) throws SQLException {
        compareCases(target.toString(), generator -> generator.generateCast(target));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'13/02/2024'::date",
                "'13.02.2024 10:00'::text::timestamptz",
                "'02/13/2024'::date",
                "'13 Feb 2024'::date",
                "'3-Feb-24T02:30'::timestamp",
                "'3-Feb-24 02:30'::timestamp",
                "'Feb-13-2024T10:00'::timestamp",
                "'13/Feb/2024T10:00'::timestamp",
                "'2024.Feb.13T10:00'::timestamp",
                "'13 Feb-2024T10:00'::timestamp",
                "'Feb 13-2024T10:00'::timestamp",
                "'13-2 2024'::text::interval",
                "1 < ALL (ARRAY['2'])",
                "'1'::varchar < ALL (ARRAY['2'])",
                "1 < ALL (ARRAY['2', 3])",
                "trunc('1')",
                "trunc('1', 1)"
            })
    void rejectsExactlyWhatPostgresRejects(String expression) throws SQLException {
        ScalarCase scalarCase = new ScalarCase(expression, List.of(), List.of());
        try (PreparedStatement statement = connection.prepareStatement("SELECT describe_result(?, 'UTC')")) {
            statement.setString(1, scalarCase.toQuery());
            ResultSet results = statement.executeQuery();
            results.next();
            assertThat(scalarCase.evaluate(SqlTimeZone.UTC, false).startsWith("error"))
                    .as("the failure of %s", expression)
                    .isEqualTo(results.getString(1).startsWith("error"));
        }
    }

    @Test
    @KnownBug(id = "T3", failure = "the failure of .* MSK")
    void acceptsARareZoneAbbreviation() throws SQLException {
        rejectsExactlyWhatPostgresRejects("'2024-01-01 10:00 MSK'::timestamptz");
    }

    private static void compareCases(String subject, Function<ScalarCaseGenerator, ScalarCase> generate)
            throws SQLException {
        Assumptions.assumeTrue(subject.matches(SUBJECTS));
        Choices choices = new Choices(SEED * 1_000_003 + subject.hashCode(), 0);
        List<String> mismatches = new ArrayList<>();
        int equalValueCount = 0;
        for (String zone : BoundaryValues.SESSION_ZONES) {
            List<ScalarCase> cases = Stream.generate(() -> generate.apply(new ScalarCaseGenerator(choices)))
                    .limit(CASE_COUNT / BoundaryValues.SESSION_ZONES.size())
                    .toList();
            try (PreparedStatement statement =
                    connection.prepareStatement("SELECT describe_result(query, ?) FROM unnest(?) query")) {
                statement.setString(1, zone);
                statement.setObject(2, cases.stream().map(ScalarCase::toQuery).toArray(String[]::new));
                ResultSet results = statement.executeQuery();
                for (ScalarCase scalarCase : cases) {
                    results.next();
                    String expected = results.getString(1);
                    String actual = scalarCase.evaluate(TimeZoneNames.getSessionZone(zone), results.getRow() % 50 == 1);
                    equalValueCount += expected.equals(actual) && !actual.startsWith("error") ? 1 : 0;
                    if (!Agreement.isAcceptable(scalarCase, expected, actual)) {
                        mismatches.add("%s in %s: expected=%s actual=%s"
                                .formatted(scalarCase.toQuery(), zone, expected, actual)
                                .replace("\n", "\\n"));
                    }
                }
            }
        }
        assertThat(mismatches.stream()
                        .sorted(Comparator.comparingInt(String::length))
                        .limit(REPORTED_COUNT))
                .as("the shortest of %d mismatches of %s with seed=%d", mismatches.size(), subject, SEED)
                .isEmpty();
        assertThat(equalValueCount).as("equal values of %s", subject).isPositive();
    }
}
