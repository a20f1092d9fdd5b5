package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanFixtures.createSink;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class DeferredScanTest {
    private static final TableDefinition TABLE = TestTables.TABLES.getFirst();
    private static final int VIEW_ID = 10;

    @Test
    void emitsItsRowsBeforeAnIndexWithAnEarlierDeadlineChanges() {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        addSink(builder, VIEW_ID, addJoin(builder, Operator.RightAccess.EXTENSION));
        PhysicalNode exchanged =
                builder.add(new Operator.Exchange(List.of(1)), addJoin(builder, Operator.RightAccess.UNIQUE));
        addSink(builder, VIEW_ID + 1, exchanged);
        PhysicalPlan plan = builder.build();

        Random random = new Random(1);
        TestTables tables = new TestTables(random, 1);
        ValuePool pool = new ValuePool();
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 2), random)) {
            engine.step(1, List.of(), TestTables.createCatalog(Catalog.EMPTY, plan));
            for (long timestamp = 2; timestamp < 5; timestamp++) {
                tables.insertRow(TABLE, 1, timestamp, 10 * timestamp, null);
                engine.step(timestamp, List.of(tables.buildSegment()), null);
                assertThat(engine.readView(VIEW_ID, timestamp, pool))
                        .containsExactly(List.of(10 * timestamp, timestamp));
            }
        }
    }

    /** Joins two scans of the table by id, into (v, k, id). Each kind of access has its own left scan, and all share the index. */
    private static PhysicalNode addJoin(PhysicalPlanBuilder builder, Operator.RightAccess access) {
        int unusedColumn = access == Operator.RightAccess.EXTENSION ? 3 : 1;
        return builder.add(
                new Operator.Join(JoinKind.INNER, List.of(0), List.of(0), Expressions.TRUE, List.of(1, 4, 0), access),
                builder.addScan(TABLE, List.of(0, 2, unusedColumn)),
                builder.addScan(TABLE, List.of(0, 1)));
    }

    private static void addSink(PhysicalPlanBuilder builder, int viewId, PhysicalNode input) {
        builder.add(createSink(viewId, List.of(number(0), number(1), number(2)), List.of(), false), input);
    }
}
