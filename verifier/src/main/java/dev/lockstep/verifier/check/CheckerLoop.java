package dev.lockstep.verifier.check;

import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.oracle.PostgresOracle;
import dev.lockstep.verifier.oracle.Sample;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs the history checker on one thread, and the oracle on another whenever that is idle and a sample is due. */
public final class CheckerLoop implements AutoCloseable {
    private static final Duration IDLE_DELAY = Duration.ofMillis(5);

    private final HistoryChecker checker;
    private final PostgresOracle oracle;
    private final Findings findings;
    private final Duration sampleInterval;
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("checker").factory());
    private final Future<?> loop;
    private volatile long finalTimestamp = Long.MAX_VALUE;

    public CheckerLoop(HistoryChecker checker, PostgresOracle oracle, Findings findings, Duration sampleInterval) {
        this.checker = checker;
        this.oracle = oracle;
        this.findings = findings;
        this.sampleInterval = sampleInterval;
        this.loop = executor.submit(() -> {
            checkTimestamps();
            return null;
        });
    }

    /** Throws if the checker or the oracle has failed. */
    public void checkRunning() {
        if (loop.state() == Future.State.FAILED) {
            throw new IllegalStateException("the checker failed", loop.exceptionNow());
        }
    }

    /** Waits for the check of {@code timestamp}, which the reference feed has delivered, and for a last sample. */
    public void finishAt(long timestamp) throws InterruptedException, ExecutionException {
        finalTimestamp = timestamp;
        loop.get();
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void checkTimestamps() throws InterruptedException, ExecutionException {
        Future<?> comparison = CompletableFuture.completedFuture(null);
        long sampleNanos = System.nanoTime();
        while (checker.getCheckedTimestamp() < finalTimestamp) {
            if (!checker.checkNextTimestamp()) {
                Thread.sleep(IDLE_DELAY);
            } else if (comparison.isDone() && System.nanoTime() - sampleNanos > sampleInterval.toNanos()) {
                comparison.get();
                comparison = startComparison();
                sampleNanos = System.nanoTime();
            }
        }
        checker.finishHistory();
        comparison.get();
        startComparison().get();
    }

    private Future<?> startComparison() {
        Sample sample = checker.createSample();
        return executor.submit(() -> {
            oracle.checkSample(sample, findings)
                    .forEach((view, digest) -> checker.addFilteredResult(sample.timestamp(), view, digest));
            return null;
        });
    }
}
