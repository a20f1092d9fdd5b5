package dev.lockstep.worker.topology;

import dev.lockstep.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's decisions, which the sequencers replicate and every worker and gateway follows.
 *
 * @param version grows with every change
 * @param serving the layout whose output is published; null until the first workers have joined
 * @param pending a layout with another group count that is catching up from {@code checkpoint} to take over
 * @param retiring the former serving layout, which runs on until the gateways have switched
 * @param drainingWorkers workers that give up their shards and receive no new ones
 * @param viewFailures those that {@code checkpoint} does not hold yet; they are added only together with a new generation
 * @param isCheckpointAwaited whether a replica or a rescaling waits for the next checkpoint, which is then not spread out
 */
public record Topology(
        long version,
        @Nullable Layout serving,
        @Nullable Layout pending,
        @Nullable Layout retiring,
        Checkpoint checkpoint,
        Map<String, HistoryHold> holds,
        Set<Address> drainingWorkers,
        WithheldSnapshots withheldSnapshots,
        List<ViewFailure> viewFailures,
        boolean isCheckpointAwaited) {
    public static final Topology INITIAL = new Topology(
            0, null, null, null, Checkpoint.INITIAL, Map.of(), Set.of(), WithheldSnapshots.NONE, List.of(), false);

    /** Returns the serving, pending and retiring layouts that exist, in that order. */
    public List<Layout> getLayouts() {
        return Stream.of(serving, pending, retiring).filter(Objects::nonNull).toList();
    }

    public boolean isServing(long generation) {
        return serving != null && serving.generation() == generation;
    }

    public Topology withVersion(long newVersion) {
        return new Topology(
                newVersion,
                serving,
                pending,
                retiring,
                checkpoint,
                holds,
                drainingWorkers,
                withheldSnapshots,
                viewFailures,
                isCheckpointAwaited);
    }

    public Topology withLayouts(Layout newServing, @Nullable Layout newPending, @Nullable Layout newRetiring) {
        return new Topology(
                version,
                newServing,
                newPending,
                newRetiring,
                checkpoint,
                holds,
                drainingWorkers,
                withheldSnapshots,
                viewFailures,
                isCheckpointAwaited);
    }

    public Topology withViewFailures(List<ViewFailure> added) {
        List<ViewFailure> failures =
                Stream.concat(viewFailures.stream(), added.stream()).distinct().toList();
        return new Topology(
                version,
                serving,
                pending,
                retiring,
                checkpoint,
                holds,
                drainingWorkers,
                withheldSnapshots,
                failures,
                isCheckpointAwaited);
    }

    public Topology withCheckpointAwaited(boolean isAwaited) {
        return new Topology(
                version,
                serving,
                pending,
                retiring,
                checkpoint,
                holds,
                drainingWorkers,
                withheldSnapshots,
                viewFailures,
                isAwaited);
    }

    public Topology withCheckpoint(Checkpoint newCheckpoint) {
        List<ViewFailure> failures = viewFailures.stream()
                .filter(failure -> failure.throughTimestamp() > newCheckpoint.timestamp())
                .toList();
        return new Topology(
                version,
                serving,
                pending,
                retiring,
                newCheckpoint,
                holds,
                drainingWorkers,
                withheldSnapshots,
                failures,
                isCheckpointAwaited);
    }

    /** Sets the hold {@code name}, or removes it if {@code hold} is null. */
    public Topology withHold(String name, @Nullable HistoryHold hold) {
        Map<String, HistoryHold> newHolds = new TreeMap<>(holds);
        newHolds.compute(name, (_, _) -> hold);
        return new Topology(
                version,
                serving,
                pending,
                retiring,
                checkpoint,
                newHolds,
                drainingWorkers,
                withheldSnapshots,
                viewFailures,
                isCheckpointAwaited);
    }

    public Topology withDraining(Address worker, boolean isDraining) {
        Set<Address> workers = new TreeSet<>(drainingWorkers);
        if (isDraining) {
            workers.add(worker);
        } else {
            workers.remove(worker);
        }
        return new Topology(
                version,
                serving,
                pending,
                retiring,
                checkpoint,
                holds,
                workers,
                withheldSnapshots,
                viewFailures,
                isCheckpointAwaited);
    }

    public Topology withWithheldSnapshot(Set<Integer> viewIds, long timestamp) {
        return new Topology(
                version,
                serving,
                pending,
                retiring,
                checkpoint,
                holds,
                drainingWorkers,
                withheldSnapshots.withSnapshot(viewIds, timestamp),
                viewFailures,
                isCheckpointAwaited);
    }
}
