package dev.lockstep.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.TransactionHashes;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.query.EmbeddedBackend;
import dev.lockstep.sequencer.ClusterHistory;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer's definition can be older than any that the sequencers retain. */
final class DroppedTablesTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    @ParameterizedTest
    @ValueSource(strings = {"ALTER status SET DEFAULT 'pending'", "ALTER status DROP DEFAULT", "DROP status"})
    void matchesAReplayWithoutTheRetainedDefinition(String action) {
        CatalogTable old =
                execute("CREATE TABLE t (id int, status text DEFAULT 'new')").getTable("t");
        Catalog catalog = CatalogCodec.decode(CatalogCodec.encode(execute("ALTER TABLE t " + action)));

        assertThat(hashInsert(catalog.getTable("t"), 1, catalog))
                .isEqualTo(hashInsert(old, 1, catalog))
                .isNotEqualTo(hashInsert(old, 2, catalog));
        assertThat(DroppedTables.EMPTY.hasAmbiguousTable(Set.of(old.id()), catalog, declareColumns(old.id(), 2)))
                .isTrue();
    }

    /** Release 0.2.0 has encoded this table {@code t (id int, status text)}, whose default it had changed from 'new' to 'pending'. */
    @Test
    void suspectsADefaultThatAnEarlierReleaseHasReplaced() {
        Catalog catalog = CatalogCodec.decode(HexFormat.of()
                .parseHex(
                        "03780163cf484d4c492dd267666564622f494cca49d537746365642c6162ca4c61626464642b2e492c292d6603321998"
                                + "1881220c8c0cff6100280d1638b7f3f4b133b73715302001460037ca1850fc121127"));
        Set<Integer> tableIds = Set.of(catalog.getTable("t").id());
        ClusterHistory upgraded = ClusterHistory.EMPTY.withEpoch(1, 0).withEpoch(2, 1000);

        for (Catalog stored : List.of(catalog, CatalogCodec.decode(CatalogCodec.encode(catalog)))) {
            assertThat(stored.getTable("t")).isEqualTo(catalog.getTable("t"));
            assertThat(DroppedTables.EMPTY.hasUnrecordedDefault(tableIds, 1000, stored, upgraded))
                    .as("whether a replay may have another default")
                    .isTrue();
            assertThat(DroppedTables.EMPTY.hasUnrecordedDefault(tableIds, 1001, stored, upgraded))
                    .as("the same for a write after the upgrade")
                    .isFalse();
        }
        Catalog current = CatalogCodec.decode(CatalogCodec.encode(execute("CREATE TABLE t (id int)")));
        assertThat(DroppedTables.EMPTY.hasUnrecordedDefault(
                        Set.of(current.getTable("t").id()), 1000, current, upgraded))
                .as("the same for a table of this release")
                .isFalse();
    }

    private static PersistentMap<Integer, BitSet> declareColumns(int tableId, int columnCount) {
        BitSet columns = new BitSet();
        columns.set(0, columnCount);
        return PersistentMap.<Integer, BitSet>createEmpty().withValue(tableId, columns);
    }

    private Catalog execute(String script) {
        backend.openSession().executeScript(script, _ -> {});
        return backend.getCachedCatalog();
    }

    private static long hashInsert(CatalogTable table, long id, Catalog catalog) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        new ChangeDraft(table.definition(), () -> new TargetTable(table.definition(), table.defaults()), builder)
                .putValue(ChangeDraft.Role.VALUE, 0, id)
                .appendInsert();
        return TransactionHashes.hashSegment(
                        builder.buildChunk(),
                        tableId -> DroppedTables.EMPTY.getIdentity(tableId, catalog, declareColumns(tableId, 1)))
                .getHashes()[0];
    }
}
