package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanFixtures.createSink;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The stages of a join with a replicated table. {@link RandomPlanTest} covers its results. */
final class ReplicatedJoinTest {
    private static final TableDefinition FACTS = TestTables.TABLES.getFirst();
    private static final TableDefinition DIMENSION = TestTables.TABLES.get(1);
    private static final int VIEW_ID = 10;
    private static final int MAX_ROW_COUNT = 20;
    private static final int PLANNED_STAGE_COUNT = 5;

    private final Random random = new Random(1);
    private final ValuePool pool = new ValuePool();
    private final TestTables tables = new TestTables(random, 1);
    private final PhysicalPlan plan = createPlan();
    private final ReplicatedEngine engine = new ReplicatedEngine(
            ShardConfiguration.of(0, 3).withLimits(new ResourceLimits(Long.MAX_VALUE, Long.MAX_VALUE, 2000)), random);
    private long timestamp;

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void skipsAStageUnlessTheTableGetsANewKey() {
        insertDimensionRows(0, 5, "a");
        checkStep(PLANNED_STAGE_COUNT);
        checkStep(PLANNED_STAGE_COUNT - 1);

        insertDimensionRows(0, 3, "b");
        tables.deleteRows(DIMENSION, 4);
        checkStep(PLANNED_STAGE_COUNT - 1);

        engine.restoreFromCheckpoint(2);
        insertDimensionRows(4, 5, "a");
        checkStep(PLANNED_STAGE_COUNT - 1);

        insertDimensionRows(5, 6, "a");
        checkStep(PLANNED_STAGE_COUNT);
        checkStep(PLANNED_STAGE_COUNT - 1);
    }

    @Test
    void usesTheExchangeOnceTheTableHasTooManyRows() {
        insertDimensionRows(0, 5, "a");
        checkStep(PLANNED_STAGE_COUNT);
        checkStep(PLANNED_STAGE_COUNT - 1);

        insertDimensionRows(0, 4 * MAX_ROW_COUNT, "a");
        checkStep(PLANNED_STAGE_COUNT);
        engine.restoreFromCheckpoint(3);
        checkStep(PLANNED_STAGE_COUNT);
        insertDimensionRows(0, 10, "b");
        checkStep(PLANNED_STAGE_COUNT);
    }

    @Test
    void doesNotCopyLongValues() {
        insertDimensionRows(0, 5, "a".repeat(1000));
        checkStep(PLANNED_STAGE_COUNT);
        checkStep(PLANNED_STAGE_COUNT);
    }

    @Test
    void shardsAgreeOnTheStagesWhileOnlySomeKnowOfAFailure() {
        insertDimensionRows(0, 5, "a");
        checkStep(PLANNED_STAGE_COUNT);

        for (long id = 100; id < 200; id++) {
            tables.insertRow(FACTS, id, -1L, id, null);
        }
        insertDimensionRows(0, 5, "b");
        List<StepOutput> outputs = engine.step(++timestamp, List.of(tables.buildSegment()), null);
        assertThat(outputs).allMatch(output -> output.errors().size() == 1);
        assertThat(engine.getStageCount()).isEqualTo(PLANNED_STAGE_COUNT - 1);
    }

    private void insertDimensionRows(int fromId, int toId, String label) {
        for (long id = fromId; id < toId; id++) {
            tables.insertRow(DIMENSION, id, null, 100 * timestamp + id, label);
        }
    }

    /** Replaces the facts, runs a timestamp, and checks its stage count and the view. */
    private void checkStep(int expectedStageCount) {
        for (long id = 0; id < 12; id++) {
            tables.insertRow(FACTS, id, id / 2, random.nextLong(8), null);
        }
        Catalog catalog = timestamp == 0 ? TestTables.createCatalog(Catalog.EMPTY, plan) : null;
        engine.step(++timestamp, List.of(tables.buildSegment()), catalog);
        assertThat(engine.getStageCount()).as("timestamp=%d", timestamp).isEqualTo(expectedStageCount);
        assertThat(engine.readView(VIEW_ID, timestamp, pool))
                .isNotEmpty()
                .isEqualTo(new ReferenceEvaluator(plan, tables, timestamp, pool)
                        .getRowsByView()
                        .get(VIEW_ID));
    }

    /** Joins the facts with themselves, which can exceed the limit, and then with the dimension. */
    private static PhysicalPlan createPlan() {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        Operator.Exchange exchange = new Operator.Exchange(List.of(0));
        PhysicalNode facts = builder.add(exchange, builder.addScan(FACTS, List.of(1, 2)));
        PhysicalNode pairs = builder.add(createJoin(List.of(1, 3), Operator.RightAccess.MULTIMAP), facts, facts);
        PhysicalNode joined = builder.add(
                createJoin(List.of(1, 3), Operator.RightAccess.TABLE),
                builder.add(exchange, pairs),
                builder.addScan(DIMENSION, List.of(0, 2, 3)));
        builder.add(
                createSink(VIEW_ID, List.of(number(0), number(1)), List.of(), false),
                builder.add(exchange, builder.addBypass(joined, MAX_ROW_COUNT)));
        return builder.build();
    }

    private static Operator.Join createJoin(List<Integer> outputColumns, Operator.RightAccess access) {
        return new Operator.Join(JoinKind.INNER, List.of(0), List.of(0), Expressions.TRUE, outputColumns, access);
    }
}
