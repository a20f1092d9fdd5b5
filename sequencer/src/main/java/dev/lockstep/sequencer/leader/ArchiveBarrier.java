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

    /** The higher bits of a state's id are the term. */
    private static final int STATE_COUNT_BITS = 40;

    private record Waiter(long timestamp, long stateId, long startMillis, CompletableFuture<Boolean> release) {}

    private final Clock clock;
    private final SequencerState state;
    private final long termStartTimestamp;
    private final List<Waiter> waiters = new ArrayList<>();
    private boolean isConfigured;
    private long archivedTimestamp;
    private long lastStateId;
    private long confirmedStateId;

    ArchiveBarrier(Clock clock, SequencerState state, int term) {
        this.lastStateId = (long) term << STATE_COUNT_BITS;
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
        return awaitProgress(timestamp, 0);
    }

    /** Completes once the archive has been found without a fence after this call. That needs no timestamp, since the log may be paused. */
    public CompletableFuture<?> confirmPrimary() {
        return state.getHistory().isStandby() ? completedFuture(true) : awaitProgress(0, lastStateId + 1);
    }

    /** Returns the id of the next cluster state that a writer of the archive gets. */
    public long issueStateId() {
        return ++lastStateId;
    }

    public void recordProgress(@Nullable ArchiveStatus status) {
        if (status == null || !status.binding().equals(state.getArchiveBinding())) {
            return;
        }
        archivedTimestamp =
                Math.max(archivedTimestamp, Math.min(status.archivedTimestamp(), state.getLatestTimestamp()));
        if (status.confirmedStateId() <= lastStateId) {
            confirmedStateId = Math.max(confirmedStateId, status.confirmedStateId());
        }
        List<Waiter> released = waiters.stream().filter(this::isReleased).toList();
        waiters.removeIf(this::isReleased);
        released.forEach(waiter -> waiter.release.complete(true));
    }

    private CompletableFuture<?> awaitProgress(long timestamp, long stateId) {
        Waiter waiter = new Waiter(timestamp, stateId, clock.getMonotonicMillis(), new CompletableFuture<>());
        if (!isActive() || isReleased(waiter)) {
            return completedFuture(true);
        }
        waiters.add(waiter);
        return waiter.release;
    }

    private boolean isReleased(Waiter waiter) {
        return waiter.timestamp <= archivedTimestamp && waiter.stateId <= confirmedStateId;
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
