package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.dataflow.InputSegment;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.ShardRestorer;
import dev.lockstep.dataflow.StepInput;
import dev.lockstep.dataflow.TestPartSource;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableRetention;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored shard loads no rows of a large keyless table, and reads only the parts that a step or a scan needs. */
class OffloadedTableTest {
    private static final int ROW_COUNT = 10;
    private static final long RETENTION_MILLIS = 1000;
    private static final TableDefinition TABLE = new TableDefinition(
            1,
            "t",
            List.of(new Column("time", DataType.TIMESTAMP, false), new Column("body", DataType.TEXT, false)),
            List.of());
    private static final Catalog CATALOG = Catalog.EMPTY
            .buildNextVersion()
            .putRelation(
                    CatalogTable.of(TABLE).withRetention(new TableRetention(0, Duration.ofMillis(RETENTION_MILLIS))))
            .build();

    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final List<byte[]> blobs = new ArrayList<>();
    private final TestPartSource source = new TestPartSource(blobs, 4 << 20);
    private final ShardConfiguration configuration = ShardConfiguration.of(0, 1).withPartSource(source);

    @AutoClose
    private Shard shard = new Shard(configuration);

    /** Row number n has the time n and fills a part of its own. */
    @BeforeEach
    void restoreLargeTable() {
        for (int timestamp = 1; timestamp <= ROW_COUNT; timestamp++) {
            insertRow(timestamp, "x".repeat(1 << 20));
            runStep(timestamp, timestamp == 1 ? CATALOG : null);
        }
        CheckpointWriter writer = shard.beginCheckpoint(null);
        while (!writer.isComplete()) {
            blobs.addAll(writer.writeSlice());
        }
        CheckpointManifest manifest = writer.finish(
                IntStream.range(0, blobs.size()).mapToObj(Ints::toByteArray).toList());
        shard.close();
        ShardRestorer restorer = new ShardRestorer(configuration, List.of(manifest));

        shard = restorer.finish();
    }

    @Test
    void appendsAndExpiresRowsWithoutReadingLaterParts() {
        insertRow(500, "new");
        runStep(500, null);
        assertThat(source.getAwaitedReadCount()).isZero();

        runStep(RETENTION_MILLIS + 3, null);
        assertThat(source.getAwaitedReadCount()).isEqualTo(3);

        assertThat(countRows()).isEqualTo(ROW_COUNT + 1 - 3);
        runStep(RETENTION_MILLIS + 5, null);
        assertThat(countRows()).isEqualTo(ROW_COUNT + 1 - 5);
    }

    @Test
    void readsAllPartsForADelete() {
        builder.addChange(ChangeShape.forDeleteWhere(TABLE, Expressions.TRUE));
        runStep(500, null);

        assertThat(countRows()).isZero();
    }

    @Test
    void readsNoPartForACatalogChange() {
        runStep(500, CATALOG.buildNextVersion().build());
        assertThat(source.getAwaitedReadCount()).isZero();

        assertThat(countRows()).isEqualTo(ROW_COUNT);
    }

    @Test
    void readsOnlyTheRunsThatADeleteOrAScanCanMatch() {
        builder.addChange(ChangeShape.forDeleteWhere(TABLE, compareTime(ScalarFunction.EQUAL, 4)));
        runStep(500, null);
        assertThat(source.getAwaitedReadCount()).isOne();

        assertThat(countRows(compareTime(ScalarFunction.GREATER, 8))).isEqualTo(2);
        assertThat(source.getAwaitedReadCount()).isEqualTo(3);
        assertThat(countRows()).isEqualTo(ROW_COUNT - 1);
    }

    private static Expression compareTime(ScalarFunction comparison, long timeMillis) {
        return Calls.bind(
                comparison,
                new Expression.ColumnReference(0, DataType.TIMESTAMP),
                new Expression.Literal(
                        LocalDateTime.ofInstant(Instant.ofEpochMilli(timeMillis), ZoneOffset.UTC), DataType.TIMESTAMP));
    }

    private void insertRow(long timeMillis, String body) {
        builder.addChange(
                ChangeShape.forInsert(TABLE), timeMillis * 1000, TextWords.fromString(body, builder.getPool()));
    }

    private void runStep(long timestamp, Catalog catalog) {
        StepInput input = new StepInput(timestamp, List.of(new InputSegment(0, builder.buildChunk(), 0)), catalog);

        int stageCount = shard.beginStep(input);
        for (int stage = 0; stage < stageCount; stage++) {

            shard.runStage(stage, List.of());
        }
        shard.finishStep();
    }

    private int countRows() {
        return countRows(Expressions.TRUE);
    }

    private int countRows(Expression filter) {
        int rowCount = 0;
        for (long position = ReadRequest.START; position != ReadPage.END; ) {
            ReadPage page = shard.read(new ReadRequest(TABLE.id(), shard.getTimestamp(), filter, List.of(0), position));
            rowCount += page.rowCount();
            position = page.nextPosition();
        }
        return rowCount;
    }
}
