package dev.lockstep.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The size of an encoded segment is bounded, whatever its changes share in memory. */
class SegmentSizeTest {
    private static final int MAX_EXPECTED_BYTES = 3 << 20;
    private static final TableDefinition TABLE =
            new TableDefinition(1, "notes", List.of(new Column("note", DataType.TEXT, true)), List.of());

    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final ChangeDraft draft = new ChangeDraft(TABLE, builder);

    private void insertNote(int variant, int length) {
        draft.putValue(ChangeDraft.Role.VALUE, 0, variant + "x".repeat(length)).appendInsert();
    }

    @Test
    void countsEachOccurrenceOfAValue() {
        for (int index = 0; !builder.isFull(); index++) {
            insertNote(index % 100, 5000);
        }

        assertThat(builder.buildChunk().getSizeBytes()).isLessThan(MAX_EXPECTED_BYTES);
        assertThat(builder.isFull()).isFalse();
    }

    @Test
    void countsTheConstantsOfRules() {
        for (int index = 0; !builder.isFull(); index++) {
            Expression note = new Literal(index + "x".repeat(5000), DataType.TEXT);
            RowRule rule = new RowRule(List.of(new RowRule.Assignment(0, note)), Expressions.TRUE);
            builder.addChange(ChangeShape.forUpdateWhere(TABLE, rule));
        }

        assertThat(builder.estimateSizeBytes()).isGreaterThan(1 << 20);
        assertThat(builder.buildChunk().getSizeBytes()).isLessThan(MAX_EXPECTED_BYTES);
    }

    @Test
    void doesNotConcatenateSegmentsWhoseDictionariesWouldOverflow() {
        List<ChangeSegment> segments = IntStream.range(0, 70)
                .mapToObj(variant -> {
                    IntStream.range(0, 100).forEach(_ -> insertNote(variant, 1000));
                    return builder.buildChunk();
                })
                .toList();

        assertThat(ChangeSegment.tryConcatenate(segments)).isNull();
        assertThat(ChangeSegment.tryConcatenate(segments.subList(0, 2))).isNotNull();
    }
}
