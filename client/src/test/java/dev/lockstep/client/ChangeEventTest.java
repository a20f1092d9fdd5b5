package dev.lockstep.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangeEventTest {
    private static final String VIEW_NAME = "parts";
    private static final List<Object> ROW = List.of(7L);

    @Test
    void listsARowAsOftenAsItsWeight() {
        assertThat(createEvent(true, 2).getChanges(VIEW_NAME).toList()).isEqualTo(List.of(ROW, ROW));
    }

    @Test
    void refusesToListARetraction() {
        assertThatIllegalStateException()
                .isThrownBy(createEvent(false, -1).getChanges(VIEW_NAME)::toList)
                .withMessageContaining("weight=-1");
    }

    @Test
    void addsADeltaToACopyAndReplacesItWithASnapshot() {
        Map<List<Object>, Long> weightsByRow = new HashMap<>(Map.of(List.of(8L), 1L, ROW, 2L));

        createEvent(true, 2).applyTo(VIEW_NAME, weightsByRow);
        createEvent(false, 1).applyTo(VIEW_NAME, weightsByRow);

        assertThat(weightsByRow).isEqualTo(Map.of(ROW, 3L));
    }

    private static ChangeEvent createEvent(boolean isSnapshot, long weight) {
        Batch rows = new Batch(1);
        rows.appendRow(new long[] {7}, weight);
        ByteWriter writer = new ByteWriter();
        new ColumnCodec().encodeBatch(rows, new ValuePool(), writer);
        return new ChangeEvent(
                List.of(VIEW_NAME),
                List.of(List.of(new Column("id", DataType.BIGINT, false))),
                new Message.FeedPage(
                        new Cursor(1, 1),
                        isSnapshot,
                        true,
                        List.of(new Message.EncodedRows(0, 1, writer.toByteArray())),
                        List.of()));
    }
}
