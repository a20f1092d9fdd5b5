package dev.lockstep.worker.coordinator;

import com.google.common.collect.Iterables;
import dev.lockstep.transport.Address;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps each group of the serving layout at full strength.
 *
 * <p>A worker that is dead, draining or a straggler gets an idle successor, and leaves once that has caught up; a dead
 * one leaves at once. A group that has only dead workers, when none is idle, takes one from a group that has two.
 * So does an undersized worker, if an idle one is not. Otherwise it counts as a replica, so that a drain ends,
 * unless the draining worker is the last that can compute every view.
 * A group that would otherwise lack a replica takes an idle straggler before its quarantine has ended.
 * A replica that shares its zone or machine with a peer gets a successor too, if an idle worker shares less.
 */
final class GroupRepair {
    private final Topology topology;
    private final Layout layout;
    private final WorkerHealth health;
    private final int replicaCount;
    private final List<List<Address>> groups = new ArrayList<>();
    private final List<WorkerStatus> idleWorkers;
    private final List<WorkerStatus> idleStragglers;

    private GroupRepair(Topology topology, Layout layout, WorkerHealth health, int replicaCount) {
        this.topology = topology;
        this.layout = layout;
        this.health = health;
        this.replicaCount = replicaCount;
        layout.groups().forEach(replicas -> groups.add(new ArrayList<>(replicas)));
        Set<Address> members = new HashSet<>();
        topology.getLayouts().forEach(any -> members.addAll(any.getWorkers()));
        this.idleWorkers = new ArrayList<>(health.getEligibleWorkers(topology));
        idleWorkers.removeIf(worker -> members.contains(worker.address()));
        this.idleStragglers = new ArrayList<>(health.getResponsiveWorkers());
        idleStragglers.removeIf(worker -> !health.isStraggler(worker.address())
                || members.contains(worker.address())
                || topology.drainingWorkers().contains(worker.address()));
    }

    static Layout repairGroups(Topology topology, Layout layout, WorkerHealth health, int replicaCount) {
        GroupRepair repair = new GroupRepair(topology, layout, health, replicaCount);
        repair.groups.stream()
                .sorted(Comparator.comparingLong(repair::countHealthy))
                .forEachOrdered(group -> {
                    repair.addSuccessor(group);
                    repair.removeReplaced(group);
                    repair.chooseWriter(group);
                });
        return layout.withGroups(repair.groups);
    }

    /** Returns whether a group can continue only if every worker goes back to the checkpoint. */
    static boolean hasLostGroup(Layout layout, WorkerHealth health, Topology topology) {
        Predicate<Address> isStale = worker -> health.needsNewerCheckpoint(layout, worker, topology);
        return layout.groups().stream()
                .anyMatch(group ->
                        group.stream().anyMatch(isStale) && group.stream().allMatch(isStale.or(health::isDead)));
    }

    private long countHealthy(List<Address> group) {
        return group.stream()
                .filter(worker -> !health.needsReplacement(topology, worker))
                .count();
    }

    private void addSuccessor(List<Address> group) {
        List<WorkerStatus> adequate = idleWorkers.stream()
                .filter(worker -> !health.isUndersized(worker.address()))
                .toList();
        List<WorkerStatus> candidates = adequate.isEmpty() ? idleWorkers : adequate;
        List<Address> counted = adequate.isEmpty()
                ? group
                : group.stream().filter(worker -> !health.isUndersized(worker)).toList();
        if (countHealthy(counted) < replicaCount && !candidates.isEmpty()) {
            idleWorkers.remove(addReplica(group, candidates));
        } else if (group.stream().allMatch(health::isDead)) {
            borrowReplica(group);
        } else if (!idleStragglers.isEmpty()
                && group.stream().filter(worker -> !health.isDead(worker)).count() < replicaCount) {
            idleStragglers.remove(addReplica(group, idleStragglers));
        } else if (group.size() == replicaCount && topology.pending() == null && health.isSettled()) {
            improveSpread(group);
        }
    }

    /** Adds one of {@code candidates} to {@code group}, instead of a dead worker if it has one, and returns it. */
    private WorkerStatus addReplica(List<Address> group, List<WorkerStatus> candidates) {
        List<WorkerStatus> members =
                group.stream().map(health::findWorker).filter(Objects::nonNull).toList();
        WorkerStatus successor = ReplicaPlacement.chooseReplica(candidates, members);
        group.stream().filter(health::isDead).findFirst().ifPresent(group::remove);
        group.add(successor.address());
        return successor;
    }

    private void improveSpread(List<Address> group) {
        List<WorkerStatus> members = listUsable(group);
        List<WorkerStatus> candidates = idleWorkers.stream()
                .filter(worker -> !worker.isSpare() && !health.isUndersized(worker.address()))
                .toList();
        if (members.size() == replicaCount && !candidates.isEmpty()) {
            WorkerStatus successor = ReplicaPlacement.chooseReplica(candidates, members);
            if (ReplicaPlacement.isMoreSpread(
                    Stream.concat(members.stream(), Stream.of(successor)).toList(), members, replicaCount)) {
                idleWorkers.remove(successor);
                group.add(successor.address());
            }
        }
    }

    private List<WorkerStatus> listUsable(List<Address> group) {
        return group.stream()
                .filter(worker -> !health.needsReplacement(topology, worker) && !health.isUndersized(worker))
                .map(health::findWorker)
                .filter(Objects::nonNull)
                .toList();
    }

    /** The two groups swap workers, so that the dead one rejoins the donor if it comes back. */
    private void borrowReplica(List<Address> group) {
        for (List<Address> donor : groups) {
            List<Address> responsive = donor.stream()
                    .filter(worker -> health.findWorker(worker) != null)
                    .toList();
            if (responsive.size() > 1) {
                donor.set(donor.indexOf(responsive.getLast()), group.set(0, responsive.getLast()));
                return;
            }
        }
    }

    private void removeReplaced(List<Address> group) {
        if (group.size() <= replicaCount) {
            return;
        }
        List<WorkerStatus> usable = listUsable(group);
        List<WorkerStatus> caughtUp = usable.stream()
                .filter(worker -> health.isCaughtUp(layout, worker.address()))
                .toList();
        if (caughtUp.size() >= replicaCount && !ReplicaPlacement.isMoreSpread(usable, caughtUp, replicaCount)) {
            group.retainAll(ReplicaPlacement.selectSpread(caughtUp, replicaCount).stream()
                    .map(WorkerStatus::address)
                    .toList());
        } else {
            removeSurplus(group);
        }
    }

    /**
     * Removes the draining workers and the surplus undersized ones from a group that needs an undersized one to reach
     * {@code replicaCount}. That one may never catch up, so it is awaited only if no other replica would remain caught up.
     * If only undersized ones would remain, an adequate draining worker stays, because a view would be suspended without it.
     */
    private void removeSurplus(List<Address> group) {
        Predicate<Address> isCaughtUp = worker -> health.isCaughtUp(layout, worker);
        List<Address> eligible = group.stream()
                .filter(worker -> !health.needsReplacement(topology, worker))
                .filter(worker -> health.findWorker(worker) != null || !health.isUndersized(worker))
                .toList();
        if (eligible.size() >= replicaCount
                && eligible.stream().anyMatch(isCaughtUp)
                && eligible.stream().allMatch(isCaughtUp.or(health::isUndersized))) {
            boolean hasAdequateReplica = !eligible.stream().allMatch(health::isUndersized);
            group.removeIf(worker -> topology.drainingWorkers().contains(worker)
                    && (hasAdequateReplica || health.isUndersized(worker) || health.isDead(worker)));
            group.removeAll(eligible.stream()
                    .filter(health::isUndersized)
                    .sorted(Comparator.comparing(isCaughtUp::test))
                    .limit(eligible.size() - replicaCount)
                    .toList());
        }
    }

    private void chooseWriter(List<Address> group) {
        int index = Iterables.indexOf(group, worker -> health.isKeepingUp(layout, worker));
        if (index > 0) {
            Collections.swap(group, 0, index);
        }
    }
}
