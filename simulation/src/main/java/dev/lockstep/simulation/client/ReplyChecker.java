package dev.lockstep.simulation.client;

import com.google.common.collect.ImmutableSet;
import dev.lockstep.client.Commit;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.client.LedgerSubscriber.Application;
import dev.lockstep.simulation.client.LedgerSubscriber.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Compares the replies that ended producers got with the transactions that are applied. */
record ReplyChecker(Map<TransactionId, Application> applications) {
    static final ImmutableSet<ErrorCode> EXPECTED_REFUSALS = ImmutableSet.of(
            ErrorCode.SEQUENCE_CONFLICT,
            ErrorCode.PRODUCER_FENCED,
            ErrorCode.UNDEFINED_TABLE,
            ErrorCode.PERMISSION_DENIED);

    void checkProducer(ProducerInstance producer) {
        boolean isPrefix = true;
        for (int index = 0; index < producer.commits.size(); index++) {
            long sequence = producer.firstSequence + index;
            CompletableFuture<Commit> commit = producer.commits.get(index);
            Invariant.TRUTHFUL_REPLY.check(commit.isDone(), "%s got no reply for sequence=%d", producer, sequence);
            Application application = applications.get(new TransactionId(producer.producerId, sequence));
            boolean isApplied = application != null && application.author() == producer.author;
            Object reply = commit.isCompletedExceptionally()
                    ? LockstepException.from(commit.exceptionNow()).getCode()
                    : commit.resultNow();
            Invariant.STREAM_PREFIX.check(
                    isPrefix
                            || !isApplied
                            || (producer.author == ProducerInstance.SHARED_AUTHOR && reply instanceof ErrorCode),
                    "%s has applied sequence=%d without its predecessor",
                    producer,
                    sequence);
            Invariant.TRUTHFUL_REPLY.check(
                    isTruthful(producer, reply, application),
                    "%s got %s for sequence=%d, which is applied as %s; it ended with %s",
                    producer,
                    reply,
                    sequence,
                    application,
                    producer.getEnd());
            isPrefix &= isApplied || reply == ErrorCode.ALREADY_APPLIED;
        }
    }

    void checkFencing(ProducerInstance producer, List<ProducerInstance> allProducers) {
        List<ProducerInstance> competitors = allProducers.stream()
                .filter(other -> other != producer && other.producerId.equals(producer.producerId))
                .toList();
        LockstepException end = producer.getEnd();
        Invariant.EPOCH_FENCING.check(
                end == null
                        || end.getCode() != ErrorCode.PRODUCER_FENCED
                        || competitors.stream()
                                .anyMatch(other -> other.creationNanos <= producer.endNanos
                                        && Math.min(other.epochOpenNanos, other.endNanos) >= producer.creationNanos),
                "%s was fenced without a competitor",
                producer);
        long fencedSequence = competitors.stream()
                .filter(other ->
                        !other.isReplaying && other.firstSequence > 0 && other.creationNanos > producer.epochOpenNanos)
                .mapToLong(other -> other.firstSequence)
                .min()
                .orElse(Long.MAX_VALUE);
        for (long sequence = fencedSequence; sequence < producer.firstSequence + producer.commits.size(); sequence++) {
            Application application = applications.get(new TransactionId(producer.producerId, sequence));
            Invariant.EPOCH_FENCING.check(
                    application == null
                            || application.author() != producer.author
                            || producer.author == ProducerInstance.SHARED_AUTHOR,
                    "%s has applied sequence=%d after it was fenced",
                    producer,
                    sequence);
        }
    }

    private static boolean isTruthful(ProducerInstance producer, Object reply, @Nullable Application application) {
        if (reply == ErrorCode.OUTCOME_UNKNOWN) {
            return true;
        }
        if (application == null) {
            return EXPECTED_REFUSALS.contains(reply);
        }
        if (reply instanceof Commit commit) {
            return application.equals(new Application(producer.author, commit.timestamp()));
        }
        boolean isOwn = application.author() == producer.author;
        if (reply == ErrorCode.ALREADY_APPLIED) {
            return isOwn || producer.isReplaying;
        }
        // Another instance may apply a shared transaction after this one was refused.
        return EXPECTED_REFUSALS.contains(reply) && (!isOwn || producer.author == ProducerInstance.SHARED_AUTHOR);
    }
}
