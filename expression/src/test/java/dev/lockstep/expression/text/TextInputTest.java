package dev.lockstep.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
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
}
