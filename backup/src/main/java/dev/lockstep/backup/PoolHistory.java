package dev.lockstep.backup;

import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.worker.coordinator.ControlCodec;
import dev.lockstep.worker.coordinator.StoredTopology;
import dev.lockstep.worker.coordinator.WorkerLeases;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.OutputSeal;
import dev.lockstep.worker.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Collects from segments what the coordinators decided about the timestamps through {@code endTimestamp}, also after that. */
final class PoolHistory {
    private final long endTimestamp;
    private final Map<String, Long> versions = new TreeMap<>();
    private final Map<String, Long> discardedTimestamps = new TreeMap<>();
    private final Map<String, Command.UpdatePoolSeal> seals = new TreeMap<>();
    private final Table<String, Long, ViewFailure> failuresByPoolAndId = TreeBasedTable.create();

    PoolHistory(long endTimestamp) {
        this.endTimestamp = endTimestamp;
    }

    static List<Topology> decodeTopologies(LogExcerpt excerpt) {
        return decodeTopologies(excerpt.workerStates());
    }

    private static List<Topology> decodeTopologies(Map<String, WorkerState> states) {
        return states.entrySet().stream()
                .map(state -> StoredTopology.fromState(state.getKey(), state.getValue())
                        .topology())
                .toList();
    }

    /** A failure takes effect before it is logged, so a replay must know it in advance. */
    void addExcerpt(LogExcerpt excerpt) {
        for (Topology topology : decodeTopologies(excerpt)) {
            String pool = topology.pool();
            versions.merge(pool, topology.version(), Math::max);
            if (topology.getSeal().discardedTimestamp() <= endTimestamp) {
                discardedTimestamps.merge(pool, topology.getSeal().discardedTimestamp(), Math::max);
            }
            Stream<ViewFailure> loggedFailures = excerpt.records().stream()
                    .map(logged -> logged.record().findStep(pool))
                    .filter(Objects::nonNull)
                    .flatMap(step -> ControlCodec.decode(step.control()).failures().stream());
            Stream.concat(topology.withoutWorkers().viewFailures().stream(), loggedFailures)
                    .forEach(failure ->
                            failuresByPoolAndId.put(pool, failure.cause().id(), failure));
        }
        excerpt.seals().stream()
                .filter(seal -> seal.timestamp() <= endTimestamp)
                .forEach(seal -> seals.merge(
                        seal.pool(), seal, (known, added) -> added.timestamp() > known.timestamp() ? added : known));
    }

    /** Turns the registers of {@code state} into those from which new workers reproduce the original output. */
    void resetPools(SequencerState state) {
        for (String pool : List.copyOf(Sets.union(state.getPools(), versions.keySet()))) {
            WorkerState current = state.getWorkerState(pool);
            StoredTopology stored = StoredTopology.fromState(pool, current);
            Topology topology = addFailures(stored.topology().withoutWorkers());
            List<Checkpoint> replayBases = stored.replayBases();
            long version =
                    Math.max(state.getPools().contains(pool) ? topology.version() : 0, versions.getOrDefault(pool, 0L))
                            + 1;
            long discardedTimestamp = discardedTimestamps.getOrDefault(pool, 0L);
            boolean isDiscarded = discardedTimestamp > topology.getSeal().discardedTimestamp();
            if (!Pools.isDefault(pool) && (isDiscarded || topology.checkpoint().timestamp() == 0)) {
                // The base lacks the checkpoint that the pool has started from, so the pool is rebuilt.
                topology = Topology.createEmpty(pool, version);
                replayBases = List.of(Checkpoint.INITIAL);
                discardedTimestamp = endTimestamp;
                state.applyCommand(
                        new Command.UpdateLeases(new WorkerLeases(state.getLeases(), pool).removeAllLeases()));
            }
            if (discardedTimestamp > topology.getSeal().discardedTimestamp()) {
                topology = topology.withSeal(
                        new OutputSeal(0, discardedTimestamp, OutputChecksum.UNKNOWN, discardedTimestamp));
            }
            byte[] value = StoredTopology.encode(topology.withVersion(version), replayBases, null);
            state.applyCommand(new Command.ImportPoolState(
                    pool, current.version(), new WorkerState(version, value, current.replayFloorTimestamp())));
        }
        seals.values().forEach(state::applyCommand);
    }

    Optional<OutputSeal> findSeal(String pool) {
        return Optional.ofNullable(seals.get(pool)).map(seal -> OutputSeal.decode(seal.value()));
    }

    /** Adds the failures to a running standby whose log ends at {@code latestTimestamp}. Returns false after a concurrent change. */
    boolean importFailures(ClusterConnection cluster, long latestTimestamp) {
        return failuresByPoolAndId.rowKeySet().stream()
                .allMatch(pool -> importFailures(cluster, pool, latestTimestamp));
    }

    private boolean importFailures(ClusterConnection cluster, String pool, long latestTimestamp) {
        Map<String, WorkerState> states = cluster.fetchWorkerStates();
        WorkerState current = states.get(pool);
        if (current == null) {
            return true;
        }
        StoredTopology stored = StoredTopology.fromState(pool, current);
        List<ViewFailure> failures = failuresByPoolAndId.row(pool).values().stream()
                .filter(failure -> failure.cause().timestamp() <= endTimestamp || failure.isDeferred())
                .map(failure -> failure.cause().timestamp() <= latestTimestamp ? failure.toRetroactive() : failure)
                .toList();
        Topology next = stored.topology().withImportedFailures(failures);
        if (next.viewFailures().equals(stored.topology().viewFailures())) {
            return true;
        }
        long version = findUnusedGeneration(states, next.version() + 1);
        Layout serving = next.serving();
        if (serving != null
                && failures.stream().anyMatch(failure -> Topology.getGeneration(failure) >= serving.generation())) {
            // A shard ignores a failure whose id is below a logged one, so the standby's own need a later generation.
            next = next.withLayouts(new Layout(version, serving.shardsPerGroup(), serving.groups()), null, null);
        }
        byte[] value =
                StoredTopology.encode(next.withVersion(version), stored.replayBases(), stored.outageAllowanceBytes());
        return cluster.callLeader(
                ArchiveProtocol.IMPORT_POOL_STATE,
                new Command.ImportPoolState(
                        pool, current.version(), new WorkerState(version, value, current.replayFloorTimestamp())));
    }

    /** Messages name a layout by its generation alone, so no two pools may share one. */
    static long findUnusedGeneration(Map<String, WorkerState> states, long firstGeneration) {
        List<Topology> topologies = decodeTopologies(states);
        return LongStream.iterate(firstGeneration, generation -> generation + 1)
                .filter(generation -> topologies.stream().noneMatch(topology -> topology.hasGeneration(generation)))
                .findFirst()
                .orElseThrow();
    }

    /** A deferred failure takes effect at its control record, so it need not be known earlier. */
    private Topology addFailures(Topology topology) {
        return topology.withImportedFailures(failuresByPoolAndId.row(topology.pool()).values().stream()
                .filter(failure -> failure.cause().timestamp() <= endTimestamp)
                .toList());
    }
}
