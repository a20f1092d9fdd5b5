package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.Test;

class OldMissedUpdatesTest {
    @Test
    @KnownBug(id = "R6", failure = "the rows from before the drop are readable")
    void hasTheRowsFromBeforeADropInAStateOfBuild5d6bf181() {
        try (StateStore store = new StateStore(new ValuePool(), MemoryBudget.createUnlimited())) {
            // That build recorded only the timestamp of a deletion.
            RowTable deletions = store.openTable(
                    "missed_updates/deletions", TableLayout.of(1, 1).withPartitioning(Partitioning.LOCAL));
            deletions.set(deletions.findOrInsert(new long[] {2_000}), 1, 1);
            DeletedMissedUpdates deleted = new DeletedMissedUpdates(store, new BlockCodec());
            assertThat(deleted.isCompleteAfter(2_000)).isTrue();

            assertThat(deleted.isCompleteAfter(1_999))
                    .as("the rows from before the drop are readable")
                    .isTrue();
        }
    }
}
