package dev.lockstep.worker.topology;

import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Tag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's decisions for one pool, which the sequencers replicate and every worker and gateway follows.
 *
 * @param version grows with every change
 * @param serving the layout whose output is published; null until the first workers have joined
 * @param pending a layout with another group count that is catching up from a checkpoint to take over
 * @param retiring the former serving layout, which runs on until the gateways have switched
 * @param checkpoint the newest one; see {@link #getCheckpoint}
 * @param drainingWorkers workers that give up their shards and receive no new ones
 * @param operatorFailures those of release 0.1.0 that a layout's checkpoint does not hold yet
 * @param isCheckpointAwaited whether checkpoints are not spread over time, because a replica or a rescaling has needed a
 *     new one and has not caught up yet
 * @param seal null until a gateway has reported its frontier
 * @param viewFailures the committed failures that were not logged before a layout's checkpoint; see {@link #listViewFailures}
 * @param isDegraded whether a serving replica is missing or behind, so that clients wait for whatever slows its peer. It is
 *     false during a restore, which a throttled checkpoint would prolong
 * @param legacyDeletedBlobs the form of {@code deletedHistory} up to build 2bbc5462
 * @param deletedHistory expired feed history that was deleted from full log disks, although a checkpoint may list it
 * @param evictionVersions by worker, the last version at which its write leases were revoked while it was silent; its earlier replicas must restart
 * @param pool the name of the pool; empty as stored up to build 2bbc5462
 * @param formerGroupCount the group count before dead workers forced a merge, until the next checkpoint; otherwise 0
 * @param voteOffset this pool's sum of votes minus the default pool's, from a timestamp at which both had the same tables; null if none is known
 * @param isComparingTables whether the replicas report a checksum of their tables, because this pool or another lacks that offset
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
        List<OperatorFailure> operatorFailures,
        boolean isCheckpointAwaited,
        @Tag(11) @Nullable OutputSeal seal,
        @Tag(12) List<ViewFailure> viewFailures,
        @Tag(13) boolean isDegraded,
        @Tag(14) @Nullable RescalingBase rescalingBase,
        @Tag(20) Set<BlobId> legacyDeletedBlobs,
        @Tag(21) Map<Address, Long> evictionVersions,
        @Tag(160) @Nullable BlobRanges deletedHistory,
        @Tag(250) String pool,
        @Tag(251) int formerGroupCount,
        @Tag(252) @Nullable Long voteOffset,
        @Tag(253) boolean isComparingTables) {
    public static final Topology INITIAL = new Topology(
            0,
            null,
            null,
            null,
            Checkpoint.INITIAL,
            Map.of(),
            Set.of(),
            WithheldSnapshots.NONE,
            List.of(),
            false,
            null,
            List.of(),
            false,
            null,
            Set.of(),
            Map.of(),
            BlobRanges.EMPTY,
            Pools.DEFAULT,
            0,
            null,
            false);

    /** A failure's id has its generation above these bits, and the versions since that generation began in them. */
    private static final int FAILURE_VERSION_BITS = 30;

    public Topology {
        pool = pool.isEmpty() ? Pools.DEFAULT : pool;
    }

    /** Returns the topology of a pool without workers or state. */
    public static Topology createEmpty(String pool, long version) {
        return INITIAL.copyWith(draft -> {
            draft.pool = pool;
            draft.version = version;
        });
    }

    /**
     * Returns the failures that apply in {@code generation}: its own and those of earlier ones. A pending layout's own failures
     * have higher ids than any of the serving layout's, so they stay unlogged until the switch, and both layouts build the same graphs.
     */
    public List<ViewFailure> listViewFailures(long generation) {
        return viewFailures.stream()
                .filter(failure -> getGeneration(failure) <= generation)
                .toList();
    }

    /** Returns the checkpoint from which a replica of {@code layout} starts. */
    public Checkpoint getCheckpoint(Layout layout) {
        return rescalingBase != null && rescalingBase.generation() == layout.generation()
                ? rescalingBase.checkpoint()
                : checkpoint;
    }

    /** Returns the serving, pending and retiring layouts that exist, in that order. */
    public List<Layout> getLayouts() {
        return Stream.of(serving, pending, retiring).filter(Objects::nonNull).toList();
    }

    /** Returns whether a worker of the serving layout is draining. */
    public boolean isDraining() {
        return serving != null && serving.getWorkers().stream().anyMatch(drainingWorkers::contains);
    }

    public boolean hasGeneration(long generation) {
        return getLayouts().stream().anyMatch(layout -> layout.generation() == generation);
    }

    public boolean isServing(long generation) {
        return serving != null && serving.generation() == generation;
    }

    public OutputSeal getSeal() {
        return Objects.requireNonNullElse(seal, OutputSeal.NONE);
    }

    public Topology withSeal(OutputSeal newSeal) {
        return copyWith(draft -> draft.seal = newSeal);
    }

    public Topology withVersion(long newVersion) {
        return copyWith(draft -> draft.version = newVersion);
    }

    /** Replaces the layouts. An abandoned pending layout's own failures are removed with it. */
    public Topology withLayouts(Layout newServing, @Nullable Layout newPending, @Nullable Layout newRetiring) {
        return copyWith(draft -> {
            if (pending != null && newPending == null && newServing.generation() != pending.generation()) {
                long abandonedGeneration = pending.generation();
                draft.viewFailures.removeIf(failure -> getGeneration(failure) == abandonedGeneration);
            }
            if (rescalingBase != null
                    && rescalingBase.generation() != newServing.generation()
                    && (newPending == null || rescalingBase.generation() != newPending.generation())) {
                draft.rescalingBase = null;
            }
            draft.serving = newServing;
            draft.pending = newPending;
            draft.retiring = newRetiring;
        });
    }

    /** Returns the topology from which another cluster's workers restore the newest checkpoint. */
    public Topology withoutWorkers() {
        return (serving == null ? this : withLayouts(serving, null, null)).copyWith(draft -> {
            draft.serving = null;
            draft.formerGroupCount = 0;
            draft.rescalingBase = null;
            draft.drainingWorkers.clear();
            draft.evictionVersions.clear();
            draft.isCheckpointAwaited = false;
            draft.isDegraded = false;
        });
    }

    /** Adds the failures of another cluster. They apply, and precede all new ones, in each generation after the returned version. */
    public Topology withImportedFailures(Collection<ViewFailure> failures) {
        return copyWith(draft -> {
            for (ViewFailure failure : failures) {
                if (viewFailures.stream()
                        .noneMatch(
                                known -> known.cause().id() == failure.cause().id())) {
                    draft.viewFailures.add(failure);
                }
                draft.version = Math.max(draft.version, getGeneration(failure));
            }
        });
    }

    /** Adds a failure that a worker has proposed in {@code generation}, with the id for the next version. */
    public Topology withViewFailure(long generation, ViewFailure proposed) {
        long id = (generation << FAILURE_VERSION_BITS) + (version + 1 - generation);
        return copyWith(draft -> draft.viewFailures.add(proposed.withId(id)));
    }

    public static long getGeneration(ViewFailure failure) {
        return failure.cause().id() >> FAILURE_VERSION_BITS;
    }

    public BlobRanges getDeletedHistory() {
        return deletedHistory != null ? deletedHistory : BlobRanges.of(legacyDeletedBlobs);
    }

    public Topology withDeletedHistory(BlobRanges blobs) {
        return copyWith(draft -> draft.deletedHistory = blobs);
    }

    /** Evicts the replicas of {@code workers} as of the next version, and forgets the workers that are in no layout. */
    public Topology withEvictedWorkers(List<Address> workers) {
        return copyWith(draft -> {
            draft.evictionVersions
                    .keySet()
                    .removeIf(worker -> getLayouts().stream().allMatch(layout -> layout.findGroup(worker) < 0));
            workers.forEach(worker -> draft.evictionVersions.put(worker, version + 1));
        });
    }

    /** Returns whether a replica that {@code worker} started at {@code startVersion} may refer to deleted blobs. */
    public boolean isEvicted(Address worker, long startVersion) {
        return evictionVersions.getOrDefault(worker, 0L) > startVersion;
    }

    public Topology withFormerGroupCount(int groupCount) {
        return copyWith(draft -> draft.formerGroupCount = groupCount);
    }

    /** Returns whether this pool has tables from a release without checksums of its votes, which have not been compared yet. */
    public boolean isUnchecked() {
        return !Pools.isDefault(pool)
                && (serving != null || !checkpoint.equals(Checkpoint.INITIAL))
                && voteOffset == null;
    }

    public Topology withVoteOffset(@Nullable Long offset) {
        return copyWith(draft -> draft.voteOffset = offset);
    }

    public Topology withComparingTables(boolean isComparing) {
        return copyWith(draft -> draft.isComparingTables = isComparing);
    }

    public Topology withDegraded(boolean degraded) {
        return copyWith(draft -> draft.isDegraded = degraded);
    }

    public Topology withCheckpointAwaited(boolean isAwaited) {
        return copyWith(draft -> draft.isCheckpointAwaited = isAwaited);
    }

    /** Adds a checkpoint of the serving layout. A pending layout keeps its own, and the failures after that. */
    public Topology withCheckpoint(Checkpoint newCheckpoint, long loggedFailureId) {
        return copyWith(draft -> {
            draft.checkpoint = newCheckpoint;
            draft.formerGroupCount = 0;
            if (pending != null) {
                draft.rescalingBase = new RescalingBase(pending.generation(), getCheckpoint(pending));
                return;
            }
            draft.rescalingBase = null;
            draft.viewFailures.removeIf(failure -> failure.cause().id() <= loggedFailureId);
            draft.operatorFailures.removeIf(failure -> failure.throughTimestamp() <= newCheckpoint.timestamp());
        });
    }

    /** Sets the hold {@code name}, or removes it if {@code hold} is null. */
    public Topology withHold(String name, @Nullable HistoryHold hold) {
        return copyWith(draft -> draft.holds.compute(name, (_, _) -> hold));
    }

    public Topology withHolds(Map<String, HistoryHold> newHolds) {
        return copyWith(draft -> {
            draft.holds.clear();
            draft.holds.putAll(newHolds);
        });
    }

    public Topology withDraining(Address worker, boolean isDraining) {
        return copyWith(
                isDraining
                        ? draft -> draft.drainingWorkers.add(worker)
                        : draft -> draft.drainingWorkers.remove(worker));
    }

    private Topology copyWith(Consumer<Draft> change) {
        Draft draft = new Draft();
        change.accept(draft);
        return new Topology(
                draft.version,
                draft.serving,
                draft.pending,
                draft.retiring,
                draft.checkpoint,
                draft.holds,
                draft.drainingWorkers,
                WithheldSnapshots.NONE,
                List.copyOf(draft.operatorFailures),
                draft.isCheckpointAwaited,
                draft.seal,
                List.copyOf(draft.viewFailures),
                draft.isDegraded,
                draft.rescalingBase,
                Set.of(),
                draft.evictionVersions,
                draft.deletedHistory,
                draft.pool,
                draft.formerGroupCount,
                draft.voteOffset,
                draft.isComparingTables);
    }

    /** A mutable copy of the components. */
    private final class Draft {
        final Map<String, HistoryHold> holds = new TreeMap<>(holds());
        final Map<Address, Long> evictionVersions = new TreeMap<>(evictionVersions());
        final Set<Address> drainingWorkers = new TreeSet<>(drainingWorkers());
        final Set<OperatorFailure> operatorFailures = new LinkedHashSet<>(operatorFailures());
        final List<ViewFailure> viewFailures = new ArrayList<>(viewFailures());
        String pool = pool();
        long version = version();
        int formerGroupCount = formerGroupCount();
        boolean isComparingTables = isComparingTables();

        @Nullable
        Long voteOffset = voteOffset();

        @Nullable
        Layout serving = serving();

        @Nullable
        Layout pending = pending();

        @Nullable
        Layout retiring = retiring();

        @Nullable
        OutputSeal seal = seal();

        @Nullable
        RescalingBase rescalingBase = rescalingBase();

        Checkpoint checkpoint = checkpoint();
        boolean isCheckpointAwaited = isCheckpointAwaited();
        boolean isDegraded = isDegraded();
        BlobRanges deletedHistory = getDeletedHistory();
    }
}
