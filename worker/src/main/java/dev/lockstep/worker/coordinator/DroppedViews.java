package dev.lockstep.worker.coordinator;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.state.StateStore;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.OperatorFailure;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets {@code DROP} rescue a cluster from a view that crashes the workers or keeps them in one timestamp. The replay would
 * meet that timestamp before the catalog change, so it must run without the view from the checkpoint on.
 */
final class DroppedViews {
    /** Workers that a supervisor restarts keep advancing, but only to the same timestamp. */
    private static final int MAX_RESTART_COUNT = 2;

    private final Clock clock;
    private final WorkerHealth health;
    private final SequencerNode sequencer;
    private final long stallTimeoutMillis;

    private long catalogTimestamp;
    private long frontier;
    private long maxFrontier;
    private long progressMillis;
    private int restartCount;
    private boolean isExamined;

    DroppedViews(Clock clock, WorkerHealth health, SequencerNode sequencer, Duration stallTimeout) {
        this.clock = clock;
        this.health = health;
        this.sequencer = sequencer;
        this.stallTimeoutMillis = stallTimeout.toMillis();
    }

    /** Returns the operators of views that were dropped after a timestamp that the workers do not get past, or null. */
    @Nullable
    OperatorFailure findBlockingOperators(Topology topology, Layout serving) {
        observeProgress(topology, serving);
        boolean isStalled =
                restartCount > MAX_RESTART_COUNT || clock.getMonotonicMillis() - progressMillis >= stallTimeoutMillis;
        if (isExamined || maxFrontier >= catalogTimestamp || !isStalled) {
            return null;
        }
        Set<String> unused = hasDroppedView() ? listUnusedOperators(topology.checkpoint()) : Set.of();
        isExamined =
                OperatorFailure.selectOperators(topology.operatorFailures(), 0).containsAll(unused);
        return isExamined ? null : new OperatorFailure(unused, 0, catalogTimestamp);
    }

    private void observeProgress(Topology topology, Layout serving) {
        long newFrontier = Math.max(topology.checkpoint().timestamp(), health.getFrontier(serving));
        boolean isNew = newFrontier > maxFrontier || sequencer.getCatalogTimestamp() != catalogTimestamp;
        if (isNew) {
            maxFrontier = Math.max(maxFrontier, newFrontier);
            catalogTimestamp = sequencer.getCatalogTimestamp();
            restartCount = 0;
            isExamined = false;
        } else if (newFrontier < frontier) {
            restartCount++;
        }
        if (isNew
                || newFrontier > frontier
                || health.getReplicas(serving).anyMatch(replica -> replica.phase() == Phase.RESTORING)) {
            progressMillis = clock.getMonotonicMillis();
        }
        frontier = newFrontier;
    }

    private boolean hasDroppedView() {
        List<Catalog> catalogs = decodeCatalogsFrom(maxFrontier);
        return catalogs.stream()
                .flatMap(catalog -> catalog.getMaterializedViews().stream())
                .anyMatch(view -> catalogs.getLast().findRelation(view.id()) == null);
    }

    /**
     * Returns the operators that no remaining view needs in any plan that the replay may run. A new view would inherit
     * the failure of an operator that it shares, so scans, which most views share and which cannot stall, are left alone.
     */
    private Set<String> listUnusedOperators(Checkpoint checkpoint) {
        List<Catalog> catalogs = decodeCatalogsFrom(checkpoint.timestamp() - StateStore.HISTORY_MILLIS);
        Set<String> unused = new TreeSet<>();
        Set<String> used = new HashSet<>();
        for (Catalog catalog : catalogs) {

            BitSet usedIds = new BitSet();
            for (PhysicalNode node : catalog.getPhysicalPlan().nodes().reversed()) {
                if (usedIds.get(node.id()) || publishesAnyView(node, catalogs.getLast())) {
                    node.inputs().forEach(usedIds::set);
                    used.add(node.fingerprint());
                } else if (!(node.operator() instanceof Operator.Scan)) {
                    unused.add(node.fingerprint());
                }
            }
        }
        unused.removeAll(used);
        return unused;
    }

    private static boolean publishesAnyView(PhysicalNode node, Catalog catalog) {
        return node.operator() instanceof Operator.Sink sink
                && sink.routes().stream().anyMatch(route -> catalog.findRelation(route.viewId()) != null);
    }

    private List<Catalog> decodeCatalogsFrom(long timestamp) {
        return sequencer.getCatalogsFrom(timestamp).stream()
                .map(stored -> CatalogCodec.decode(stored.bytes()))
                .toList();
    }
}
