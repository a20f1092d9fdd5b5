package dev.lockstep.worker.replay;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.worker.history.HistoryPage;
import dev.lockstep.worker.history.HistoryRequest;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.rpc.ReplicaCaller;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.Layout;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads from the feed history which conditional transactions have aborted, since a replay of one table cannot vote. */
public record OutcomeReader(ReplicaCaller caller, Supplier<@Nullable Layout> servingLayout) {
    private static final long MAX_PAGE_BYTES = 4 << 20;
    private static final long HEDGE_DELAY_MILLIS = 500;

    /** Returns the outcomes of at least one of the consecutive timestamps after {@code afterTimestamp}. */
    CompletableFuture<HistoryPage> readOutcomes(long afterTimestamp) {
        Layout layout = servingLayout.get();
        if (layout == null) {
            return CompletableFuture.failedFuture(new LockstepException(ErrorCode.UNAVAILABLE, "no layout is serving"));
        }
        GroupRange range = new GroupRange(0, layout.getGroupCount());
        return new HistoryRequest(
                        layout.generation(),
                        range,
                        ViewSelection.WRITE_OUTCOMES,
                        afterTimestamp,
                        MAX_PAGE_BYTES,
                        false,
                        HEDGE_DELAY_MILLIS,
                        0)
                .gatherPages(caller, layout, range.split(layout.getGroupCount()), List.of());
    }
}
