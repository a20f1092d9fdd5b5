package dev.lockstep.verifier.actor;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.lockstep.verifier.history.Acknowledgments;
import dev.lockstep.verifier.history.Position;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.HttpConnection;
import dev.lockstep.verifier.protocol.JsonText;
import dev.lockstep.verifier.protocol.ProducerEpoch;
import dev.lockstep.verifier.protocol.RequestException;
import dev.lockstep.verifier.protocol.SubmitReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One producer id. It sends each batch until all of it is acknowledged, through any gateway, and records the commits. */
public final class ProducerSession {
    private static final Duration BASE_TIMEOUT = Duration.ofSeconds(2);
    private static final int BYTES_PER_TIMEOUT_MILLI = 2_000;

    private static final String FENCED = "producer_fenced";

    /** A gateway opens a second epoch for one request if a leader's failure has lost the reply for the first. */
    private static final int MAX_FENCE_COUNT_PER_OPENING = 2;

    /** An acknowledged batch. */
    record Batch(long firstSequence, List<List<Change>> transactions, List<Position> positions, long submittedNanos) {}

    private final Context context;
    private final Random random;
    private final String producerId = "verify-" + UUID.randomUUID();
    private Gateway gateway;
    private long nextSequence = 1;
    private Position lastPosition = Position.START;

    private @Nullable ProducerEpoch epoch;

    /** The requests for an epoch that a gateway may still hold, and that would fence the current one. */
    private final AtomicInteger unansweredOpeningCount = new AtomicInteger();

    /** The epochs that such requests may have fenced. */
    private final Set<ProducerEpoch> fencedEpochs = ConcurrentHashMap.newKeySet();

    public ProducerSession(Context context, Random random) {
        this.context = context;
        this.random = random;
        this.gateway = context.pickGateway(random);
    }

    /** Adds the witness's increment to each transaction, and commits them. */
    public void commitTransactions(List<List<Change>> transactions) throws InterruptedException {
        commitBatch(transactions, List.of());
    }

    /** Also sends {@code refusedSuffix} after them, whose first transaction must be refused as malformed. */
    Batch commitBatch(List<List<Change>> bareTransactions, List<List<Change>> refusedSuffix)
            throws InterruptedException {
        List<List<Change>> transactions =
                bareTransactions.stream().map(ProducerSession::addWitness).toList();
        Acknowledgments acknowledgments = new Acknowledgments(
                producerId, nextSequence, transactions, lastPosition, context.history(), context.findings());
        long submittedNanos = System.nanoTime();
        boolean isRestarted = false;
        while (acknowledgments.getPositions().size() < transactions.size()) {
            ProducerEpoch previousEpoch = epoch;
            // A new epoch must match the whole batch.
            isRestarted |= !getOrOpenEpoch().equals(previousEpoch);
            int offset = isRestarted
                    ? 0
                    : random.nextInt(acknowledgments.getPositions().size() + 1);
            sendBatch(
                    requireNonNull(epoch),
                    acknowledgments,
                    offset,
                    transactions.subList(offset, transactions.size()),
                    refusedSuffix);
        }
        Batch batch = new Batch(nextSequence, transactions, acknowledgments.getPositions(), submittedNanos);
        nextSequence += transactions.size();
        epoch = refusedSuffix.isEmpty() ? epoch : null;
        lastPosition = batch.positions().getLast();
        return batch;
    }

    /** Sends lines that must not commit anything new, and returns the first reply that is not a retryable error. */
    SubmitReply sendUntilAnswered(long sequence, List<List<Change>> transactions) throws InterruptedException {
        byte[] body = JsonText.formatTransactions(transactions);
        for (boolean isRetry = false; ; isRetry = true) {
            ProducerEpoch sendEpoch = getOrOpenEpoch();
            try {
                SubmitReply reply = HttpConnection.awaitReply(
                        context.pickGateway(random).getHttp().submitTransactions(sendEpoch, sequence, body),
                        getTimeout(body));
                if (reply.error().isPresent() && !reply.isRetryable()) {
                    epoch = null;
                }
                // The refusal of an earlier attempt, whose reply was lost, may have ended the epoch.
                boolean isFenced = reply.getErrorCode().equals(FENCED) && (isRetry || recordFence(sendEpoch));
                if (!reply.isRetryable() && !isFenced) {
                    return reply;
                }
            } catch (IOException _) {
                context.findings().incrementCount("retryable_failures");
            }
            Thread.sleep(Context.RETRY_DELAY);
        }
    }

    ProducerEpoch getOrOpenEpoch() throws InterruptedException {
        while (epoch == null || fencedEpochs.contains(epoch)) {
            try {
                epoch = context.pickGateway(random).getHttp().openEpoch(producerId, nextSequence);
            } catch (IOException failure) {
                if (RequestException.isPermanent(failure)) {
                    throw new UncheckedIOException(failure);
                }
                unansweredOpeningCount.incrementAndGet();
                Thread.sleep(Context.RETRY_DELAY);
            }
        }
        return epoch;
    }

    String getProducerId() {
        return producerId;
    }

    long getNextSequence() {
        return nextSequence;
    }

    static List<Change> addWitness(List<Change> changes) {
        return ImmutableList.<Change>builder()
                .addAll(changes)
                .add(OrderWitness.INCREMENT)
                .build();
    }

    private void sendBatch(
            ProducerEpoch sendEpoch,
            Acknowledgments acknowledgments,
            int offset,
            List<List<Change>> transactions,
            List<List<Change>> refusedSuffix)
            throws InterruptedException {
        byte[] body = JsonText.formatTransactions(ImmutableList.copyOf(Iterables.concat(transactions, refusedSuffix)));
        long sequence = nextSequence + offset;
        Function<Gateway, CompletableFuture<Boolean>> send = target -> target.getHttp()
                .submitTransactions(sendEpoch, sequence, body)
                .thenApply(reply -> handleFence(sendEpoch, reply))
                .thenApply(reply -> acknowledgments.recordReply(offset, !refusedSuffix.isEmpty(), reply));
        if (random.nextInt(50) == 0) {
            context.findings().incrementCount("concurrent_duplicate_requests");
            var _ = send.apply(context.pickGateway(random));
        }
        boolean isComplete;
        try {
            isComplete = HttpConnection.awaitReply(send.apply(gateway), getTimeout(body));
        } catch (IOException _) {
            isComplete = false;
        }
        if (!isComplete) {
            context.findings().incrementCount("producer_retries");
            Thread.sleep(Context.RETRY_DELAY);
        }
        if (!isComplete || random.nextInt(20) == 0) {
            gateway = context.pickGateway(random);
        }
    }

    /** Makes reply retryable if it reports a fence that an unanswered request for an epoch explains. */
    private SubmitReply handleFence(ProducerEpoch sendEpoch, SubmitReply reply) {
        if (!reply.getErrorCode().equals(FENCED) || !recordFence(sendEpoch)) {
            return reply;
        }
        return new SubmitReply(
                reply.positions(), Optional.of(new RequestException(FENCED, sendEpoch.toString(), true)));
    }

    /** Returns whether the unanswered requests for an epoch explain all fences, including that of fencedEpoch. */
    private boolean recordFence(ProducerEpoch fencedEpoch) {
        fencedEpochs.add(fencedEpoch);
        return fencedEpochs.size() <= MAX_FENCE_COUNT_PER_OPENING * unansweredOpeningCount.get();
    }

    private static Duration getTimeout(byte[] body) {
        return BASE_TIMEOUT.plusMillis(body.length / BYTES_PER_TIMEOUT_MILLI);
    }
}
