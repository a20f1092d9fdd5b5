package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableRetention;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.PartQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored shard runs steps before its keyless rows are loaded, and waits for exactly those that a step needs. */
class DeferredPartsTest {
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

    private final ShardConfiguration configuration = ShardConfiguration.of(0, 1);
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final List<byte[]> blobs = new ArrayList<>();
    private PartQueue deferredParts;
    private int loadedPartCount;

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
        restorer.getParts().forEach(part -> restorer.acceptPart(fetchPart(part)));
        shard = restorer.finish();
        deferredParts = restorer.getDeferredParts();
    }

    @Test
    void appendsAndExpiresRowsWhileLaterPartsAreMissing() {
        insertRow(500, "new");
        runStep(500, null);
        assertThat(loadedPartCount).isZero();
        assertThatThrownBy(this::countRows).hasMessageContaining("still being restored");

        runStep(RETENTION_MILLIS + 3, null);
        assertThat(loadedPartCount).isEqualTo(3);

        while (!deferredParts.isComplete()) {
            loadPart();
        }
        runStep(RETENTION_MILLIS + 5, null);
        assertThat(countRows()).isEqualTo(ROW_COUNT + 1 - 5);
    }

    @Test
    void loadsAllPartsForADelete() {
        builder.addChange(ChangeShape.forDeleteWhere(TABLE, Expressions.TRUE));
        runStep(500, null);

        assertThat(countRows()).isZero();
    }

    @Test
    void loadsAllPartsForACatalogChange() {
        runStep(500, CATALOG.buildNextVersion().build());

        assertThat(countRows()).isEqualTo(ROW_COUNT);
    }

    private void insertRow(long timeMillis, String body) {
        builder.addChange(
                ChangeShape.forInsert(TABLE), timeMillis * 1000, TextWords.fromString(body, builder.getPool()));
    }

    private void runStep(long timestamp, Catalog catalog) {
        StepInput input = new StepInput(timestamp, List.of(new InputSegment(0, builder.buildChunk(), 0)), catalog);
        while (shard.needsDeferredParts(input)) {
            loadPart();
        }
        int stageCount = shard.beginStep(input);
        for (int stage = 0; stage < stageCount; stage++) {
            while (shard.needsDeferredParts(stage, List.of())) {
                loadPart();
            }
            shard.runStage(stage, List.of());
        }
        shard.finishStep();
    }

    private void loadPart() {
        deferredParts.acceptPart(fetchPart(deferredParts.getParts().get(loadedPartCount++)));
    }

    private byte[] fetchPart(CheckpointManifest.Part part) {
        return blobs.get(Ints.fromByteArray(part.locator()));
    }

    private int countRows() {
        ReadPage page = shard.read(
                new ReadRequest(TABLE.id(), shard.getTimestamp(), Expressions.TRUE, List.of(0), ReadRequest.START));
        assertThat(page.isLast()).isTrue();
        return page.rowCount();
    }
}
