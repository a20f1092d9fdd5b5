package dev.lockstep.dataflow.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.StatementChanges;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Replicas skip different runs, so a scan whose rows count towards a limit must skip none. */
class MeteredScanTest {
    private static final TableDefinition TABLE =
            new TableDefinition(1, "t", List.of(new Column("id", DataType.BIGINT, false)), List.of());
    private static final int ROW_COUNT = 10;

    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();

    @AutoClose
    private final StateStore store = new StateStore(MemoryBudget.createUnlimited());

    private final BaseTables tables = new BaseTables(store, 0, 1);

    @Test
    void countsTheRowsOfRunsThatNoStatementCanMatch() {
        store.beginStep(1);
        tables.setCatalogs(List.of(Catalog.EMPTY
                .buildNextVersion()
                .putRelation(CatalogTable.of(TABLE))
                .build()));
        LongStream.range(0, ROW_COUNT).forEach(id -> builder.addChange(ChangeShape.forInsert(TABLE), id));
        tables.route(0, builder.buildChunk(), 0, _ -> new ByteWriter());
        tables.apply(_ -> {});
        CheckpointWriter writer = new CheckpointWriter(store, new ShardRange(0, 1), null, new byte[0]);
        List<byte[]> locators = new ArrayList<>();
        while (!writer.isComplete()) {
            locators.addAll(writer.writeSlice());
        }
        store.confirmCheckpoint(writer.finish(locators));

        assertThat(meterDeletes(InputMeter.FREE_SCAN_COUNT + 1))
                .isEqualTo(Map.of(InputMeter.SCAN_COUNTER, (long) ROW_COUNT));
    }

    private Map<Integer, Long> meterDeletes(int statementCount) {
        Expression predicate = Calls.bind(
                ScalarFunction.EQUAL,
                new Expression.ColumnReference(0, DataType.BIGINT),
                new Expression.Literal(-1L, DataType.BIGINT));
        builder.addChange(ChangeShape.forDeleteWhere(TABLE, predicate));
        ChangeList changes = new ChangeList();
        builder.buildChunk().appendTo(changes, new ColumnCodec(), store.getPool());
        TransactionEvaluation transaction = new TransactionEvaluation(Long.MAX_VALUE);
        TableOverlay overlay =
                new TableOverlay(TABLE, new ShardRows(tables.getTable(TABLE.id()), store.getPool()), true);
        overlay.addStatements(
                transaction,
                IntStream.range(0, statementCount)
                        .mapToObj(index -> new StatementChanges(index, changes, changes.computeRows(), 0, 1))
                        .toList(),
                store.getPool());
        overlay.finishStatements();
        return transaction.getInputMeter().getUnitsByCounter();
    }
}
