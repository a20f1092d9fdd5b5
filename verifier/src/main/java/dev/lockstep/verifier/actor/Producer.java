package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.protocol.SubmitReply;
import dev.lockstep.verifier.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Sends the workload at a fixed rate, and now and then repeats an old batch, unchanged or with other content. */
public final class Producer implements Actor {
    private static final int MAX_BATCH_SIZE = 2_000;
    private static final int MAX_UNCHECKED_COMMIT_COUNT = 500_000;
    private static final int OLD_BATCH_COUNT = 16;
    private static final Duration STEP_DELAY = Duration.ofMillis(5);

    /** A retry gets the original reply for at least this time. */
    private static final long REPLY_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Context context;
    private final Workload workload;
    private final Random random;
    private final double transactionsPerNano;
    private final ProducerSession session;
    private final List<ProducerSession.Batch> oldBatches = new ArrayList<>();
    private long stepNanos = System.nanoTime();
    private double dueCount;

    public Producer(Context context, Workload workload, Random random, double transactionsPerSecond) {
        this.context = context;
        this.workload = workload;
        this.random = random;
        this.transactionsPerNano = transactionsPerSecond / 1e9;
        this.session = new ProducerSession(context, random);
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(STEP_DELAY);
        long nanos = System.nanoTime();
        dueCount = Math.min(MAX_BATCH_SIZE, dueCount + (nanos - stepNanos) * transactionsPerNano);
        stepNanos = nanos;
        if (context.history().getUncheckedCommitCount() > MAX_UNCHECKED_COMMIT_COUNT) {
            return;
        }
        List<List<Change>> transactions = workload.generateTransactions(random, (int) dueCount);
        dueCount -= transactions.size();
        if (transactions.isEmpty()) {
            return;
        }
        ProducerSession.Batch batch = session.commitBatch(transactions, List.of());
        if (random.nextInt(50) == 0) {
            oldBatches.add(batch);
            repeatBatch(oldBatches.get(random.nextInt(oldBatches.size())));
        }
        if (oldBatches.size() > OLD_BATCH_COUNT) {
            // Mostly the newer ones are evicted, so that some grow older than the retention.
            oldBatches.remove((int) (Math.pow(random.nextDouble(), 0.4) * OLD_BATCH_COUNT));
        }
    }

    private void repeatBatch(ProducerSession.Batch batch) throws InterruptedException {
        List<List<Change>> transactions = new ArrayList<>(batch.transactions());
        boolean isConflict = random.nextBoolean();
        int equalCount = isConflict ? random.nextInt(transactions.size()) : transactions.size();
        if (isConflict) {
            transactions.set(equalCount, ProducerSession.addWitness(transactions.get(equalCount)));
        }
        SubmitReply reply = session.sendUntilAnswered(batch.firstSequence(), transactions);
        if (reply.getErrorCode().equals("already_applied")
                && System.nanoTime() - batch.submittedNanos() > REPLY_RETENTION_NANOS) {
            context.findings().incrementCount("expired_retries");
            return;
        }
        if (!reply.positions().equals(batch.positions().subList(0, equalCount))
                || !reply.getErrorCode().equals(isConflict ? "sequence_conflict" : "")) {
            context.findings()
                    .addViolation(
                            Promise.EXACTLY_ONCE_INPUT,
                            "a retry of producer=%s from sequence=%d at position=%s with %d of %d lines unchanged got error=%s after %d lines: %s"
                                    .formatted(
                                            session.getProducerId(),
                                            batch.firstSequence(),
                                            batch.positions().getFirst(),
                                            equalCount,
                                            transactions.size(),
                                            reply.error(),
                                            reply.positions().size(),
                                            reply.positions()));
        }
        context.findings().incrementCount(isConflict ? "conflicting_retries" : "identical_retries");
    }
}
