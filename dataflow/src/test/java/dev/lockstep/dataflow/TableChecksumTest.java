package dev.lockstep.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the checksum of shards whose scans run beside random writes with that of other shards, which scan the same rows at rest. */
final class TableChecksumTest {
    private long timestamp;

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("lockstep.seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void dependsOnlyOnTheRows(long seed) {
        Random random = new Random(seed);
        TestSupervisor supervisor = new TestSupervisor();
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 1), random, supervisor)) {
            Catalog catalog = TestTables.createCatalog(Catalog.EMPTY, PhysicalPlan.EMPTY);
            runStep(engine, List.of(), catalog);
            for (TableDefinition table : TestTables.TABLES) {
                runStep(engine, List.of(createInserts(table, 60_000)), null);
            }
            engine.restoreFromCheckpoint(1);
            supervisor.isComparingTables = true;
            TestTables writes = new TestTables(random, 60_000);
            for (int step = 0; step < 10; step++) {
                runStep(engine, List.of(writes.generateSegment(40)), null);
            }
            Expression value = PlanFixtures.literal(7);
            CatalogTable widened =
                    catalog.getTable(1).withAddedColumn(new Column("added", DataType.BIGINT, true), value, value);
            runStep(
                    engine,
                    List.of(),
                    catalog.buildNextVersion().putRelation(widened).build());
            long sum = waitForSum(engine);

            engine.restoreFromCheckpoint(3);

            assertThat(waitForSum(engine)).isEqualTo(sum);
            writes.deleteRows(TestTables.TABLES.getLast(), 0);
            runStep(engine, List.of(writes.buildSegment()), null);
            assertThat(waitForSum(engine)).isNotEqualTo(sum);
        }
    }

    /** The cell of id 0 has overflowed before the addition, and no row has the id 1, so neither addition changes a row. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void coversOverflowedSumsAndMissedUpdates(long id) {
        TestSupervisor supervisor = new TestSupervisor();
        supervisor.isComparingTables = true;
        try (ReplicatedEngine engine = new ReplicatedEngine(ShardConfiguration.of(0, 1), new Random(0), supervisor)) {
            runStep(engine, List.of(), TestTables.createCatalog(Catalog.EMPTY, PhysicalPlan.EMPTY));
            runStep(engine, List.of(createInserts(TestTables.TABLES.getFirst(), 1)), null);
            runStep(engine, List.of(createAddition(0, Long.MAX_VALUE), createAddition(0, Long.MAX_VALUE)), null);
            long earlierSum = waitForSum(engine);

            runStep(engine, List.of(createAddition(id, 1)), null);

            long sum = waitForSum(engine);
            assertThat(sum).isNotEqualTo(earlierSum);
            engine.restoreFromCheckpoint(3);
            assertThat(waitForSum(engine)).isEqualTo(sum);
        }
    }

    private static ChangeSegment createAddition(long id, long amount) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        builder.addChange(
                ChangeShape.forUpdate(TestTables.TABLES.getFirst(), List.of(), List.of(2)),
                id,
                Values.toWord(amount, DataType.BIGINT, builder.getPool()));
        return builder.buildChunk();
    }

    private long waitForSum(ReplicatedEngine engine) {
        Long sum = null;
        while (sum == null) {
            runStep(engine, List.of(), null);
            sum = engine.getShards().stream()
                    .map(shard -> shard.getControl().getVoteChecksum())
                    .reduce(VoteChecksum::addShard)
                    .orElseThrow()
                    .tableSum();
        }
        return sum;
    }

    private void runStep(ReplicatedEngine engine, List<ChangeSegment> segments, @Nullable Catalog catalog) {
        timestamp += VoteChecksum.INTERVAL_MILLIS;
        engine.step(timestamp, segments, catalog);
    }

    private static ChangeSegment createInserts(TableDefinition table, int rowCount) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        ChangeShape shape = ChangeShape.forInsert(table);
        LongStream.range(0, rowCount).forEach(id -> builder.addChange(shape, id, id % 5, 0, Words.NULL));
        return builder.buildChunk();
    }
}
