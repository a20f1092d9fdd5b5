package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanFixtures.createSink;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static dev.lockstep.dataflow.PlanFixtures.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class OffloadedExtremumTest {
    private static final TableDefinition KEYLESS_TABLE = TestTables.TABLES.getLast();
    private static final int VIEW_ID = 10;
    private static final int GROUP_COUNT = 8;
    private static final int ROWS_PER_GROUP = 100;

    /** Neither the keyless table nor the offloaded input rows hold a reference to a label. */
    @Test
    void keepsCachedTextValidAcrossTimestamps() {
        Random random = new Random(1);
        TestTables tables = new TestTables(random, 1);
        ValuePool pool = new ValuePool();
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 2), random)) {
            engine.step(1, List.of(), TestTables.createCatalog(Catalog.EMPTY, createPlan()));
            for (int id = 0; id < ROWS_PER_GROUP; id++) {
                for (long group = 0; group < GROUP_COUNT; group++) {
                    tables.insertRow(KEYLESS_TABLE, id, group, null, formatLabel(group, id));
                }
            }
            engine.step(2, List.of(tables.buildSegment()), null);
            engine.restoreFromCheckpoint(2);

            for (int id = 0; id < ROWS_PER_GROUP - 1; id++) {
                long timestamp = 3L + id;
                tables.deleteRows(KEYLESS_TABLE, id);
                engine.step(timestamp, List.of(tables.buildSegment()), null);

                List<List<Long>> expected = new ArrayList<>();
                for (long group = 0; group < GROUP_COUNT; group++) {
                    expected.add(List.of(group, TextWords.fromString(formatLabel(group, id + 1), pool)));
                }
                assertThat(engine.readView(VIEW_ID, timestamp, pool)).containsExactlyInAnyOrderElementsOf(expected);
            }
        }
    }

    private static PhysicalPlan createPlan() {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        PhysicalNode rows =
                builder.add(new Operator.Exchange(List.of(0)), builder.addScan(KEYLESS_TABLE, List.of(1, 3)));
        AggregateCall minimum = AggregateCall.of(AggregateFunction.MIN, text(1), DataType.TEXT);
        builder.add(
                createSink(VIEW_ID, List.of(number(0), text(1)), List.of(0), false),
                builder.add(new Operator.OrderedAggregate(1, List.of(minimum)), rows));
        return builder.build();
    }

    private static String formatLabel(long group, int id) {
        return "label %03d of group %d".formatted(id, group);
    }
}
