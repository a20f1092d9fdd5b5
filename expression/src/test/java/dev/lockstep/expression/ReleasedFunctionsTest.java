package dev.lockstep.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.function.ReleasedFunctions;
import dev.lockstep.expression.text.TextInput;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected results are those of release 0.1.0, and each differs from the current one. */
final class ReleasedFunctionsTest {
    private final ValuePool pool = new ValuePool();

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            POWER;        NUMERIC;     NUMERIC=10|NUMERIC=54501;                             NUMERIC_OUT_OF_RANGE
            ILIKE;        BOOLEAN;     TEXT=b|TEXT=a|TEXT=A;                                 INVALID_ESCAPE_SEQUENCE
            OVERLAY;      TEXT;        TEXT=ab|TEXT=c|INTEGER=11|INTEGER=2147483647;         abc
            EXTRACT;      NUMERIC;     TEXT=j|DATE=1867-09-28;                               INVALID_PARAMETER_VALUE
            TO_TIMESTAMP; TIMESTAMPTZ; DOUBLE=3.955071487803579;                             1970-01-01T00:00:03.955071Z
            TIMEZONE;     TIMESTAMP;   TEXT=UTC+3|TIMESTAMPTZ=2024-10-27 01:30;              INVALID_PARAMETER_VALUE
            SUBTRACT;     TIMESTAMP;   DATE=1873-01-04|INTERVAL=13 mons -106751992 days;     +294148-12-12T04:00:54.775807
            CAST;         REAL;        NUMERIC=1.00000005960464477539062501;                 1.0
            CAST;         DOUBLE;      TEXT=-nan;                                            INVALID_TEXT_REPRESENTATION
            CAST;         DATE;        TEXT=infinity;                                        INVALID_DATETIME_FORMAT
            CAST;         TIMESTAMP;   TEXT=2024-01-01 10:00:60.5;                           DATETIME_OUT_OF_RANGE
            CAST;         TIMESTAMPTZ; TEXT=2024-01-01 10:00 aest;                           INVALID_PARAMETER_VALUE
            CAST;         INTERVAL;    TEXT=5 useconds;                                      INVALID_DATETIME_FORMAT
            """)
    void computesTheResultOfTheFirstRelease(String name, TypeKind resultKind, String operands, String expectedText) {
        List<Expression> arguments =
                Arrays.stream(operands.split("\\|")).map(this::parseOperand).toList();
        Expression expression = name.equals("CAST")
                ? new Cast(arguments.getFirst(), createType(resultKind))
                : new Call(ScalarFunction.valueOf(name), arguments, createType(resultKind));

        assertThat(evaluateToText(expression)).isNotEqualTo(expectedText);
        assertThat(evaluateToText(ReleasedFunctions.substituteCalls(expression)))
                .isEqualTo(expectedText);
    }

    @Test
    void concatenatesBeyondTheCurrentLimit() {
        Expression text = new Literal("x".repeat(9_000_000), DataType.TEXT);
        Expression length = new Call(
                ScalarFunction.LENGTH,
                List.of(new Call(ScalarFunction.CONCATENATE, List.of(text, text), DataType.TEXT)),
                DataType.INTEGER);

        assertThat(evaluateToText(length)).isEqualTo("LIMIT_EXCEEDED");
        assertThat(evaluateToText(ReleasedFunctions.substituteCalls(length))).isEqualTo("18000000");
    }

    private Expression parseOperand(String operand) {
        String[] parts = operand.split("=", 2);
        DataType type = createType(TypeKind.valueOf(parts[0]));
        return new Literal(Values.toObject(TextInput.parse(parts[1], type, pool), type, pool), type);
    }

    private String evaluateToText(Expression expression) {
        return Objects.toString(Values.toObject(Evaluator.evaluateConstant(expression, pool), expression.type(), pool));
    }

    private static DataType createType(TypeKind kind) {
        return new DataType(kind, DataType.UNSPECIFIED, DataType.UNSPECIFIED);
    }
}
