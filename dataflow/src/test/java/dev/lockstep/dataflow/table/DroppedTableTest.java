package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DroppedTableTest {
    @Test
    void dropsTheExactSumsWithTheirTable() {
        List<Column> columns =
                List.of(new Column("id", DataType.BIGINT, false), new Column("value", DataType.BIGINT, false));
        TableDefinition table = new TableDefinition(1, "t", columns, List.of(0));
        ChangeSegmentBuilder changes = new ChangeSegmentBuilder();
        changes.addChange(ChangeShape.forInsert(table), 1, Long.MAX_VALUE);
        changes.addChange(ChangeShape.forUpdate(table, List.of(), List.of(1)), 1, 1);
        changes.commitTransaction();
        try (TableCluster cluster = new TableCluster(1, CatalogTable.of(table))) {
            cluster.runStep(1, 0, changes.buildSegment());
            assertThat(cluster.listRowTableNames()).contains(OverflowSums.getStateName(table.id()));

            cluster.setTables();

            assertThat(cluster.listRowTableNames()).isEmpty();
        }
    }
}
