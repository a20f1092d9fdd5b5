package dev.lockstep.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.HeapBudget;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.feed.FeedView;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeltaBufferTest {
    private static final int COLUMN_COUNT = 63;

    private final MemoryAccount account = new MemoryAccount("feed buffer memory", 1 << 20);
    private final ValuePool pool = new ValuePool();
    private final Consolidator consolidator = new Consolidator();
    private final DeltaBuffer buffer = new DeltaBuffer(
            new Topic(
                    new FeedView(
                            1,
                            "wide",
                            Collections.nCopies(COLUMN_COUNT, new Column("c", DataType.BIGINT, false)),
                            null),
                    null),
            250,
            0,
            true,
            account);

    private void appendRow(long timestamp, long key, long weight) {
        Batch rows = new Batch(COLUMN_COUNT);
        int rowIndex = rows.addRow(weight);
        rows.getColumn(0)[rowIndex] = key;
        buffer.appendAll(timestamp, rows, consolidator);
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
    void takesTheWholeAccountForOneTimestampButOverflowsWhenMergingMore() {
        IntStream.range(0, 2048).forEach(key -> appendRow(1, key, 1));
        assertThat(buffer.overflow).isNull();
        assertThat(account.getUsedBytes()).isEqualTo(1 << 20);
        appendRow(2, -1, 1);
        assertThat(buffer.overflow.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(buffer.overflow).hasMessageContaining("feed buffer memory=1 MiB");
        assertThat(account.getUsedBytes()).isZero();
    }

    @Test
    void overflowsRetryablyWhenOtherBuffersHoldTheAccount() {
        account.openReservation().setSizeBytes(1 << 19);
        IntStream.range(1, 100).forEach(timestamp -> appendRow(timestamp, timestamp, 1));
        assertThat(buffer.overflow.getCode()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void overflowsRetryablyWhenOtherAccountsHoldTheBudget() {
        HeapBudget budget = new HeapBudget(16 << 20);
        budget.addUsage(() -> 13 << 20);
        account.joinBudget(budget);

        IntStream.range(0, 512).forEach(key -> appendRow(1, key, 1));
        assertThat(buffer.overflow).isNull();
        IntStream.range(512, 2048).forEach(key -> appendRow(1, key, 1));

        assertThat(buffer.overflow).hasMessageContaining("that queries, feeds and uploads share");
        assertThat(buffer.overflow.getCode()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void countsEachOccurrenceOfALongValueBeforeEncoding() {
        long word = TextWords.fromString("x".repeat(200_000), pool);
        IntStream.range(0, 10).forEach(_ -> appendRow(1, word, 1));
        buffer.reserveEncoding(pool, consolidator);
        assertThat(buffer.overflow.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }
}
