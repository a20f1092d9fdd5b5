package dev.lockstep.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MissedUpdatesTest {
    private static final TableDefinition FACTS = TestTables.TABLES.getFirst();
    private static final TableDefinition OTHERS = TestTables.TABLES.get(1);
    private static final int LABEL_COLUMN = 3;

    private final ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 3), new Random(1));
    private final ValuePool pool = new ValuePool();
    private final ChangeSegmentBuilder changes = new ChangeSegmentBuilder();
    private final List<ChangeSegment> segments = new ArrayList<>();
    private Catalog catalog = Catalog.EMPTY
            .buildNextVersion()
            .putRelation(CatalogTable.of(FACTS))
            .putRelation(CatalogTable.of(OTHERS))
            .build();
    private long appliedVersion;

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void deletesTheRowsOfADroppedTableAtItsTimestamp() {
        updateAbsentKeys(FACTS, 5, "secret");
        updateAbsentKeys(OTHERS, 2, "x".repeat(5000));
        step(1);
        catalog = catalog.buildNextVersion().removeRelation(FACTS.id()).build();
        updateAbsentKeys(FACTS, 1, "secret");
        step(2);

        assertThat(readRows(1)).hasSize(7);
        assertThat(readRows(2)).hasSize(2).allSatisfy(row -> {
            assertThat(TextWords.toString(row.get(1), pool)).isEqualTo(OTHERS.name());
            assertThat(TextWords.toString(row.get(2), pool)).hasSize(1003).endsWith("x...");
        });
    }

    @Test
    void readsTimestampsBeforeARestore() {
        updateAbsentKeys(FACTS, 20, "a");
        updateAbsentKeys(OTHERS, 2, "b");
        step(1);
        catalog = catalog.buildNextVersion().removeRelation(FACTS.id()).build();
        step(2);
        updateAbsentKeys(OTHERS, 3, "c");
        step(3);
        engine.restoreFromCheckpoint(2);

        assertThat(readRows(3)).hasSize(5);
        assertThat(readRows(2)).hasSize(2);
        assertThat(readRows(1)).hasSize(22);
    }

    /** Each shard needs several pages for the remaining rows and for the deleted ones. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void readsRowsThatWereDeletedBeforeARestoreForAMinute(int shardCount) {
        updateAbsentKeys(FACTS, 60_000, "a");
        updateAbsentKeys(OTHERS, 60_000, "b");
        step(1_000);
        updateAbsentKeys(FACTS, 7, "later than the timestamp");
        step(2_000);
        Multiset<List<Long>> expected = readRows(1_000);
        catalog = catalog.buildNextVersion().removeRelation(FACTS.id()).build();
        step(3_000);
        step(60_000);
        engine.restoreFromCheckpoint(shardCount);

        assertThat(readRows(1_000).equals(expected)).isTrue();
        assertThat(readRows(2_999).size()).isEqualTo(120_007);
        assertThat(readRows(3_000).size()).isEqualTo(60_000);
        step(90_000);
        engine.restoreFromCheckpoint(shardCount);
        assertThat(readRows(89_000).size()).isEqualTo(60_000);
    }

    @Test
    void continuesNoScanOfAnotherCheckpoint() {
        updateAbsentKeys(FACTS, 60_000, "a");
        step(1);
        ReadRequest request = new ReadRequest(
                TableDefinition.MISSED_UPDATES.id(), 1, Expressions.TRUE, List.of(0), ReadRequest.START);
        catalog = catalog.buildNextVersion().removeRelation(FACTS.id()).build();
        step(2);
        for (int shardCount = 1; shardCount <= 2; shardCount++) {
            ReadRequest next = request.withPosition(
                    engine.getShards().getFirst().read(request).nextPosition());
            step(2 + shardCount);
            engine.restoreFromCheckpoint(shardCount);

            assertThatThrownBy(() -> engine.getShards().getFirst().read(next)).hasMessageContaining("repeat the read");
        }
    }

    @Test
    void deletesTheOldestTimestampsBeyondAMillionRowsOfAllShardsAfterARescaling() {
        for (int index = 1; index <= 3; index++) {
            updateAbsentKeys(FACTS, index == 2 ? 900_000 : 100_001, "a");
            step(index * 10_000L);
        }
        step(60_000);
        assertThat(readRows(60_000).size()).as("rows of the last minute").isEqualTo(1_100_002);
        engine.restoreFromCheckpoint(2);
        step(120_000);

        Multiset<Long> timestamps = TreeMultiset.create();
        readRows(120_000).forEach(row -> timestamps.add(row.getFirst()));
        assertThat(timestamps).hasToString("[30000 x 100001]");
    }

    private void updateAbsentKeys(TableDefinition table, int count, String label) {
        ChangeDraft draft = new ChangeDraft(table, changes);
        for (int id = 0; id < count; id++) {
            draft.putWord(ChangeDraft.Role.KEY, 0, id)
                    .putValue(ChangeDraft.Role.VALUE, LABEL_COLUMN, label)
                    .appendUpdate();
            if (changes.isFull()) {
                segments.add(changes.buildChunk());
            }
        }
        changes.commitTransaction();
        segments.add(changes.buildSegment());
    }

    private void step(long timestamp) {
        engine.step(timestamp, List.copyOf(segments), catalog.getVersion() > appliedVersion ? catalog : null);
        appliedVersion = catalog.getVersion();
        segments.clear();
    }

    private Multiset<List<Long>> readRows(long timestamp) {
        return engine.readColumns(TableDefinition.MISSED_UPDATES.id(), List.of(0, 1, 3), timestamp, pool);
    }
}
