package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanFixtures.call;
import static dev.lockstep.dataflow.PlanFixtures.createSink;
import static dev.lockstep.dataflow.PlanFixtures.literal;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static dev.lockstep.dataflow.PlanFixtures.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Pools;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.PreparedPlan;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays the adoption of a plan whose deltas exceed this shard's heap, so that the failures of the prepared plan are logged only afterward. */
final class ReplayedReplacementTest {
    private static final TableDefinition TABLE = TestTables.TABLES.getFirst();
    private static final List<Integer> VIEW_IDS = List.of(10, 11, 12, 13, 14, 15);
    private static final int ROW_COUNT = 1000;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 6, 10, 20})
    void servesEachViewWithItsNewRowsOrNotAtAll(int preparationStepCount, @TempDir Path spillDirectory) {
        MemoryBudget budget = MemoryBudget.create(Long.MAX_VALUE, 8 << 20, Long.MAX_VALUE, spillDirectory);
        try (SupervisedShard worker = new SupervisedShard(ShardConfiguration.of(0, 1, budget))) {
            Catalog base = TestTables.createCatalog(Catalog.EMPTY, createPlan(0));
            worker.runStep(null, base);
            TestTables tables = new TestTables(new Random(1), 1);
            for (int id = 0; id < ROW_COUNT; id++) {
                tables.insertRow(TABLE, id, 0L, 0L, id + "x".repeat(1000));
                if (id % 100 == 99) {
                    worker.runStep(tables.buildSegment(), null);
                }
            }
            PreparedPlan plan =
                    new PreparedPlan(2, Map.of(Pools.DEFAULT, createPlan(1)), List.of(), VIEW_IDS, Long.MAX_VALUE);
            Catalog prepared = base.buildNextVersion().build().withPreparedPlan(plan);
            for (int step = 0; step < preparationStepCount; step++) {
                worker.runStep(null, step == 0 ? prepared : null);
            }

            Catalog adopting = TestTables.createCatalog(prepared, createPlan(1)).withPreparedPlan(null);
            for (int step = 0; step < 3; step++) {
                StepOutput output = worker.runStep(null, step == 0 ? adopting : null);

                Map<Integer, FailureCause> failures = ViewError.listFailures(output.errors());
                assertThat(failures.values()).isNotEmpty().allMatch(FailureCause::isOutdated);
                for (int viewId : VIEW_IDS) {
                    ReadPage page = worker.shard.read(new ReadRequest(
                            viewId,
                            output.timestamp(),
                            call("=", number(1), literal(viewId + 1)),
                            List.of(0),
                            ReadRequest.START));
                    assertThat(failures.containsKey(viewId) || page.rowCount() == ROW_COUNT)
                            .as("viewId=%d", viewId)
                            .isTrue();
                }
            }
        }
    }

    private static PhysicalPlan createPlan(long addend) {
        PhysicalPlanBuilder plan = new PhysicalPlanBuilder();
        PhysicalNode rows = plan.addScan(TABLE, List.of(0, 2, 3));
        for (int viewId : VIEW_IDS) {
            List<Expression> columns = List.of(number(0), call("+", number(1), literal(viewId + addend)), text(2));
            plan.add(createSink(viewId, columns, List.of(), false), rows);
        }
        return plan.build();
    }
}
