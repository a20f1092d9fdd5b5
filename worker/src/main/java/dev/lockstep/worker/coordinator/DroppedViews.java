package dev.lockstep.worker.coordinator;

import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import dev.lockstep.worker.topology.ViewFailure;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets {@code DROP} rescue a cluster from a view that crashes the workers or keeps them in one timestamp. The replay would
 * meet that timestamp before the catalog change, so it must run without the view from the checkpoint on.
 */
final class DroppedViews {
    private final Clock clock;
    private final WorkerHealth health;
    private final SequencerNode sequencer;
    private final long stallTimeoutMillis;

    private long catalogTimestamp;
    private long frontier;
    private long progressMillis;
    private boolean isExamined;

    DroppedViews(Clock clock, WorkerHealth health, SequencerNode sequencer, Duration stallTimeout) {
        this.clock = clock;
        this.health = health;
        this.sequencer = sequencer;
        this.stallTimeoutMillis = stallTimeout.toMillis();
    }

    /** Returns the views that were dropped after a timestamp that the workers do not get past, or null. */
    @Nullable
    ViewFailure findBlockingViews(Topology topology, Layout serving) {
        long currentFrontier = Math.max(topology.checkpoint().timestamp(), health.getFrontier(serving));
        if (currentFrontier > frontier || sequencer.getCatalogTimestamp() != catalogTimestamp) {
            frontier = Math.max(frontier, currentFrontier);
            catalogTimestamp = sequencer.getCatalogTimestamp();
            progressMillis = clock.getMonotonicMillis();
            isExamined = false;
        }
        if (isExamined
                || frontier >= catalogTimestamp
                || clock.getMonotonicMillis() - progressMillis < stallTimeoutMillis
                || health.getReplicas(serving).anyMatch(replica -> replica.phase() == Phase.RESTORING)) {
            return null;
        }
        ViewFailure failure = new ViewFailure(listDroppedViews(), 0, catalogTimestamp);
        isExamined = failure.viewIds().isEmpty()
                || ViewFailure.selectViews(topology.viewFailures(), 0).containsAll(failure.viewIds());
        return isExamined ? null : failure;
    }

    private Set<Integer> listDroppedViews() {
        List<Set<Integer>> viewIdsByVersion = sequencer.getCatalogsFrom(frontier).stream()
                .map(stored -> CatalogCodec.decode(stored.bytes()).getMaterializedViews().stream()
                        .map(CatalogView::id)
                        .collect(Collectors.toSet()))
                .toList();
        Set<Integer> droppedIds = new TreeSet<>();
        viewIdsByVersion.forEach(droppedIds::addAll);
        droppedIds.removeAll(viewIdsByVersion.getLast());
        return droppedIds;
    }
}
