package dev.lockstep.dataflow.control;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A shard's link to the cluster's decisions, and its clocks. The shard calls it on its own thread, also within a stage. */
public interface ShardSupervisor {
    long getNanos();

    long getThreadCpuNanos();

    /** Returns the version of this process. */
    SemanticsVersion getSemantics();

    /** Returns the committed failures that the last checkpoint does not hold, as the same list until they change. */
    List<ViewFailure> getCommittedFailures();

    /** Returns whether {@code timestamp} has been published, so that a failure there would come too late. */
    boolean isPublished(long timestamp);

    /** Returns whether the coordinator waits for the checksum of the tables. */
    boolean isComparingTables();

    /** Returns whether a later record of the log drops the view without creating one. */
    boolean isDropped(int viewId);

    /** Completes with true if {@code proposal} is rejected, and otherwise with false once the committed failures are current. */
    CompletableFuture<Boolean> proposeFailure(FailureProposal proposal);
}
