package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.write.LockHistory;
import dev.lockstep.dataflow.write.WriteVote;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways admit writes by the workers' state, which a heartbeat may measure in the middle of a step. */
final class RefusedWriteMemoryTest {
    private static final int ROW_COUNT = 30_000;
    private static final int SEGMENT_ROW_COUNT = 500;

    @ParameterizedTest
    @ValueSource(longs = {16 << 20, 1 << 30})
    void doesNotCountTheEvaluationOfARefusedUpdateAsState(long limitBytes, @TempDir Path spillDirectory) {
        try (EmbeddedBackend backend = new EmbeddedBackend(1);
                MemoryBudget budget = MemoryBudget.create(limitBytes, spillDirectory);
                StateStore store = new StateStore(budget)) {
            runScript(backend.openSession(), "CREATE TABLE docs (id integer PRIMARY KEY, amount integer, body text)");
            BaseTables tables = new BaseTables(store, 0, 1);
            tables.setCatalogs(List.of(backend.getCachedCatalog()));
            store.beginStep(1);
            for (int firstId = 0; firstId < ROW_COUNT; firstId += SEGMENT_ROW_COUNT) {
                voteOnScript(
                        backend,
                        tables,
                        "INSERT INTO docs SELECT n, n, lpad(n::text, 1000, '.') FROM generate_series(%d, %d) n"
                                .formatted(firstId, firstId + SEGMENT_ROW_COUNT - 1));
                tables.apply(_ -> {});
            }
            long stateBytes = budget.getStateBytes();
            LongSummaryStatistics reportedBytes = new LongSummaryStatistics();
            LongSummaryStatistics allocatedBytes = new LongSummaryStatistics();
            WorkBudget sampler = new WorkBudget(() -> {
                reportedBytes.accept(budget.getStateBytes());
                allocatedBytes.accept(budget.getResidentBytes() + budget.getSpilledBytes());
            });

            sampler.run(() -> voteOnScript(backend, tables, "UPDATE docs SET amount = 1 / (amount - 1)"));

            assertThat(allocatedBytes.getMax()).isGreaterThan(stateBytes + (3 << 20));
            assertThat(reportedBytes.getMax()).isLessThan(stateBytes + (1 << 20));
        }
    }

    /** Runs the rounds of the only shard's vote, without the shard, which would bind a {@link WorkBudget} of its own. */
    private static void voteOnScript(EmbeddedBackend backend, BaseTables tables, String script) {
        ChangeSegment segment = InterceptedSessions.captureCommit(backend, script);
        Outbox outbox = new Outbox(1, tables.getPool());
        WriteVote vote = new WriteVote(tables, tables.getPool(), 0, new LockHistory(), 1);
        vote.routeChunk(0, segment, segment.findHeader(), outbox);
        boolean isDecided = false;
        while (!isDecided) {
            isDecided = vote.runRound(outbox);
        }
    }
}
