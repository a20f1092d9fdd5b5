package dev.lockstep.sequencer.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * In the synchronous mode, delays whatever reveals a timestamp to a client until that timestamp is archived.
 *
 * <p>Invariant: while the archive's last segment says that the cluster is synchronous, every leader waits, whatever its own
 * configuration. So the mode is committed before a segment says so, and ends only after a later segment has denied it. Only the
 * {@linkplain SequencerState#getArchiveBinding bound} archive gets such segments, and only its progress counts.
 */
public final class ArchiveBarrier {
    /** No client waits longer for one response. */
    private static final long WAITER_TIMEOUT_MILLIS = 30_000;

    private record Waiter(long timestamp, long startMillis, CompletableFuture<Boolean> release) {}

    private final Clock clock;
    private final SequencerState state;
    private final long termStartTimestamp;
    private final List<Waiter> waiters = new ArrayList<>();
    private boolean isConfigured;
    private long archivedTimestamp;

    ArchiveBarrier(Clock clock, SequencerState state) {
        this.clock = clock;
        this.state = state;
        this.termStartTimestamp = state.getLatestTimestamp();
    }

    /** Call it at the start of the term. */
    public void setConfigured(boolean isSynchronous) {
        isConfigured = isSynchronous;
    }

    public boolean isActive() {
        return state.isSynchronous() || (isConfigured && !state.getHistory().isStandby());
    }

    /** The result never completes if the archive stalls. */
    public CompletableFuture<?> awaitTimestamp(long timestamp) {
        if (!isActive() || timestamp <= archivedTimestamp) {
            return completedFuture(true);
        }
        waiters.add(new Waiter(timestamp, clock.getMonotonicMillis(), new CompletableFuture<>()));
        return waiters.getLast().release;
    }

    public void recordProgress(@Nullable ArchiveStatus status) {
        if (status != null
                && status.binding().equals(state.getArchiveBinding())
                && status.archivedTimestamp() > archivedTimestamp) {
            archivedTimestamp = Math.min(status.archivedTimestamp(), state.getLatestTimestamp());
            List<Waiter> released = waiters.stream()
                    .filter(waiter -> waiter.timestamp <= archivedTimestamp)
                    .toList();
            waiters.removeIf(waiter -> waiter.timestamp <= archivedTimestamp);
            released.forEach(waiter -> waiter.release.complete(true));
        }
    }

    /** Drops overdue waiters, and returns the change of the mode that is due. */
    Optional<Command> updateMode() {
        waiters.removeIf(waiter -> clock.getMonotonicMillis() - waiter.startMillis > WAITER_TIMEOUT_MILLIS);
        boolean isDue = isConfigured != state.isSynchronous()
                && !state.getHistory().isStandby()
                && (isConfigured || archivedTimestamp > termStartTimestamp);
        return isDue ? Optional.of(new Command.SetSynchronous(isConfigured)) : Optional.empty();
    }
}
