package dev.lockstep.dataflow.control;

/**
 * A failure that a shard asks the cluster to commit. Until it has an answer, the shard sends and publishes nothing.
 *
 * @param isRequired whether the shard has lost the operators' state, and so cannot continue after a rejection
 * @param knownId the id of the newest committed failure that the shard has seen
 * @param hasOtherSemantics whether the cause is the proposer's {@link SemanticsVersion}, so that a peer's success does not refute it
 */
public record FailureProposal(ViewFailure failure, boolean isRequired, long knownId, boolean hasOtherSemantics) {
    public FailureProposal(ViewFailure failure, boolean isRequired, long knownId) {
        this(failure, isRequired, knownId, false);
    }
}
