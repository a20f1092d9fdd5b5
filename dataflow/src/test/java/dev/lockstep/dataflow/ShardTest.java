package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanFixtures.call;
import static dev.lockstep.dataflow.PlanFixtures.createSink;
import static dev.lockstep.dataflow.PlanFixtures.literal;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static dev.lockstep.dataflow.PlanFixtures.toBigint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.ShardStatistics.OperatorStatistics;
import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.ControlState;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.control.FailureProposal;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.dataflow.graph.BackfillProgress;
import dev.lockstep.dataflow.graph.PlanState;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogArchive;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.plan.physical.Measure;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.testing.KnownBug;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Behavior at sizes that span many chunks: limits, backfill progress, freed state and the work of small updates. */
final class ShardTest {
    private static final TableDefinition FACTS = TestTables.TABLES.getFirst();
    private static final TableDefinition OTHERS = TestTables.TABLES.get(1);
    private static final int JOIN_VIEW = 10;
    private static final int SUM_VIEW = 11;

    private final Random random = new Random(1);
    private final ValuePool pool = new ValuePool();
    private final ChangeSegmentBuilder changes = new ChangeSegmentBuilder();
    private final List<ChangeSegment> segments = new ArrayList<>();
    private Catalog catalog = Catalog.EMPTY;
    private long timestamp;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void explodingViewFailsAloneSurvivesRestoreAndCanBeDropped(boolean exceedsStateLimit) {
        ResourceLimits limits = exceedsStateLimit
                ? new ResourceLimits(50_000, Long.MAX_VALUE, Long.MAX_VALUE)
                : new ResourceLimits(Long.MAX_VALUE, Long.MAX_VALUE, 20_000);
        try (ReplicatedEngine engine =
                new ReplicatedEngine(ShardConfiguration.of(0, 3).withLimits(limits), random)) {
            step(engine, createPlan(builder -> addJoin(builder, Expressions.TRUE), ShardTest::addSum));
            insertRows(FACTS, 0, 500, id -> 0);
            insertRows(OTHERS, 0, 500, id -> 0);
            assertThat(listFailedViews(step(engine, null))).containsExactly(JOIN_VIEW);

            engine.restoreFromCheckpoint(2);
            insertRows(FACTS, 500, 501, id -> 0);
            List<StepOutput> outputs = step(engine, null);
            assertThat(listFailedViews(outputs)).containsExactly(JOIN_VIEW);
            assertThat(outputs.stream()
                            .flatMap(output -> output.deltas().stream())
                            .map(ViewDelta::viewId))
                    .containsExactly(SUM_VIEW);
            assertThat(engine.readView(SUM_VIEW, timestamp, pool)).containsExactly(List.of(0L, 500L * 501 / 2));
            assertThat(engine.readView(JOIN_VIEW, timestamp, pool)).isEmpty();
            // The sum has one group.
            assertThat(sumStatistics(engine.getShards(), OperatorStatistics::rowCount))
                    .isEqualTo(1);

            assertThat(listFailedViews(step(engine, createPlan(ShardTest::addSum))))
                    .isEmpty();
        }
    }

    /** The second plan moves the sum onto an aggregate by key and value, which a new view shares and which exceeds the limit. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void suspendsAnExistingViewOnlyIfTheNewViewOfTheirFailedBackfillRemains(boolean isDropped) {
        int newViewId = SUM_VIEW + 1;
        ShardConfiguration configuration = ShardConfiguration.of(0, 2)
                .withLimits(new ResourceLimits(1_000, Long.MAX_VALUE, Long.MAX_VALUE))
                .withBackfillRowsPerStep(128);
        try (ReplicatedEngine engine = new ReplicatedEngine(configuration, random, new TestSupervisor())) {
            step(engine, createPlan(ShardTest::addSum));
            insertRows(FACTS, 0, 20_000, id -> id % 2);
            step(engine, null);
            List<Integer> failedViewIds = listFailedViews(step(engine, createPlan(builder -> {
                Measure sum = new Measure(Expressions.TRUE, new Measure.Value(number(1)));
                Operator.Combine combine = new Operator.Combine(List.of(number(0), number(1)), List.of(sum), true);
                PhysicalNode groups =
                        builder.add(new Operator.Aggregate(), builder.add(combine, scanByKey(builder, FACTS)));
                for (int viewId : List.of(SUM_VIEW, newViewId)) {
                    builder.add(createSink(viewId, List.of(number(0), number(1)), List.of(), false), groups);
                }
            })));
            while (failedViewIds.isEmpty() && engine.getShards().getFirst().isBackfilling()) {
                failedViewIds = listFailedViews(step(engine, null));
            }
            assertThat(failedViewIds).containsExactly(newViewId);

            engine.restoreFromCheckpoint(2);
            for (int count = 0; count < 200; count++) {
                assertThat(listFailedViews(step(engine, null))).containsExactly(newViewId);
            }
            timestamp += 5_000;
            insertRows(FACTS, 20_000, 20_001, _ -> 0);
            failedViewIds = listFailedViews(step(engine, isDropped ? createPlan(ShardTest::addSum) : null));
            while (engine.getShards().getFirst().isBackfilling()) {
                failedViewIds = listFailedViews(step(engine, null));
            }

            if (isDropped) {
                assertThat(failedViewIds).isEmpty();
                assertThat(engine.readView(SUM_VIEW, timestamp, pool))
                        .containsExactlyInAnyOrder(List.of(0L, 100_010_000L), List.of(1L, 100_000_000L));
            } else {
                assertThat(failedViewIds).containsExactly(SUM_VIEW, newViewId);
            }
        }
    }

    /** A standby's own failure is in no control record, and the primary then refreshes the view and fails it in the backfill. */
    @Test
    void endsARebuildAtItsLoggedFailureDespiteAnEarlierUnloggedOne() {
        TestSupervisor supervisor = new TestSupervisor();
        PhysicalPlan plan = createPlan(ShardTest::addSum);
        catalog = catalog.buildNextVersion()
                .putRelation(new CatalogView(
                        SUM_VIEW,
                        "sums",
                        List.of(),
                        true,
                        new LogicalPlan.ConstantRows(List.of(), List.of()),
                        List.of(),
                        "",
                        List.of(),
                        CatalogView.DEFAULT_HISTORY_RETENTION))
                .build();
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 2), random, supervisor)) {
            step(engine, plan);
            var _ = supervisor.proposeFailure(new FailureProposal(createSumFailure(), true, 0));
            engine.setNextControl(ControlRecord.NONE);
            step(engine, null);
            catalog = catalog.buildNextVersion().resetCreationVersion(SUM_VIEW).build();
            engine.setNextControl(ControlRecord.NONE);
            step(engine, plan);
            assertThat(engine.getShards()).allMatch(Shard::isBackfilling);

            engine.setNextControl(new ControlRecord(List.of(createSumFailure().withId(2)), null, null));

            assertThat(step(engine, null)).allMatch(output -> output.activeCatalogVersion() == catalog.getVersion());
        }
    }

    private ViewFailure createSumFailure() {
        FailureCause cause = new FailureCause(0, timestamp, catalog.getVersion(), "it exceeded a limit", false);
        return new ViewFailure(cause, List.of(SUM_VIEW), Set.of());
    }

    /** A pair takes about 4 microseconds on the supervisor's clock. */
    @ParameterizedTest
    @CsvSource({
        "quadratic work, 3000, 3000, 1, false, true",
        "quadratic work on a busy machine, 1000, 1000, 0.01, false, false",
        "quadratic work in a replay, 1000, 1000, 1, true, false",
        "the fan-out of one row, 300000, 1, 1, false, false"
    })
    void suspendsViewOnlyForSuperlinearCpuTime(
            String description,
            int factCount,
            int otherCount,
            double cpuShare,
            boolean isReplaying,
            boolean isSuspended) {
        TestSupervisor supervisor = new TestSupervisor();
        try (ReplicatedEngine engine = startSlowJoin(supervisor, factCount)) {
            supervisor.cpuShare = cpuShare;
            supervisor.isReplaying = isReplaying;
            insertRows(OTHERS, 0, otherCount, id -> 0);
            assertThat(listFailedViews(step(engine, null)))
                    .as(description)
                    .isEqualTo(isSuspended ? List.of(JOIN_VIEW) : List.of());
            assertThat(engine.readView(SUM_VIEW, timestamp, pool))
                    .containsExactly(List.of(0L, factCount * (factCount - 1L) / 2));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void suspendsLinearWorkThatRepeatsOrIsDropped(boolean isDropped) {
        TestSupervisor supervisor = new TestSupervisor();
        try (ReplicatedEngine engine = startSlowJoin(supervisor, 300_000)) {
            if (isDropped) {
                supervisor.droppedViewIds.add(JOIN_VIEW);
            }
            int stepCount = 0;
            do {
                insertRows(OTHERS, 3 * stepCount, 3 * stepCount + 3, id -> 0);
                stepCount++;
            } while (listFailedViews(step(engine, null)).isEmpty() && stepCount < 10);
            assertThat(stepCount).isEqualTo(isDropped ? 1 : 3);
        }
    }

    @ParameterizedTest
    @CsvSource({"0.7, false", "0.95, true"})
    void keepsARepeatedFanOutWhileTheShardKeepsUp(double busyShare, boolean isSuspended) {
        TestSupervisor supervisor = new TestSupervisor();
        try (ReplicatedEngine engine = startSlowJoin(supervisor, 300_000)) {
            supervisor.nanosPerReading /= 3;
            List<Integer> failedViewIds = List.of();
            for (int tick = 0; tick < 15 && failedViewIds.isEmpty(); tick++) {
                insertRows(OTHERS, 3 * tick, 3 * tick + 3, id -> 0);
                long startNanos = supervisor.getNanos();
                failedViewIds = listFailedViews(step(engine, null));
                timestamp += (long) ((double) (supervisor.getNanos() - startNanos) / 1e6 / busyShare);
            }
            assertThat(failedViewIds).isEqualTo(isSuspended ? List.of(JOIN_VIEW) : List.of());
        }
    }

    /** The view is expensive but within its allowance once compiled, and takes 10 times as long in the interpreter. */
    @Test
    @KnownBug(id = "R64", failure = "the views that a cold JVM suspends")
    void keepsALinearViewWithoutNumericCallsOnAColdJvm() {
        assertThat(runExpensiveFanOut(1)).isEmpty();
        assertThat(runExpensiveFanOut(10))
                .as("the views that a cold JVM suspends")
                .isEmpty();
    }

    private List<Integer> runExpensiveFanOut(int slowdownFactor) {
        catalog = Catalog.EMPTY;
        TestSupervisor supervisor = new TestSupervisor();
        try (ReplicatedEngine engine = startSlowJoin(supervisor, 300_000)) {
            supervisor.nanosPerReading *= 100L * slowdownFactor;
            insertRows(OTHERS, 0, 3, id -> 0);
            return listFailedViews(step(engine, null));
        }
    }

    /** 150 rows with 16 numeric powers each take 150 ms once compiled, and about 10 times as long in the interpreter. */
    @ParameterizedTest
    @CsvSource({"1500, false", "15000, true"})
    void keepsALinearViewOnAColdJvm(long durationMillis, boolean isSuspended) {
        Expression base = Coercions.coerce(number(0), DataType.NUMERIC, CoercionContext.EXPLICIT);
        List<Expression> powers = IntStream.range(0, 16)
                .mapToObj(index ->
                        toBigint(Calls.bindFunction("power", List.of(base, call("/", base, literal(1_000 + index))))))
                .toList();
        PhysicalPlan plan = createPlan(builder -> builder.add(
                createSink(SUM_VIEW, List.of(number(0)), List.of(), false),
                builder.add(
                        new Operator.Exchange(List.of(0)),
                        builder.add(new Operator.Project(powers), builder.addScan(FACTS, List.of(0))))));
        TestSupervisor supervisor = new TestSupervisor();
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 1), random, supervisor)) {
            step(engine, plan);
            while (engine.getShards().getFirst().isBackfilling()) {
                step(engine, null);
            }
            supervisor.nanosPerReading = 1;
            insertRows(FACTS, 100, 250, _ -> 0);
            long startNanos = supervisor.getNanos();
            step(engine, null);
            long readingCountPerReplica = (supervisor.getNanos() - startNanos) / 2;

            supervisor.nanosPerReading = durationMillis * 1_000_000 / readingCountPerReplica;
            insertRows(FACTS, 250, 400, _ -> 0);

            assertThat(listFailedViews(step(engine, null))).hasSize(isSuspended ? 1 : 0);
        }
    }

    /** Each timestamp covers {@code intervalFactor} times the duration of the previous step, in which all shards run in turn. */
    @ParameterizedTest
    @CsvSource({"true, 1.2, false", "true, 0.01, true", "false, 1.2, true"})
    void suspendsAViewInACatchUpOnlyIfItIsSlowerThanTheClock(
            boolean isCatchingUp, double intervalFactor, boolean isSuspended) {
        TestSupervisor supervisor = new TestSupervisor();
        try (ReplicatedEngine engine = startSlowJoin(supervisor, 300_000)) {
            engine.setCatchUpMillis(isCatchingUp ? Integer.MAX_VALUE : 0);
            List<Integer> failedViewIds = List.of();
            for (int index = 0; index < 20 && failedViewIds.isEmpty(); index++) {
                long startNanos = supervisor.getNanos();
                insertRows(OTHERS, 3 * index, 3 * index + 3, id -> 0);
                failedViewIds = listFailedViews(step(engine, null));
                timestamp += (long) (intervalFactor * (double) (supervisor.getNanos() - startNanos) / 1e6);
            }
            assertThat(failedViewIds).isEqualTo(isSuspended ? List.of(JOIN_VIEW) : List.of());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void operatorThatCannotBeBuiltFailsItsViewAlone(boolean isTooWide) {
        PhysicalPlan plan = createPlan(ShardTest::addSum, builder -> {
            List<Measure> sums = IntStream.range(0, isTooWide ? 2_100 : 1)
                    .mapToObj(index -> new Measure(call("=", number(1), literal(index)), new Measure.Value(number(1))))
                    .toList();
            PhysicalNode groups = builder.add(
                    new Operator.Aggregate(),
                    builder.add(new Operator.Combine(List.of(number(0)), sums, true), scanByKey(builder, FACTS)));
            // Only a keyed table can be probed.
            TableDefinition probed = TestTables.TABLES.stream()
                    .filter(table -> table.primaryKey().isEmpty() != isTooWide)
                    .findFirst()
                    .orElseThrow();
            Operator.Join join = new Operator.Join(
                    JoinKind.INNER, List.of(0), List.of(0), Expressions.TRUE, List.of(0), Operator.RightAccess.TABLE);
            PhysicalNode joined = builder.add(join, groups, builder.addScan(probed, List.of(0)));
            builder.add(createSink(JOIN_VIEW, List.of(number(0), number(0)), List.of(), false), joined);
        });
        try (ReplicatedEngine engine =
                new ReplicatedEngine(ShardConfiguration.of(0, 2), random, new TestSupervisor())) {
            step(engine, plan);
            engine.restoreFromCheckpoint(2);
            while (engine.getShards().getFirst().isBackfilling()) {
                step(engine, null);
            }
            insertRows(FACTS, 0, 10, id -> 0);

            assertThat(listFailedViews(step(engine, null))).containsExactly(JOIN_VIEW);
            assertThat(engine.readView(SUM_VIEW, timestamp, pool)).containsExactly(List.of(0L, 45L));
        }
    }

    /** Each step replaces all 1,000 left rows of key 0, so the join stores several versions of each. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changedRightRowMeetsOnlyTheCurrentRowsOfALargeGroup(boolean isRestored) {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        Operator.Join join = new Operator.Join(
                JoinKind.INNER, List.of(0), List.of(0), Expressions.TRUE, List.of(1, 3), Operator.RightAccess.TABLE);
        PhysicalNode pairs = builder.add(join, scanByKey(builder, FACTS), builder.addScan(OTHERS, List.of(0, 1)));
        PhysicalNode exchange = builder.add(new Operator.Exchange(List.of(0)), pairs);
        builder.add(createSink(JOIN_VIEW, List.of(number(0), number(1)), List.of(), false), exchange);
        ToLongFunction<OperatorStatistics> pairCounter = operator ->
                operator.stateName().equals(exchange.fingerprint().toString()) ? operator.inputRowCount() : 0;
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 1), random)) {
            step(engine, builder.build());
            for (int key : List.of(0, 1, 0, 1, 0)) {
                insertRows(FACTS, 0, 1_000, id -> key);
                step(engine, null);
                if (isRestored) {
                    engine.restoreFromCheckpoint(1);
                }
            }
            long oldPairCount = sumStatistics(engine.getShards(), pairCounter);

            insertRows(OTHERS, 0, 1, id -> 7);
            step(engine, null);

            assertThat(sumStatistics(engine.getShards(), pairCounter) - oldPairCount)
                    .isEqualTo(1_000);
            assertThat(engine.readView(JOIN_VIEW, timestamp, pool))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 1_000)
                            .mapToObj(id -> List.of((long) id, 7L))
                            .toList());
        }
    }

    /** Checkpoints of build 2bbc5462 hold the left rows of such a join only for an order comparison. */
    @ParameterizedTest
    @CsvSource({"SEMI, <, 10", "ANTI, >=, 10", "SEMI, <>, 0", "ANTI, <>, 0", "SEMI, =, 0"})
    void joinWithoutComparisonsKeepsItsReleasedStateLayout(JoinKind kind, String comparison, long expectedRowCount) {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        PhysicalNode groups = builder.add(
                new Operator.Aggregate(),
                builder.add(new Operator.Combine(List.of(number(0)), List.of(), true), scanByKey(builder, FACTS)));
        PhysicalNode index = builder.add(new Operator.Index(List.of(0)), builder.addScan(OTHERS, List.of(0, 1)));
        Expression residual =
                call(comparison, number(0), number(groups.valueTypes().size() + 1));
        PhysicalNode joined = builder.add(
                new Operator.Join(kind, List.of(0), List.of(0), residual, List.of(0), Operator.RightAccess.UNIQUE),
                groups,
                index);
        builder.add(createSink(JOIN_VIEW, List.of(number(0), number(0)), List.of(), false), joined);
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 1), random)) {
            step(engine, builder.build());
            insertRows(FACTS, 0, 10, id -> id);
            step(engine, null);

            assertThat(engine.getShards().getFirst().getStatistics().operators())
                    .filteredOn(operator ->
                            operator.stateName().equals(joined.fingerprint().toString()))
                    .extracting(OperatorStatistics::rowCount)
                    .containsExactly(expectedRowCount);
        }
    }

    @Test
    void rebuildsOnlyTheChainedJoinsOfAnEarlierRevision() {
        PhysicalPlan plan = createPlan(builder -> {
            PhysicalNode index = builder.add(new Operator.Index(List.of(0)), builder.addScan(OTHERS, List.of(0, 1)));
            Operator.Join join = new Operator.Join(
                    JoinKind.INNER,
                    List.of(0),
                    List.of(0),
                    Expressions.TRUE,
                    List.of(3, 1),
                    Operator.RightAccess.UNIQUE);
            PhysicalNode input = scanByKey(builder, FACTS);
            for (int viewId : List.of(SUM_VIEW, JOIN_VIEW)) {
                input = builder.add(new Operator.Exchange(List.of(0)), builder.add(join, input, index));
                builder.add(createSink(viewId, List.of(number(0), number(1)), List.of(), false), input);
            }
        });
        try (ReplicatedEngine engine =
                new ReplicatedEngine(ShardConfiguration.of(0, 1), random, new TestSupervisor())) {
            engine.setNextControl(ControlRecord.NONE.withSemantics(new SemanticsVersion(2, "")));

            assertThat(step(engine, plan).getFirst().errors())
                    .singleElement()
                    .matches(error ->
                            error.viewId() == JOIN_VIEW && error.failure().isOutdated());
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1024, true", "16, 1024, true", "1, 1025, false", "32, 1025, false"})
    void activatesSmallViewAtOnceWhateverTheShardCount(int shardCount, int rowCount, boolean isActive) {
        try (ReplicatedEngine engine =
                new ReplicatedEngine(ShardConfiguration.of(0, shardCount), random, new TestSupervisor())) {
            insertRows(FACTS, 0, rowCount, id -> id);
            step(engine, createPlan());
            assertThat(step(engine, createPlan(ShardTest::addSum)))
                    .allMatch(output -> (output.activeCatalogVersion() == catalog.getVersion()) == isActive);
        }
    }

    @Test
    void refusesCheckpointThatLacksState() {
        ShardConfiguration configuration = ShardConfiguration.of(0, 1);
        Catalog views = TestTables.createCatalog(catalog, createPlan(ShardTest::addSum));
        try (StateStore store = new StateStore(pool, configuration.memoryBudget())) {
            CheckpointWriter writer = new CheckpointWriter(
                    store,
                    configuration.getRange(),
                    null,
                    new PlanState(views, null, BackfillProgress.NONE, ControlState.INITIAL)
                            .encode(new CatalogArchive()));
            while (!writer.isComplete()) {
                assertThat(writer.writeSlice()).isEmpty();
            }
            try (ShardRestorer restorer = new ShardRestorer(configuration, List.of(writer.finish(List.of())))) {
                assertThatThrownBy(restorer::finish).hasMessageContainingAll("the checkpoint lacks", "/groups");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"max_operator_heap=4194304", "spill-limit=0"})
    void viewThatExhaustsTheAccountFailsAloneAndReleasesItsHeap(String limit, @TempDir Path directory) {
        boolean limitsHeap = limit.contains("heap");
        try (MemoryBudget budget = MemoryBudget.create(
                        16 << 20, limitsHeap ? 4 << 20 : Long.MAX_VALUE, limitsHeap ? Long.MAX_VALUE : 0, directory);
                LocalEngine engine = new LocalEngine(ShardConfiguration.of(0, 1, budget), false)) {
            catalog = TestTables.createCatalog(
                    catalog, createPlan(builder -> addJoin(builder, Expressions.TRUE), ShardTest::addSum));
            engine.step(1, List.of(), catalog);
            insertRows(FACTS, 0, 1300, id -> 0);
            insertRows(OTHERS, 0, 1300, id -> 0);

            StepOutput output = engine.step(2, segments, null).getFirst();

            assertThat(listFailedViews(List.of(output))).containsExactly(JOIN_VIEW);
            assertThat(output.errors().getFirst().toString()).contains(limit);
            assertThat(output.deltas()).extracting(ViewDelta::viewId).containsExactly(SUM_VIEW);
            assertThat(budget.getHeap().getUsedBytes()).isZero();
        }
    }

    @Test
    @KnownBug(id = "H21", failure = "the memory that the rows take")
    void freesTheMemoryOfDeletedRowsForOtherTables(@TempDir Path directory) {
        try (MemoryBudget budget = MemoryBudget.create(16 << 20, Long.MAX_VALUE, 0, directory);
                LocalEngine engine = new LocalEngine(ShardConfiguration.of(0, 1, budget), false)) {
            insertRows(FACTS, 0, 500_000, id -> id);
            changes.addChange(ChangeShape.forDeleteWhere(FACTS, call(">", number(0), literal(0))));
            changes.commitTransaction();
            segments.add(changes.buildSegment());
            engine.step(1, segments, TestTables.createCatalog(catalog, createPlan()));
            IntStream.rangeClosed(1, 70).forEach(second -> engine.step(1000L * second, List.of(), null));

            assertThat(budget.getResidentBytes() + budget.getSpilledBytes())
                    .as("the memory that the rows take")
                    .isLessThan(16 << 20);
        }
    }

    /** The same expression within one operator is freed after each chunk. */
    @Test
    @KnownBug(id = "H21", failure = "the errors of a view that keeps no text.*spill-limit")
    void freesTheTextThatOneOperatorPassesToTheNext(@TempDir Path directory) {
        Expression id = Coercions.coerce(number(0), DataType.TEXT, CoercionContext.EXPLICIT);
        Expression count = Coercions.coerce(literal(1000), DataType.INTEGER, CoercionContext.EXPLICIT);
        Expression length = toBigint(Calls.bindFunction("length", List.of(PlanFixtures.text(0))));
        PhysicalPlan plan = createPlan(builder -> {
            PhysicalNode texts = builder.add(
                    new Operator.Project(List.of(Calls.bindFunction("repeat", List.of(id, count)))),
                    builder.addScan(FACTS, List.of(0)));
            PhysicalNode lengths = builder.add(new Operator.Project(List.of(length)), texts);
            builder.add(
                    createSink(SUM_VIEW, List.of(number(0)), List.of(), false),
                    builder.add(new Operator.Exchange(List.of(0)), lengths));
        });
        try (MemoryBudget budget = MemoryBudget.create(16 << 20, Long.MAX_VALUE, 0, directory);
                LocalEngine engine = new LocalEngine(ShardConfiguration.of(0, 1, budget), false)) {
            engine.step(1, List.of(), TestTables.createCatalog(catalog, plan));
            insertRows(FACTS, 0, 20_000, _ -> 0);

            assertThat(engine.step(2, segments, null).getFirst().errors())
                    .as("the errors of a view that keeps no text")
                    .extracting(ViewError::getMessage)
                    .isEmpty();
        }
    }

    @Test
    void freesADroppedViewEarlyIfTheAccountIsExhausted(@TempDir Path directory) {
        try (MemoryBudget budget = MemoryBudget.create(16 << 20, Long.MAX_VALUE, 0, directory);
                LocalEngine engine = new LocalEngine(ShardConfiguration.of(0, 1, budget), false)) {
            catalog = TestTables.createCatalog(catalog, createPlan(builder -> addJoin(builder, Expressions.TRUE)));
            engine.step(1, List.of(), catalog);
            insertRows(FACTS, 0, 600, id -> 0);
            insertRows(OTHERS, 0, 600, id -> 0);
            engine.step(2, segments, null);
            engine.step(3, List.of(), TestTables.createCatalog(catalog, createPlan()));
            assertThat(budget.isExhausted()).isTrue();

            for (long timestamp = 10; timestamp < 5000; timestamp += 10) {
                engine.step(timestamp, List.of(), null);
            }

            assertThat(budget.isExhausted()).isFalse();
        }
    }

    @Test
    void backfillReportsProgressAndDroppingFreesState() {
        ShardConfiguration configuration = ShardConfiguration.of(0, 2).withBackfillRowsPerStep(1_500);
        try (ReplicatedEngine engine = new ReplicatedEngine(configuration, random)) {
            insertRows(FACTS, 0, 20_000, id -> id);
            step(engine, createPlan());
            List<Double> progress = new ArrayList<>();
            for (StepOutput output = step(engine, createPlan(ShardTest::addSum)).getFirst();
                    output.activeCatalogVersion() < catalog.getVersion();
                    output = step(engine, null).getFirst()) {
                progress.add(output.backfillProgress());
                insertRows(FACTS, 0, 3_000, id -> id + 1);
                engine.restoreFromCheckpoint(2);
            }
            assertThat(progress).hasSizeBetween(5, 9).isSorted().doesNotHaveDuplicates();
            Multiset<List<Long>> rows = engine.readView(SUM_VIEW, timestamp, pool);
            assertThat(rows)
                    .hasSize(19_999)
                    .contains(List.of(1L, 0L), List.of(3_000L, 5_999L), List.of(19_999L, 19_999L));
            assertThat(engine.getShards()
                            .getFirst()
                            .getStatistics()
                            .relationSizeBytes()
                            .get(SUM_VIEW))
                    .isPositive();

            step(engine, createPlan());
            assertThat(engine.getShards().getFirst().getStatistics().operators())
                    .isEmpty();
            assertThatThrownBy(() -> engine.readView(SUM_VIEW, timestamp, pool)).hasMessageContaining("does not exist");
        }
    }

    /** The limit on examined pairs stands in for a limit on time: a scan of the other side would exceed it. */
    @Test
    void bandJoinExaminesOnlyNearbyRows() {
        int rowCount = 20_000;
        ResourceLimits limits = new ResourceLimits(Long.MAX_VALUE, 10L * rowCount, Long.MAX_VALUE);
        Expression band = Expressions.and(
                call(">=", number(1), call("-", number(3), literal(1))),
                call("<=", number(1), call("+", number(3), literal(1))));
        try (ReplicatedEngine engine =
                new ReplicatedEngine(ShardConfiguration.of(0, 2).withLimits(limits), random)) {
            step(engine, createPlan(builder -> addJoin(builder, band)));
            insertRows(FACTS, 0, rowCount, id -> 0);
            insertRows(OTHERS, 0, rowCount, id -> 0);
            step(engine, null);
            insertRows(FACTS, 0, rowCount / 2, id -> 1);
            assertThat(listFailedViews(step(engine, null))).isEmpty();
            assertThat(engine.readView(JOIN_VIEW, timestamp, pool)).hasSize(3 * rowCount / 2 - 1);
        }
    }

    @Test
    void appendingToLargeWindowEmitsOneRow() {
        PhysicalPlan plan = createPlan(builder -> {
            WindowCall total = new WindowCall(
                    WindowFunction.SUM, List.of(number(1)), WindowFrame.DEFAULT, Calls.getSumType(DataType.BIGINT));
            Operator.Window window =
                    new Operator.Window(List.of(0), List.of(new SortKey(number(1), false, false)), List.of(total));
            PhysicalNode sums = builder.add(window, scanByKey(builder, FACTS));
            builder.add(
                    createSink(SUM_VIEW, List.of(number(0), toBigint(PlanFixtures.column(sums, 2))), List.of(), false),
                    sums);
        });
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 1), random)) {
            insertRows(FACTS, 0, 10_000, id -> 0);
            step(engine, plan);
            insertRows(FACTS, 10_000, 10_001, id -> 0);
            Batch delta = step(engine, null).getFirst().deltas().getFirst().decodeRows(pool);
            assertThat(delta.getRowCount()).isEqualTo(1);
            assertThat(delta.copyRow(0)).containsExactly(0, 10_000L * 10_001 / 2);
        }
    }

    @Test
    void minimumAndTopRowsFollowRepeatedDeletionsOfTheBest() {
        PhysicalPlan plan = createPlan(builder -> {
            List<Expression> columns = List.of(number(0), number(1));
            AggregateCall minimum = AggregateCall.of(AggregateFunction.MIN, number(1), DataType.BIGINT);
            Operator.TopK second =
                    new Operator.TopK(List.of(0), List.of(new SortKey(number(1), false, false)), 1, 1, false);
            PhysicalNode facts = scanByKey(builder, FACTS);
            builder.add(
                    createSink(20, columns, List.of(0), false),
                    builder.add(new Operator.OrderedAggregate(1, List.of(minimum)), facts));
            builder.add(createSink(21, columns, List.of(), false), builder.add(second, facts));
        });
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 2), random)) {
            insertRows(FACTS, 0, 8_000, id -> 7);
            step(engine, plan);
            for (int first = 0; first < 7_000; ) {
                int next = first + 1 + random.nextInt(random.nextBoolean() ? 3 : 300);
                insertRows(FACTS, first, next, id -> 8 + id);
                step(engine, null);
                first = next;
                assertThat(engine.readView(20, timestamp, pool))
                        .hasSize(first + 1)
                        .contains(List.of(7L, (long) first));
                assertThat(engine.readView(21, timestamp, pool)).containsExactly(List.of(7L, first + 1L));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 2_500})
    void wideRowsAreJoinedOrFailTheirViewAlone(int width) {
        PhysicalPlan plan = createPlan(ShardTest::addSum, builder -> {
            List<Expression> columns = IntStream.range(0, width)
                    .mapToObj(column -> column == 0 ? number(0) : call("+", number(1), literal(column)))
                    .toList();
            PhysicalNode wide = builder.add(new Operator.Combine(columns, List.of(), true), scanByKey(builder, FACTS));
            Operator.Join join = new Operator.Join(
                    JoinKind.INNER,
                    List.of(0),
                    List.of(0),
                    Expressions.TRUE,
                    List.of(0, width - 1),
                    Operator.RightAccess.TABLE);
            PhysicalNode joined = builder.add(join, wide, builder.addScan(OTHERS, List.of(0)));
            builder.add(createSink(JOIN_VIEW, List.of(number(0), number(1)), List.of(), false), joined);
        });
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 2), random)) {
            step(engine, plan);
            for (int key = 0; key < 4; key++) {
                int newKey = key;
                insertRows(FACTS, 0, 60, id -> id < 59 ? newKey : 9);
                step(engine, null);
            }
            insertRows(OTHERS, 0, 4, id -> 0);
            boolean isTooWide = width == 2_500;
            assertThat(listFailedViews(step(engine, null))).hasSize(isTooWide ? 1 : 0);
            assertThat(engine.readView(JOIN_VIEW, timestamp, pool))
                    .hasSize(isTooWide ? 0 : 59)
                    .allMatch(row -> row.getFirst() == 3);
            assertThat(engine.readView(SUM_VIEW, timestamp, pool)).contains(List.of(9L, 59L));
        }
    }

    @Test
    void shardsSelectNewTopKCandidatesAfterEachRescaling() {
        PhysicalPlan plan = createPlan(builder -> {
            Operator.TopK topK =
                    new Operator.TopK(List.of(), List.of(new SortKey(number(1), true, false)), 0, 2, false);
            PhysicalNode candidates = builder.add(topK, builder.addScan(FACTS, List.of(0, 1)));
            builder.add(
                    createSink(JOIN_VIEW, List.of(number(0), number(1)), List.of(), false),
                    builder.add(topK, builder.add(new Operator.Exchange(List.of()), candidates)));
        });
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 1), random)) {
            step(engine, plan);
            int bestId = 99;
            insertRows(FACTS, 0, bestId + 1, id -> id);
            step(engine, null);
            for (int shardCount : new int[] {4, 4, 2, 5, 1}) {
                engine.restoreFromCheckpoint(shardCount);
                insertRows(FACTS, bestId - 2, bestId + 1, id -> 0);
                bestId -= 3;
                step(engine, null);
                assertThat(engine.readView(JOIN_VIEW, timestamp, pool))
                        .containsExactlyInAnyOrder(
                                List.of((long) bestId, (long) bestId), List.of(bestId - 1L, bestId - 1L));
            }
        }
    }

    @Test
    void chainedJoinsOnOneTableCountEachPairOnce() {
        PhysicalPlan plan = createPlan(builder -> {
            Operator.Join join = new Operator.Join(
                    JoinKind.INNER,
                    List.of(0),
                    List.of(0),
                    Expressions.TRUE,
                    List.of(0, 1),
                    Operator.RightAccess.TABLE);
            PhysicalNode others = builder.addScan(OTHERS, List.of(0));
            PhysicalNode joined = builder.add(join, builder.add(join, scanByKey(builder, FACTS), others), others);
            builder.add(createSink(JOIN_VIEW, List.of(number(0), number(1)), List.of(), false), joined);
        });
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 2), random)) {
            insertRows(FACTS, 0, 2, id -> 5);
            step(engine, plan);
            insertRows(OTHERS, 5, 6, id -> 0);
            step(engine, null);
            assertThat(engine.readView(JOIN_VIEW, timestamp, pool))
                    .containsExactlyInAnyOrder(List.of(5L, 0L), List.of(5L, 1L));
        }
    }

    /** {@code -Dlockstep.transactionRows=2000000} with a small heap shows that memory stays bounded. */
    @Test
    void largeTransactionHasTheSameChecksumAtAnyShardCount() {
        int rowCount = Integer.getInteger("lockstep.transactionRows", 100_000);
        Catalog views = TestTables.createCatalog(
                catalog, createPlan(builder -> addJoin(builder, Expressions.TRUE), ShardTest::addSum));
        insertRows(FACTS, 0, rowCount, id -> id / 2);
        insertRows(OTHERS, 0, 1_000, id -> id);
        Set<Long> checksums = new HashSet<>();
        for (int shardCount : new int[] {1, 3}) {
            try (LocalEngine engine = new LocalEngine(shardCount, true)) {
                engine.step(1, List.of(), views);
                List<StepOutput> outputs = engine.step(2, segments, null);
                assertThat(outputs.stream()
                                .flatMap(output -> output.deltas().stream())
                                .mapToInt(ViewDelta::rowCount)
                                .sum())
                        .isEqualTo(rowCount / 2 + 2_000);
                checksums.add(outputs.stream()
                        .mapToLong(output -> output.checksum().sum())
                        .sum());
            }
        }
        assertThat(checksums).hasSize(1);
    }

    @Test
    void rejectsStagesOutOfOrderAndTimestampsThatDoNotIncrease() {
        try (Shard shard = new Shard(ShardConfiguration.of(0, 1))) {
            int stageCount = shard.beginStep(new StepInput(5, List.of(), null));
            assertThatThrownBy(() -> shard.runStage(1, List.of())).hasMessageContaining("stage=1");
            assertThatThrownBy(shard::getStatistics).hasMessageContaining("timestamp=5 is not finished");
            IntStream.range(0, stageCount).forEach(stage -> shard.runStage(stage, List.of()));
            shard.finishStep();
            assertThatThrownBy(() -> shard.beginStep(new StepInput(5, List.of(), null)))
                    .hasMessageContaining("timestamp=5");
        }
    }

    /** A replay with lower limits loses the aggregate before the log says so, and must still activate views as the first run did. */
    @Test
    void activatesViewOverAFailedAggregateAtTheSameTimestamp() {
        List<Boolean> backfillFlags = new ArrayList<>();
        for (long maxStateWords : new long[] {Long.MAX_VALUE, 1000}) {
            ResourceLimits limits = new ResourceLimits(maxStateWords, Long.MAX_VALUE, Long.MAX_VALUE);
            try (ReplicatedEngine engine = new ReplicatedEngine(
                    ShardConfiguration.of(0, 1).withLimits(limits), random, new TestSupervisor())) {
                catalog = Catalog.EMPTY;
                step(engine, createPlan(ShardTest::addSum));
                insertRows(FACTS, 0, 5000, id -> id);
                List<StepOutput> outputs = List.of();
                for (int round = 0; round < 64; round++) {
                    insertRows(FACTS, 5000 + round, 5001 + round, id -> id);
                    engine.setNextControl(ControlRecord.NONE);
                    outputs = step(engine, null);
                }
                assertThat(listFailedViews(outputs)).hasSize(maxStateWords == 1000 ? 1 : 0);

                engine.setNextControl(ControlRecord.NONE);
                step(engine, createPlan(ShardTest::addSum, ShardTest::addSumKeys));
                backfillFlags.add(engine.getShards().getFirst().isBackfilling());
            }
        }
        assertThat(backfillFlags).containsExactly(true, true);
    }

    @Test
    @KnownBug(id = "R19", failure = "the backfill has ended")
    void finishesABackfillWhileOtherViewsAreCreatedAndDropped() {
        try (ReplicatedEngine engine =
                new ReplicatedEngine(ShardConfiguration.of(0, 1).withBackfillRowsPerStep(1000), random)) {
            insertRows(FACTS, 0, 10_000, id -> id);
            step(engine, createPlan());
            long oldVersion = catalog.getVersion();
            for (int round = 0; round < 10; round++) {
                step(
                        engine,
                        round % 2 == 0
                                ? createPlan(ShardTest::addSum)
                                : createPlan(ShardTest::addSum, ShardTest::addSumKeys));
                IntStream.range(0, 4).forEach(_ -> step(engine, null));
            }
            long versionDuringDdl =
                    engine.getShards().getFirst().getActiveCatalog().getVersion();
            IntStream.range(0, 40).forEach(_ -> step(engine, null));
            assertThat(engine.getShards().getFirst().isBackfilling()).isFalse();
            assertThat(versionDuringDdl).as("the backfill has ended").isGreaterThan(oldVersion);
        }
    }

    private ReplicatedEngine startSlowJoin(TestSupervisor supervisor, int factCount) {
        ReplicatedEngine engine = new ReplicatedEngine(
                ShardConfiguration.of(0, 2).withLimits(ResourceLimits.SUPERVISED), random, supervisor);
        step(
                engine,
                createPlan(
                        builder -> addJoin(builder, call("=", call("+", number(1), number(3)), literal(-1))),
                        ShardTest::addSum));
        while (engine.getShards().getFirst().isBackfilling()) {
            step(engine, null);
        }
        insertRows(FACTS, 0, factCount, id -> 0);
        step(engine, null);
        supervisor.nanosPerReading = 30_000_000;
        return engine;
    }

    /** Inserts the rows (id, key of id, id, NULL). */
    private void insertRows(TableDefinition table, int fromId, int toId, IntUnaryOperator keyById) {
        ChangeShape insert = ChangeShape.forInsert(table);
        for (int id = fromId; id < toId; id++) {
            changes.addChange(insert, id, keyById.applyAsInt(id), id, Words.NULL);
            if (changes.isFull()) {
                segments.add(changes.buildChunk());
            }
        }
        changes.commitTransaction();
        segments.add(changes.buildSegment());
    }

    private List<StepOutput> step(ReplicatedEngine engine, @Nullable PhysicalPlan plan) {
        if (plan != null) {
            catalog = TestTables.createCatalog(catalog, plan);
        }
        List<StepOutput> outputs = engine.step(++timestamp, List.copyOf(segments), plan == null ? null : catalog);
        segments.clear();
        return outputs;
    }

    private static List<Integer> listFailedViews(List<StepOutput> outputs) {
        List<ViewError> errors = ViewError.combine(
                outputs.stream().flatMap(output -> output.errors().stream()).toList());
        assertThat(errors).allMatch(error -> error.code() == ErrorCode.LIMIT_EXCEEDED);
        return Lists.transform(errors, ViewError::viewId);
    }

    private static long sumStatistics(List<Shard> shards, ToLongFunction<OperatorStatistics> statistic) {
        return shards.stream()
                .flatMap(shard -> shard.getStatistics().operators().stream())
                .mapToLong(statistic)
                .sum();
    }

    @SafeVarargs
    private static PhysicalPlan createPlan(Consumer<PhysicalPlanBuilder>... views) {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        for (Consumer<PhysicalPlanBuilder> view : views) {
            view.accept(builder);
        }
        return builder.build();
    }

    /** The pairs of values of the facts and the others with one key. */
    private static void addJoin(PhysicalPlanBuilder builder, Expression residual) {
        Operator.Join join = new Operator.Join(
                JoinKind.INNER, List.of(0), List.of(0), residual, List.of(1, 3), Operator.RightAccess.MULTIMAP);
        PhysicalNode pairs = builder.add(join, scanByKey(builder, FACTS), scanByKey(builder, OTHERS));
        builder.add(
                createSink(JOIN_VIEW, List.of(number(0), number(1)), List.of(), false),
                builder.add(new Operator.Exchange(List.of(0)), pairs));
    }

    /** The sum of the facts' values by key. */
    private static void addSum(PhysicalPlanBuilder builder) {
        PhysicalNode sums = addSumAggregate(builder);
        builder.add(
                createSink(SUM_VIEW, List.of(number(0), toBigint(PlanFixtures.column(sums, 2))), List.of(0), true),
                sums);
    }

    /** Another view of the aggregate of {@link #addSum}. */
    private static void addSumKeys(PhysicalPlanBuilder builder) {
        builder.add(createSink(SUM_VIEW + 1, List.of(number(0)), List.of(0), false), addSumAggregate(builder));
    }

    private static PhysicalNode addSumAggregate(PhysicalPlanBuilder builder) {
        Measure sum = new Measure(Expressions.TRUE, new Measure.Value(number(1)));
        PhysicalNode combined =
                builder.add(new Operator.Combine(List.of(number(0)), List.of(sum), true), scanByKey(builder, FACTS));
        return builder.add(new Operator.Aggregate(), combined);
    }

    private static PhysicalNode scanByKey(PhysicalPlanBuilder builder, TableDefinition table) {
        return builder.add(new Operator.Exchange(List.of(0)), builder.addScan(table, List.of(1, 2)));
    }
}
