package dev.lockstep.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.runtime.ChunkBuffer;
import dev.lockstep.dataflow.runtime.ErrorCounts;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.OperatorTimer;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapLedgerTest {
    @Test
    void reportsTheTotalThatCausedTheFailure(@TempDir Path directory) {
        try (MemoryBudget budget = MemoryBudget.create(256 << 20, 10 << 20, Long.MAX_VALUE, directory);
                StateStore store = new StateStore(budget)) {
            Allocator otherShard = new Allocator(budget);
            otherShard.setHeapBytes(8 << 20);
            StreamOperator operator = new StreamOperator(createContext(store)) {
                @Override
                protected void accept(int inputIndex, Batch rows) {}

                // The ledger hashes its operators between its decision and its message. The other shard ends its step
                // then.
                @Override
                public int hashCode() {
                    otherShard.setHeapBytes(0);
                    return 0;
                }

                @Override
                public boolean equals(Object other) {
                    return this == other;
                }
            };
            List<String> messages = new ArrayList<>();
            HeapLedger ledger = new HeapLedger();
            ledger.attachShard(store.getAllocator(), () -> operator, (_, message) -> messages.add(message));

            ledger.openCharge(() -> {}).addBytes(4 << 20);

            assertThat(messages).singleElement().asString().contains("all views together " + (12 << 20));
        }
    }

    /** Each of the operators buffers a chunk of 1.6 MB, which is freed only at the end of the step. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void allocatesNoBufferForAnOperatorThatItFails(boolean isAccumulator, @TempDir Path directory) {
        long limitBytes = 8 << 20;
        Batch chunk = new Batch(200);
        LongStream.range(0, 1000)
                .forEach(word ->
                        chunk.appendRow(LongStream.range(word, word + 200).toArray(), 1));
        try (MemoryBudget budget = MemoryBudget.create(256 << 20, limitBytes, Long.MAX_VALUE, directory);
                StateStore store = new StateStore(budget)) {
            OperatorContext context = createContext(store);
            Scratch scratch = context.getShard().scratch();
            scratch.getHeap()
                    .attachShard(
                            store.getAllocator(),
                            context.getShard().timer()::getRunningOperator,
                            (operator, _) -> operator.fail(FailureCause.UNRECORDED));

            for (int index = 0; index < 50; index++) {
                new StreamOperator(context) {
                    @Override
                    protected void accept(int inputIndex, Batch rows) {
                        if (isAccumulator) {
                            new RowAccumulator(rows.getColumnCount(), 0, pool, scratch).addRows(rows);
                        } else {
                            new ChunkBuffer(rows.getColumnCount(), scratch).appendRows(rows, 0, rows.getRowCount());
                        }
                    }
                }.push(0, chunk);
            }

            assertThat(scratch.getHeap().getSizeBytes()).isBetween(limitBytes / 2, 2 * limitBytes);
        }
    }

    private static OperatorContext createContext(StateStore store) {
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        PhysicalNode scan = builder.addScan(TestTables.TABLES.getFirst(), List.of(0));
        ShardContext shard = new ShardContext(
                0,
                1,
                () -> ResourceLimits.DEFAULT,
                store,
                new Scratch(),
                new ErrorCounts(store),
                new OperatorTimer(),
                (_, _) -> {});
        return new OperatorContext(shard, builder.build(), scan, "scan");
    }
}
