package dev.lockstep.dataflow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares feeds, reads and errors with from-scratch evaluation at every timestamp, for random plans on replicated shards,
 * through plan changes, restores and changes of the shard count. {@code -Dlockstep.seedCount} sets the number of plans.
 */
final class RandomPlanTest {
    private static final int TIMESTAMP_COUNT = 30;

    private final ValuePool pool = new ValuePool();
    private final Map<Long, PhysicalPlan> plansByVersion = new HashMap<>(Map.of(0L, PhysicalPlan.EMPTY));
    private final Map<Integer, Multiset<List<Long>>> feedContents = new HashMap<>();
    private final NavigableSet<Integer> sinkNumbers = new TreeSet<>();
    private Map<Integer, Multiset<List<Long>>> previousRows = Map.of();
    private Catalog catalog = Catalog.EMPTY;
    private int nextSinkNumber;
    private RandomPlans.Source source = RandomPlans.Source.ANY;
    private boolean skipsTimestamps;
    private long previousTimestamp;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("lockstep.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("lockstep.seedCount", 120));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void matchesFromScratchEvaluationOfRecursions(long seed) {
        source = RandomPlans.Source.RECURSION;
        matchesFromScratchEvaluation(seed);
    }

    /** As in a pool, the tables are ahead of the operators when the deltas of the skipped timestamps arrive. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void matchesFromScratchEvaluationAfterSkippedTimestamps(long seed) {
        source = RandomPlans.Source.values()[(int) (seed % RandomPlans.Source.values().length)];
        skipsTimestamps = true;
        matchesFromScratchEvaluation(seed);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void matchesFromScratchEvaluation(long seed) {
        Random random = new Random(Hashing.combine(Hashing.SEED, seed));
        TestTables tables = new TestTables(random, random.nextBoolean() ? 8 : 40);
        ShardConfiguration configuration =
                ShardConfiguration.of(0, 1 + random.nextInt(4)).withBackfillRowsPerStep(4 + random.nextInt(30));
        try (ReplicatedEngine engine =
                new ReplicatedEngine(configuration, random, seed % 2 == 0 ? null : new TestSupervisor())) {
            for (long timestamp = 1; timestamp <= TIMESTAMP_COUNT; timestamp++) {
                boolean changesPlan = timestamp == 1 || random.nextInt(7) == 0;
                List<ChangeSegment> segments = Stream.generate(() -> tables.generateSegment(random.nextInt(15)))
                        .limit(random.nextInt(4))
                        .toList();
                if (skipsTimestamps && !changesPlan && random.nextBoolean()) {
                    engine.skipTimestamp(timestamp, segments);
                    continue;
                }
                List<StepOutput> outputs =
                        engine.step(timestamp, segments, changesPlan ? changePlan(seed, random) : null);
                PhysicalPlan plan =
                        requireNonNull(plansByVersion.get(outputs.getFirst().activeCatalogVersion()));
                checkTimestamp(engine, outputs, new ReferenceEvaluator(plan, tables, timestamp, pool));
                if (random.nextInt(8) == 0) {
                    engine.restoreFromCheckpoint(random.nextBoolean() ? outputs.size() : 1 + random.nextInt(4));
                    previousRows = Map.of();
                }
            }
        }
    }

    private Catalog changePlan(long seed, Random random) {
        sinkNumbers.removeIf(_ -> random.nextInt(4) == 0);
        for (int count = sinkNumbers.isEmpty() ? 3 : random.nextInt(3); count > 0; count--) {
            sinkNumbers.add(nextSinkNumber++);
        }
        PhysicalPlan plan = RandomPlans.generatePlan(seed, sinkNumbers, source);
        catalog = TestTables.createCatalog(catalog, plan);
        plansByVersion.put(catalog.getVersion(), plan);
        return catalog;
    }

    private void checkTimestamp(ReplicatedEngine engine, List<StepOutput> outputs, ReferenceEvaluator expected) {
        long timestamp = outputs.getFirst().timestamp();
        List<ViewError> errors = ViewError.combine(
                outputs.stream().flatMap(output -> output.errors().stream()).toList());
        expected.getRowsByView().forEach((viewId, rows) -> {
            String description = "viewId=%d at timestamp=%d".formatted(viewId, timestamp);
            if (errors.contains(new ViewError(viewId, ErrorCode.VIEW_POSTPONED, 1))) {
                assertThat(feedContents).as(description).doesNotContainKey(viewId);
                assertThat(collectDelta(outputs, viewId).getRowCount())
                        .as(description)
                        .isZero();
                return;
            }
            assertThat(errors.stream().filter(error -> error.viewId() == viewId).map(ViewError::code))
                    .as(description)
                    .containsExactlyElementsOf(expected.getErrors(viewId));
            assertThat(engine.readView(viewId, timestamp, pool)).as(description).isEqualTo(rows);
            if (previousRows.containsKey(viewId)) {
                assertThat(engine.readView(viewId, previousTimestamp, pool))
                        .as(description)
                        .isEqualTo(previousRows.get(viewId));
            }
            Batch delta = collectDelta(outputs, viewId);
            Multiset<List<Long>> content = feedContents.get(viewId);
            if (content == null) {
                assertThat(delta.getRowCount()).as(description).isZero();
                feedContents.put(viewId, HashMultiset.create(rows));
            } else {
                ReplicatedEngine.applyRows(delta, content);
                assertThat(content).as(description).isEqualTo(rows);
            }
        });
        previousTimestamp = timestamp;
        previousRows = Map.copyOf(Maps.filterKeys(expected.getRowsByView(), feedContents::containsKey));
    }

    /** Returns a view's delta from all shards, after checking that it is consolidated. */
    private Batch collectDelta(List<StepOutput> outputs, int viewId) {
        Batch delta = new Batch(2);
        outputs.stream()
                .flatMap(output -> output.deltas().stream())
                .filter(part -> part.viewId() == viewId)
                .forEach(part -> delta.appendAll(part.decodeRows(pool)));
        assertThat(IntStream.range(0, delta.getRowCount()).mapToObj(row -> Longs.asList(delta.copyRow(row))))
                .doesNotHaveDuplicates();
        assertThat(IntStream.range(0, delta.getRowCount()).mapToLong(delta::getWeight))
                .doesNotContain(0L);
        return delta;
    }
}
