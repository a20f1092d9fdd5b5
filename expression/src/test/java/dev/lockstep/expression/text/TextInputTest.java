package dev.lockstep.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.SqlTimeZone;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that differs from PostgreSQL or that PostgreSQL lacks. */
class TextInputTest {
    private final ValuePool pool = new ValuePool();

    @ParameterizedTest
    @ValueSource(strings = {"01/02/2024", "1.2.2024", "24-02-13"})
    void rejectsAmbiguousDate(String text) {
        assertThatThrownBy(() -> TextInput.parse(text, DataType.DATE, pool)).hasMessageContainingAll(text, "ambiguous");
    }

    @ParameterizedTest
    @ValueSource(strings = {"13.02.2024", "02/13/2024", "13 feb 2024"})
    void acceptsUnambiguousDateInAnyOrder(String text) {
        assertThat(TextInput.parse(text, DataType.DATE, pool))
                .isEqualTo(LocalDate.of(2024, 2, 13).toEpochDay());
    }

    @Test
    void rejectsInvalidUtf8AndZeroBytes() {
        for (byte[] bytes : List.of(new byte[] {'a', (byte) 0xE9}, new byte[] {'a', 0})) {
            assertThatThrownBy(() -> TextInput.parse(bytes, 0, 2, DataType.TEXT, pool))
                    .hasMessageContaining("UTF8");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "TIMESTAMP, 2024-05-01T09:30:00.25",
        "TIMESTAMPTZ, 1969-12-31T23:59:59Z",
        "INTERVAL, P1Y2M-3DT4H5M6.5S",
        "INTERVAL, PT-1H-30M-0.5S",
        "INTERVAL, PT0S"
    })
    void isoOutputReadsBack(TypeKind kind, String text) {
        ByteWriter writer = new ByteWriter();
        TextOutput.writeIso(
                TextInput.parse(text, DataType.of(kind), pool), DataType.of(kind), SqlTimeZone.UTC, pool, writer);
        assertThat(writer.toByteArray()).asString(UTF_8).isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "20270104-09:15:00",
                "2027-01-04-09:15",
                "04-Jan-2027-09:15:00",
                "20270104-0915",
                "2027/01/13 - 09:15",
                "2027-03-14T13",
                "2027-03-14 T13:00"
            })
    void rejectsATimeThatWouldBeTakenForAZone(String text) {
        Expression cast =
                Coercions.coerce(new ColumnReference(0, DataType.TEXT), DataType.TIMESTAMP, CoercionContext.EXPLICIT);

        assertThatThrownBy(() -> TextInput.parse(text, DataType.TIMESTAMPTZ, pool))
                .hasMessageContainingAll(text, "a time or a zone");
        assertThat(Evaluator.create(cast, pool).evaluate(new long[] {TextWords.fromString(text, pool)}))
                .isEqualTo(Words.fromError(ErrorCode.INVALID_DATETIME_FORMAT));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-04 -05", "2027-01-04 EST5EDT", "20270104 00:00-05", "2027-01-04 UTC+5"})
    void acceptsAZoneAfterADate(String text) {
        assertThat(TextInput.parse(text, DataType.TIMESTAMPTZ, pool))
                .isEqualTo(TextInput.parse("2027-01-04T05:00:00Z", DataType.TIMESTAMPTZ, pool));
    }
}
