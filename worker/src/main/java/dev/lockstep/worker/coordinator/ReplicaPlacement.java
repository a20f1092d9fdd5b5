package dev.lockstep.worker.coordinator;

import dev.lockstep.transport.Address;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Chooses workers for groups, so that a group's replicas are in different zones, or at least on different machines. */
final class ReplicaPlacement {
    private static final Comparator<WorkerStatus> LOCATION_ORDER = Comparator.comparing(WorkerStatus::zone)
            .thenComparing(WorkerStatus::machine)
            .thenComparing(WorkerStatus::address);

    private ReplicaPlacement() {}

    /**
     * Forms {@code groupCount} groups, using spares last. The workers are dealt to the groups in location order, so one
     * group gets two from a zone or machine only if that holds more workers than there are groups.
     */
    static Layout createLayout(long generation, List<WorkerStatus> candidates, int groupCount, int replicaCount) {
        List<WorkerStatus> workers = candidates.stream()
                .sorted(Comparator.comparing(WorkerStatus::isSpare))
                .limit((long) groupCount * replicaCount)
                .sorted(LOCATION_ORDER)
                .toList();
        List<List<Address>> groups = new ArrayList<>();
        for (int index = 0; index < workers.size(); index++) {
            if (index < groupCount) {
                groups.add(new ArrayList<>());
            }
            groups.get(index % groupCount).add(workers.get(index).address());
        }
        int shardsPerGroup =
                workers.stream().mapToInt(WorkerStatus::threadCount).min().orElseThrow();
        return new Layout(generation, shardsPerGroup, groups);
    }

    /** Returns the candidate that shares the least with {@code members}. */
    static WorkerStatus chooseReplica(List<WorkerStatus> candidates, List<WorkerStatus> members) {
        return Collections.min(candidates, compareSharing(members).thenComparing(WorkerStatus::isSpare));
    }

    /** Returns up to {@code count} of {@code workers} in the most zones, and then machines. Earlier workers are preferred. */
    static List<WorkerStatus> selectSpread(List<WorkerStatus> workers, int count) {
        List<WorkerStatus> remaining = new ArrayList<>(workers);
        List<WorkerStatus> selected = new ArrayList<>();
        while (selected.size() < count && !remaining.isEmpty()) {
            WorkerStatus next = Collections.min(remaining, compareSharing(selected));
            remaining.remove(next);
            selected.add(next);
        }
        return selected;
    }

    /** Returns whether a group of {@code count} out of {@code workers} shares less than one out of {@code others}. */
    static boolean isMoreSpread(List<WorkerStatus> workers, List<WorkerStatus> others, int count) {
        return countDomains(selectSpread(workers, count)) > countDomains(selectSpread(others, count));
    }

    private static long countDomains(List<WorkerStatus> workers) {
        return workers.stream().map(WorkerStatus::zone).distinct().count()
                + workers.stream().map(WorkerStatus::machine).distinct().count();
    }

    private static Comparator<WorkerStatus> compareSharing(List<WorkerStatus> members) {
        return Comparator.comparing((WorkerStatus candidate) ->
                        members.stream().anyMatch(member -> member.machine().equals(candidate.machine())))
                .thenComparing(candidate ->
                        members.stream().anyMatch(member -> member.zone().equals(candidate.zone())));
    }
}
