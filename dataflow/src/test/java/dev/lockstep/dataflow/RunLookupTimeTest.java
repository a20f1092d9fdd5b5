package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanFixtures.createSink;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.ViewGroups;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.PartSource;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads the right table of a join whose left rows are in runs that the memory budget cannot cache. Only reads advance the clock. */
final class RunLookupTimeTest implements PartSource {
    private static final int BATCH_SIZE = 3000;
    private static final int BATCH_COUNT = 6;
    private static final long NANOS_PER_READ = 500_000;
    private static final TableDefinition POSTINGS = createTable(1, List.of());
    private static final TableDefinition ACCOUNTS = createTable(2, List.of(0));

    private final List<byte[]> parts = new ArrayList<>();
    private final TestPartSource source = new TestPartSource(parts, 1);
    private TestSupervisor supervisor;

    @Override
    public long getMinOffloadBytes() {
        return 1;
    }

    @Override
    public Read startRead(Part part, int offset, int length, Predicate<byte[]> isValid) {
        supervisor.advanceClock(NANOS_PER_READ);
        return source.startRead(part, offset, length, isValid);
    }

    @Test
    void suspendsNoViewForTheTimeOfItsLookups(@TempDir Path spillDirectory) {
        MemoryBudget budget = MemoryBudget.create(1, Long.MAX_VALUE, Long.MAX_VALUE, spillDirectory);
        try (SupervisedShard worker =
                new SupervisedShard(ShardConfiguration.of(0, 1, budget).withPartSource(this))) {
            supervisor = worker.supervisor;
            worker.runStep(null, createCatalog());
            worker.runStep(createInserts(POSTINGS, 0, BATCH_SIZE * BATCH_COUNT), null);
            writeCheckpoint(worker.shard);

            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                long startNanos = supervisor.getNanos();
                StepOutput output = worker.runStep(createInserts(ACCOUNTS, batch * BATCH_SIZE, BATCH_SIZE), null);

                assertThat(output.errors()).isEmpty();
                assertThat(output.deltas()).map(ViewDelta::rowCount).containsExactly(BATCH_SIZE);
                assertThat(supervisor.getNanos() - startNanos).isGreaterThanOrEqualTo(BATCH_SIZE * NANOS_PER_READ);
            }
        }
    }

    private void writeCheckpoint(Shard shard) {
        CheckpointWriter writer = shard.beginCheckpoint(null);
        while (!writer.isComplete()) {
            parts.addAll(writer.writeSlice());
        }
        shard.confirmCheckpoint(writer.finish(
                IntStream.range(0, parts.size()).mapToObj(Ints::toByteArray).toList()));
    }

    private static ChangeSegment createInserts(TableDefinition table, int firstId, int count) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        LongStream.range(firstId, firstId + count).forEach(id -> builder.addChange(ChangeShape.forInsert(table), id));
        return builder.buildChunk();
    }

    private static TableDefinition createTable(int id, List<Integer> primaryKey) {
        return new TableDefinition(id, "t" + id, List.of(new Column("id", DataType.BIGINT, false)), primaryKey);
    }

    private static Catalog createCatalog() {
        PhysicalPlanBuilder plan = new PhysicalPlanBuilder();
        PhysicalNode postings = plan.add(new Operator.Exchange(List.of(0)), plan.addScan(POSTINGS, List.of(0)));
        Operator.Join join = new Operator.Join(
                JoinKind.INNER, List.of(0), List.of(0), Expressions.TRUE, List.of(0), Operator.RightAccess.TABLE);
        plan.add(
                createSink(10, List.of(number(0)), List.of(), false),
                plan.add(join, postings, plan.addScan(ACCOUNTS, List.of(0))));
        return Catalog.EMPTY
                .buildNextVersion()
                .putRelation(CatalogTable.of(POSTINGS))
                .putRelation(CatalogTable.of(ACCOUNTS))
                .build()
                .withPhysicalPlan(plan.build(), ViewGroups.EMPTY);
    }
}
