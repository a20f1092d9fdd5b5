package dev.lockstep.worker.rpc;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Hedged reads from a replica group: asks the next replica as soon as the last one fails or exceeds a delay.
 *
 * <p>A replica that was overtaken is asked last for a while, so a paused one costs the delay only once. When all have
 * been asked, the request is repeated at a longer interval in case it was lost.
 */
public final class ReplicaCaller {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RESEND_DELAY = Duration.ofSeconds(1);
    private static final long PENALTY_MILLIS = 1_000;

    private final Messenger messenger;
    private final Environment environment;
    private final Map<Address, Long> penaltyExpiryMillis = new HashMap<>();

    public ReplicaCaller(Messenger messenger) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
    }

    /** Returns the first answer. The failure is a {@link LockstepException}, retryable unless a replica says otherwise. */
    public <Q, R> CompletableFuture<R> call(
            List<Address> replicas, RpcType<Q, R> type, Q request, Duration hedgeDelay) {
        long nowMillis = environment.getClock().getMonotonicMillis();
        penaltyExpiryMillis.values().removeIf(expiry -> expiry < nowMillis);
        List<Address> order = new ArrayList<>(replicas);
        Collections.rotate(order, environment.getRandom().nextInt(order.size()));
        order.sort(Comparator.comparing(penaltyExpiryMillis::containsKey));
        HedgedCall<Q, R> call = new HedgedCall<>(order, type, request, hedgeDelay);
        call.askNextReplica();
        return call.result;
    }

    /** Returns whether a {@code failure} of {@link #call} wraps one of the transport. TIMESTAMP_COMPACTED does if another replica has not answered. */
    public static boolean isUnanswered(LockstepException failure) {
        return failure.getCause() != null;
    }

    private final class HedgedCall<Q, R> {
        final CompletableFuture<R> result = new CompletableFuture<>();
        private final List<Address> order;
        private final RpcType<Q, R> type;
        private final Q request;
        private final Duration hedgeDelay;
        private final Set<Address> failedReplicas = new HashSet<>();
        private Cancellable timer = () -> {};
        private int attemptCount;
        private @Nullable LockstepException refusal;
        private @Nullable Throwable transportFailure;

        HedgedCall(List<Address> order, RpcType<Q, R> type, Q request, Duration hedgeDelay) {
            this.order = order;
            this.type = type;
            this.request = request;
            this.hedgeDelay = hedgeDelay;
        }

        void askNextReplica() {
            int index = attemptCount++ % order.size();
            timer.cancel();
            timer = environment
                    .getScheduler()
                    .schedule(attemptCount < order.size() ? hedgeDelay : RESEND_DELAY, this::askNextReplica);
            if (!failedReplicas.contains(order.get(index))) {
                environment.whenComplete(
                        messenger.call(order.get(index), type, request, TIMEOUT),
                        response -> handleResponse(index, response),
                        failure -> handleFailure(index, failure));
            }
        }

        private void handleResponse(int index, R response) {
            timer.cancel();
            if (!result.isDone()) {
                long expiryMillis = environment.getClock().getMonotonicMillis() + PENALTY_MILLIS;
                order.subList(0, index).forEach(replica -> penaltyExpiryMillis.put(replica, expiryMillis));
                result.complete(response);
            }
        }

        /** A replica that has just restored lacks older versions, which its peer may still have. */
        private void handleFailure(int index, Throwable cause) {
            if (result.isDone()) {
                return;
            }
            LockstepException failure = cause instanceof LockstepException known
                    ? known
                    : new LockstepException(
                            ErrorCode.UNAVAILABLE, "no replica of group=%s answered".formatted(order), cause);
            boolean isFinal = !failure.getCode().isRetryable() && failure.getCode() != ErrorCode.TIMESTAMP_COMPACTED;
            if (refusal == null || !failure.getCode().isRetryable()) {
                refusal = failure;
            }
            transportFailure = failure == cause ? transportFailure : cause;
            failedReplicas.add(order.get(index));
            if (isFinal || failedReplicas.size() == order.size()) {
                timer.cancel();
                result.completeExceptionally(
                        refusal.getCode() == ErrorCode.TIMESTAMP_COMPACTED && transportFailure != null
                                ? new LockstepException(
                                        ErrorCode.TIMESTAMP_COMPACTED,
                                        "%s, and another replica of group=%s did not answer"
                                                .formatted(refusal.getMessage(), order),
                                        transportFailure)
                                : refusal);
            } else if (attemptCount < order.size()) {
                askNextReplica();
            }
        }
    }
}
