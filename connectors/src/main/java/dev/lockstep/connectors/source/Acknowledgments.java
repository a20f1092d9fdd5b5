package dev.lockstep.connectors.source;

import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.ingest.CommitListener;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Counts down the transactions of a source's segment in flight. */
final class Acknowledgments implements CommitListener {
    private volatile CompletableFuture<Long> commitTimestamp = CompletableFuture.completedFuture(0L);
    private int remainingCount;

    synchronized void expectTransactions(int transactionCount) {
        checkFailure();
        remainingCount = transactionCount;
        commitTimestamp = new CompletableFuture<>();
    }

    boolean isComplete() {
        return commitTimestamp.state() == Future.State.SUCCESS;
    }

    /** Returns the timestamp of the last transaction, or 0 if there was none. */
    long awaitCompletion() {
        return GatewayAccess.awaitResult(commitTimestamp);
    }

    void checkFailure() {
        if (commitTimestamp.isCompletedExceptionally()) {
            awaitCompletion();
        }
    }

    @Override
    public synchronized void handleCommit(int transactionCount, long timestamp, int firstIndex) {
        remainingCount -= transactionCount;
        if (remainingCount == 0) {
            commitTimestamp.complete(timestamp);
        }
    }

    @Override
    public synchronized void handleFailure(LockstepException failure) {
        commitTimestamp.completeExceptionally(failure);
        commitTimestamp = CompletableFuture.failedFuture(failure);
    }
}
