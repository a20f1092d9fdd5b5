package dev.lockstep.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.CatchUpSteps;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The readable window and the leases of scans are in real time while the timestamps catch up after an outage. */
final class ReadableHistoryTest {
    private static final long START_TIMESTAMP = 1_600_000;
    private static final int ROW_COUNT = 40_000;
    private static final TableDefinition TABLE = TestTables.TABLES.getFirst();

    @AutoClose
    private final LocalEngine engine = new LocalEngine(1, false);

    private long timestamp = START_TIMESTAMP;

    @BeforeEach
    void fillTable() {
        ChangeSegmentBuilder changes = new ChangeSegmentBuilder();
        for (int id = 0; id < ROW_COUNT; id++) {
            changes.addChange(ChangeShape.forInsert(TABLE), id, 0, 0, Words.NULL);
        }
        changes.commitTransaction();
        engine.step(
                timestamp,
                List.of(changes.buildSegment()),
                TestTables.createCatalog(Catalog.EMPTY, PhysicalPlan.EMPTY));
    }

    @Test
    void keepsTheWindowAndThenTheLeaseOfAScan() {
        catchUpForSeconds(60);
        long position = readPage(ReadRequest.START).nextPosition();
        catchUpForSeconds(25);
        assertThat(readPage(position).isLast()).isFalse();

        catchUpForSeconds(35);
        assertThatThrownBy(() -> readPage(position)).hasMessageContaining("older than the oldest readable timestamp");
    }

    @Test
    void endsTheWindowOnceTimestampsFollowTheClockAgain() {
        catchUpForSeconds(10);
        for (int second = 0; second < 56; second++) {
            engine.step(timestamp += 1000, List.of(), null);
        }
        assertThatThrownBy(() -> readPage(ReadRequest.START))
                .hasMessageContaining("older than the oldest readable timestamp");
    }

    /** Sequencers that keep running cross an outage of the workers in smaller steps, on ordinary numbers. */
    @Test
    @KnownBug(id = "R104", failure = "older than the oldest readable timestamp")
    void keepsTheLeaseOfAScanWhileTimestampsCatchUpWithoutAnEpoch() {
        long position = readPage(ReadRequest.START).nextPosition();
        timestamp++;
        for (int count = 0; count < 40; count++) {
            engine.step(timestamp += 2_000, List.of(), null);
        }

        assertThat(readPage(position).isLast()).isFalse();
    }

    private void catchUpForSeconds(int seconds) {
        for (int count = 0; count < 1_000L * seconds / CatchUpSteps.REAL_STEP_MILLIS; count++) {
            engine.step(timestamp += 40_000, List.of(), null);
        }
    }

    private ReadPage readPage(long position) {
        return engine.getShards()
                .getFirst()
                .read(new ReadRequest(TABLE.id(), START_TIMESTAMP, Expressions.TRUE, List.of(0), position));
    }
}
