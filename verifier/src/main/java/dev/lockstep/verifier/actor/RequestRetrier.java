package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;

/**
 * Repeats a request for an old timestamp until it is answered. Without this, a cluster could hide lost history behind
 * retryable errors.
 */
record RequestRetrier(Context context, Random random) {
    /** How long a request may keep failing while strict reads succeed on the same gateways. */
    private static final Duration MAX_REFUSAL_DURATION = Duration.ofSeconds(20);

    interface Request {
        void sendRequest(Gateway gateway) throws IOException, InterruptedException;
    }

    void retryUntilAnswered(String description, Request request) throws IOException, InterruptedException {
        long servingSinceNanos = System.nanoTime();
        while (true) {
            Gateway gateway = context.pickGateway(random);
            try {
                request.sendRequest(gateway);
                return;
            } catch (IOException failure) {
                RequestException.throwIfPermanent(failure);
                context.findings().incrementCount("retryable_failures");
                if (!isServing(gateway)) {
                    servingSinceNanos = System.nanoTime();
                } else if (System.nanoTime() - servingSinceNanos > MAX_REFUSAL_DURATION.toNanos()) {
                    context.findings()
                            .addViolation(
                                    Promise.RECOVERY,
                                    "%s has failed for %d s, while strict reads succeeded: %s"
                                            .formatted(description, MAX_REFUSAL_DURATION.toSeconds(), failure));
                    return;
                }
                Thread.sleep(Context.RETRY_DELAY);
            }
        }
    }

    private boolean isServing(Gateway gateway) throws IOException, InterruptedException {
        try {
            return context.readStrictTimestamp(gateway) > 0;
        } catch (IOException failure) {
            RequestException.throwIfPermanent(failure);
            return false;
        }
    }
}
