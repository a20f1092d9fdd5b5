package dev.lockstep.dataflow;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static dev.lockstep.dataflow.PlanFixtures.call;
import static dev.lockstep.dataflow.PlanFixtures.createSink;
import static dev.lockstep.dataflow.PlanFixtures.literal;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.graph.PlanState;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableSummary;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A time window over a keyless table whose unused columns a combine drops, as the optimizer plans it. */
final class TimeWindowCheckpointTest {
    private static final TableDefinition EVENTS = TestTables.TABLES.getLast();
    private static final int VIEW_ID = 10;
    private static final int WINDOW_MILLIS = 100;
    private static final int CHECKPOINT_INTERVAL_MILLIS = 10;

    private final PhysicalPlan plan = createPlan();

    @Test
    void writesOnlyTheChangedPartOfTheWindow() {
        List<Long> totalBytes = measureCheckpointBytes(plan);
        List<Long> tableBytes = measureCheckpointBytes(PhysicalPlan.EMPTY);
        List<Long> windowBytes = IntStream.range(0, totalBytes.size())
                .mapToObj(index -> totalBytes.get(index) - tableBytes.get(index))
                .toList();

        assertThat(windowBytes.stream()
                        .skip(1)
                        .mapToLong(Long::longValue)
                        .average()
                        .orElseThrow())
                .as("the mean increment of windowBytes=%s", windowBytes)
                .isLessThan(windowBytes.getFirst() / 3.0);
    }

    /** Returns the size of each checkpoint during one turnover of a full window. */
    private static List<Long> measureCheckpointBytes(PhysicalPlan measuredPlan) {
        Random random = new Random(1);
        TestTables tables = new TestTables(random, 1);
        List<Long> checkpointBytes = new ArrayList<>();
        try (LocalEngine engine = new LocalEngine(1, false)) {
            engine.step(1, List.of(), TestTables.createCatalog(Catalog.EMPTY, measuredPlan));
            Shard shard = engine.getShards().getFirst();
            CheckpointManifest manifest = null;
            for (long timestamp = 2; timestamp <= 2 * WINDOW_MILLIS; timestamp++) {
                for (int row = 0; row < 500; row++) {
                    tables.insertRow(EVENTS, row, random.nextLong(1L << 40), timestamp + WINDOW_MILLIS, null);
                }
                engine.step(timestamp, List.of(tables.buildSegment()), null);
                if (timestamp >= WINDOW_MILLIS && timestamp % CHECKPOINT_INTERVAL_MILLIS == 0) {
                    CheckpointWriter writer = shard.beginCheckpoint(manifest);
                    List<byte[]> parts = new ArrayList<>();
                    while (!writer.isComplete()) {
                        parts.addAll(writer.writeSlice());
                    }
                    checkpointBytes.add(
                            parts.stream().mapToLong(part -> part.length).sum());
                    manifest = writer.finish(parts);
                    shard.confirmCheckpoint(manifest);
                }
            }
        }
        return checkpointBytes;
    }

    /** Such an entry has a positive step timestamp, and no column for the crossing. */
    @Test
    void expiresALogEntryOfBuild2bbc5462() {
        TestTables tables = new TestTables(new Random(1), 1);
        ShardConfiguration configuration = ShardConfiguration.of(0, 1);
        StateStore store = configuration.createStore();
        try (LocalEngine engine =
                new LocalEngine(List.of(new Shard(configuration, store, PlanState.EMPTY, false)), false)) {
            engine.step(1, List.of(), TestTables.createCatalog(Catalog.EMPTY, plan));
            tables.insertRow(EVENTS, 1, 3L, 50L, null);
            engine.step(2, List.of(tables.buildSegment()), null);
            TableSummary summary = store.listTableSummaries().stream()
                    .filter(table -> table.name().endsWith("log"))
                    .collect(onlyElement());
            RowTable log = store.openTable(summary.name(), summary.layout());
            log.removeAll(new int[] {log.getNextRow(0)}, 1);
            Batch rows = new Batch(2);
            rows.appendRow(new long[] {3, 50_000}, 1);
            ByteWriter writer = new ByteWriter();
            new ColumnCodec().encodeBatch(rows, store.getPool(), writer);
            int[] rowIds = new int[1];
            log.findOrInsertAll(new long[][] {{50}, {2}, {0}}, 1, rowIds);
            log.set(rowIds[0], 3, store.getPool().intern(writer.getArray(), 0, writer.getSize()));

            assertThat(engine.step(49, List.of(), null).getFirst().deltas()).isEmpty();
            Batch delta = engine.step(50, List.of(), null)
                    .getFirst()
                    .deltas()
                    .getFirst()
                    .decodeRows(new ValuePool());

            assertThat(delta.copyRow(0)).containsExactly(3, 3);
            assertThat(delta.getWeight(0)).isEqualTo(-1);
        }
    }

    /** Few distinct rows make equal ones adjacent, and each replica restores the other's increments. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void matchesFromScratchEvaluationThroughDeletesRestoresAndRescalings(long seed) {
        Random random = new Random(seed);
        TestTables tables = new TestTables(random, 1);
        ValuePool pool = new ValuePool();
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 2), random)) {
            engine.step(1, List.of(), TestTables.createCatalog(Catalog.EMPTY, plan));
            for (long timestamp = 2; timestamp <= 2 * WINDOW_MILLIS; timestamp++) {
                for (int count = 0; count < 20; count++) {
                    if (random.nextInt(20) == 0) {
                        tables.deleteRows(EVENTS, random.nextInt(10));
                    }
                    tables.insertRow(EVENTS, random.nextInt(10), random.nextLong(3), timestamp / 8 * 8 + 30, null);
                }
                int shardCount = engine.step(timestamp, List.of(tables.buildSegment()), null)
                        .size();
                assertThat(engine.readView(VIEW_ID, timestamp, pool))
                        .as("timestamp=%d", timestamp)
                        .isEqualTo(new ReferenceEvaluator(plan, tables, timestamp, pool)
                                .getRowsByView()
                                .get(VIEW_ID));
                if (random.nextInt(4) == 0) {
                    engine.restoreFromCheckpoint(random.nextInt(5) > 0 ? shardCount : 1 + random.nextInt(4));
                }
            }
        }
    }

    /** A row is in the view until the timestamp in its column v. The view itself has few distinct rows. */
    private static PhysicalPlan createPlan() {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        PhysicalNode rows = builder.addScan(EVENTS, List.of(0, 1, 2));
        Expression key = call("%", number(0), literal(7));
        for (Operator operator : List.of(
                new Operator.Combine(List.of(number(1), call("*", number(2), literal(1000))), List.of(), false),
                new Operator.TemporalFilter(
                        Operator.Comparison.LESS, new Expression.ColumnReference(1, DataType.TIMESTAMP)),
                new Operator.Project(List.of(key)),
                new Operator.Exchange(List.of(0)),
                createSink(VIEW_ID, List.of(number(0), number(0)), List.of(), false))) {
            rows = builder.add(operator, rows);
        }
        return builder.build();
    }
}
