package dev.lockstep.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.feed.FeedView;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeltaBufferTest {
    private static final int COLUMN_COUNT = 63;

    private final ValuePool pool = new ValuePool();
    private final Consolidator consolidator = new Consolidator();
    private final DeltaBuffer buffer = new DeltaBuffer(
            new Topic(
                    new FeedView(
                            1,
                            "wide",
                            Collections.nCopies(COLUMN_COUNT, new Column("c", DataType.BIGINT, false)),
                            null),
                    pool),
            250,
            0,
            true);

    private void appendRow(long timestamp, long key, long weight) {
        Batch rows = buffer.prepareAppend(timestamp, consolidator);
        int rowIndex = rows.addRow(weight);
        rows.getColumn(0)[rowIndex] = key;
    }

    @Test
    void encodesTheIntervalAfterOneWhoseChangesCancelled() {
        appendRow(1, 7, 1);
        appendRow(2, 7, -1);
        assertThat(buffer.encodeRows(ColumnarFormat.INSTANCE, 2, pool, consolidator))
                .isEmpty();
        buffer.reset(2);

        appendRow(3, 7, 1);

        assertThat(buffer.encodeRows(ColumnarFormat.INSTANCE, 3, pool, consolidator))
                .extracting(EncodedRows::rowCount)
                .containsExactly(1);
    }

    @Test
    void takesOneTimestampOfAnySizeButOverflowsWhenMergingMore() {
        int rowCount = (int) (DeltaBuffer.MAX_MERGED_WORD_COUNT / (COLUMN_COUNT + 1)) + 1;
        buffer.getRows().ensureCapacity(rowCount);
        IntStream.range(0, rowCount).forEach(key -> appendRow(1, key, 1));
        assertThat(buffer.hasOverflowed).isFalse();

        appendRow(2, -1, 1);

        assertThat(buffer.hasOverflowed).isTrue();
        assertThat(buffer.getRows().getRowCount()).isEqualTo(1);
    }
}
