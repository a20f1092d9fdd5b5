package dev.lockstep.dataflow.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.dataflow.read.ShardReader;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogIndex;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.memory.MemoryBudget;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ShardIndexesTest {
    private static final TableDefinition TABLE =
            new TableDefinition(1, "t", List.of(new Column("id", DataType.BIGINT, false)), List.of());
    private static final CatalogIndex INDEX =
            new CatalogIndex(2, "i", TABLE.id(), List.of(new CatalogIndex.Key(0, false, false)));
    private static final Catalog CATALOG = Catalog.EMPTY
            .buildNextVersion()
            .putRelation(CatalogTable.of(TABLE))
            .addIndex(INDEX)
            .build();

    @AutoClose
    private final StateStore store = new StateStore(MemoryBudget.createUnlimited());

    /** No base table is open, so the relation is indexed like a view. */
    @Test
    void discardsAnIndexWhoseKeysCannotBeDerived() {
        BaseTables tables = new BaseTables(store, 0, 1);
        ShardReader reader = new ShardReader(store, tables);
        RowTable rows = store.openTable("view", TableLayout.of(1, 0).withVersioning(true));
        reader.setView(TABLE.id(), new ViewSource(rows, List.of(), _ -> {
            throw new IllegalStateException("the keys cannot be derived");
        }));
        ShardIndexes indexes = new ShardIndexes(store, tables, reader);

        for (long timestamp = 1; timestamp <= 2; timestamp++) {
            store.beginStep(timestamp);
            rows.findOrInsert(new long[] {timestamp});
            indexes.finishStep(CATALOG, CATALOG);
        }

        assertThat(indexes.buildSlice()).isFalse();
        assertThat(indexes.collectStatistics())
                .containsExactly(Map.entry(INDEX.id(), new IndexStatistics(0, false, false)));
    }
}
