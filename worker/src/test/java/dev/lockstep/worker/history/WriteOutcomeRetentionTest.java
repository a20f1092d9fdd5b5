package dev.lockstep.worker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What full log disks discard of the write outcomes, which a table's replay and the gateways read from the feed history. */
class WriteOutcomeRetentionTest {
    private static final int DROPPED_VIEW_ID = 1;
    private static final byte[] OUTCOME_BYTES = {1, 2, 3};
    private static final RetentionPolicy POLICY = RetentionPolicy.of(Catalog.EMPTY, List.of());

    private final HistoryChunk sealed = HistoryChunk.seal(
            List.of(new CompletedTimestamp(
                    1,
                    0,
                    1,
                    1,
                    OutputChecksum.UNKNOWN,
                    0,
                    List.of(
                            new ViewDelta(WriteOutcome.VIEW_ID, 1, 0, OUTCOME_BYTES),
                            new ViewDelta(DROPPED_VIEW_ID, 1, 0, new byte[1000])),
                    List.of())),
            0,
            0,
            POLICY);

    @Test
    void keepsOutcomesForTheDefaultRetentionWhileItDiscardsADroppedView() {
        HistoryChunk chunk = discardExpired(RetentionPolicy.DEFAULT_RETENTION_MILLIS);

        assertThat(chunk.getMemoryBytes()).isLessThan(sealed.getMemoryBytes());
        assertThat(readOutcomes(chunk))
                .singleElement()
                .satisfies(delta -> assertThat(delta.bytes()).isEqualTo(OUTCOME_BYTES));
    }

    @Test
    void refusesAReadOfDiscardedOutcomes() {
        HistoryChunk chunk = discardExpired(RetentionPolicy.DEFAULT_RETENTION_MILLIS + 1);

        assertThatThrownBy(() -> readOutcomes(chunk))
                .satisfies(failure ->
                        assertThat(LockstepException.from(failure).getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
    }

    private HistoryChunk discardExpired(long ageMillis) {
        return sealed.discardUnsaved(ageMillis, POLICY, viewId -> viewId == DROPPED_VIEW_ID);
    }

    /** The chunk is unsaved, so the read uses no {@code ObjectClient}. */
    @SuppressWarnings("NullAway")
    private static List<ViewDelta> readOutcomes(HistoryChunk chunk) {
        return chunk.fetch(null, ViewSelection.WRITE_OUTCOMES.views(), 0)
                .join()
                .get()
                .timestamps()
                .getFirst()
                .deltas();
    }
}
