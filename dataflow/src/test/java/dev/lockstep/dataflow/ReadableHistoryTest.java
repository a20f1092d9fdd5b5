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
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The readable window and the leases of scans are in real time while the timestamps catch up after an outage. */
final class ReadableHistoryTest {
    private static final long START_TIMESTAMP = 1_600_000;
    private static final int ROW_COUNT = 40_000;
    private static final TableDefinition TABLE = TestTables.TABLES.getFirst();

    @AutoClose
    private final ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 1), new Random(1));

    private final Shard shard = engine.getShards().getFirst();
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
    void keepsTheLeaseOfAScanWhileTimestampsCatchUpWithoutAnEpoch() {
        long position = readPage(ReadRequest.START).nextPosition();
        catchUpWithoutEpoch(80_000, 5);
        assertThat(readPage(position).isLast()).isFalse();

        catchUpWithoutEpoch(3_600_000, 5);
        assertThat(readPage(position).isLast()).isFalse();
    }

    @Test
    void endsTheWindowIfSlowWorkersCatchUpRepeatedly() {
        for (int count = 0; count < 7; count++) {
            catchUpWithoutEpoch(20_000, 5);
        }

        assertThatThrownBy(() -> readPage(ReadRequest.START))
                .hasMessageContaining("older than the oldest readable timestamp");
    }

    @Test
    void countsTheRealTimeOfSlowCatchUpSteps() {
        catchUpWithoutEpoch(80_000, 1_000);

        assertThatThrownBy(() -> readPage(ReadRequest.START))
                .hasMessageContaining("older than the oldest readable timestamp");
    }

    /** Crosses an outage in steps of 2 s, each of which takes {@code realStepMillis}. */
    private void catchUpWithoutEpoch(long outageMillis, long realStepMillis) {
        for (long wallMillis = timestamp + outageMillis; timestamp < wallMillis; wallMillis += realStepMillis) {
            timestamp += 2_000;
            engine.setCatchUpMillis(wallMillis - timestamp > 2_000 ? wallMillis : 0);
            engine.step(timestamp, List.of(), null);
        }
    }

    private void catchUpForSeconds(int seconds) {
        for (int count = 0; count < 1_000L * seconds / CatchUpSteps.REAL_STEP_MILLIS; count++) {
            engine.step(timestamp += 40_000, List.of(), null);
        }
    }

    private ReadPage readPage(long position) {
        return shard.read(new ReadRequest(TABLE.id(), START_TIMESTAMP, Expressions.TRUE, List.of(0), position));
    }
}
