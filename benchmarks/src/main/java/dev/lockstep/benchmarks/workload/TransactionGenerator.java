package dev.lockstep.benchmarks.workload;

/** A sequence of transactions. One thread owns a generator. */
public interface TransactionGenerator {
    /**
     * Adds the changes of the next transaction, which the caller commits.
     *
     * @param nowMicros the transaction's time, in microseconds since 1970
     * @return false, having added nothing, if the sequence has ended
     */
    boolean generateTransaction(TransactionBuffer buffer, long nowMicros);
}
