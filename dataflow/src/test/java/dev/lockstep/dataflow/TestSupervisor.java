package dev.lockstep.dataflow;

import dev.lockstep.dataflow.control.FailureProposal;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.control.ShardSupervisor;
import dev.lockstep.dataflow.control.ViewFailure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Commits every proposed failure at once. Its clocks advance at each reading, so time is proportional to work. */
final class TestSupervisor implements ShardSupervisor {
    final Set<Integer> droppedViewIds = new HashSet<>();
    long nanosPerReading;
    double cpuShare = 1;
    boolean isReplaying;
    boolean isComparingTables;
    private List<ViewFailure> failures = List.of();
    private long nanos;

    void advanceClock(long addedNanos) {
        nanos += addedNanos;
    }

    @Override
    public long getNanos() {
        nanos += nanosPerReading;
        return nanos;
    }

    @Override
    public long getThreadCpuNanos() {
        return (long) (cpuShare * (double) nanos);
    }

    @Override
    public SemanticsVersion getSemantics() {
        return SemanticsVersion.CURRENT;
    }

    @Override
    public List<ViewFailure> getCommittedFailures() {
        return failures;
    }

    @Override
    public boolean isPublished(long timestamp) {
        return isReplaying;
    }

    @Override
    public boolean isComparingTables() {
        return isComparingTables;
    }

    @Override
    public boolean isDropped(int viewId) {
        return droppedViewIds.contains(viewId);
    }

    @Override
    public CompletableFuture<Boolean> proposeFailure(FailureProposal proposal) {
        failures = Stream.concat(failures.stream(), Stream.of(proposal.failure().withId(failures.size() + 1L)))
                .toList();
        return CompletableFuture.completedFuture(false);
    }
}
