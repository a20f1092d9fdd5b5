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
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
    void readsTimestampsBeforeARestoreUnlessRowsWereDeletedSince() {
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
        assertThatThrownBy(() -> readRows(1)).hasMessageContaining("older than the oldest readable timestamp");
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
