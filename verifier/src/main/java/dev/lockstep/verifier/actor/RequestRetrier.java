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
    /** How long a request may fail on gateways that answer strict reads. Only an outage of all gateways starts it again. */
    private static final Duration MAX_REFUSAL_DURATION = Duration.ofSeconds(20);

    interface Request {
        void sendRequest(Gateway gateway) throws IOException, InterruptedException;
    }

    /** Sums the time of the attempts that have failed on a serving gateway since the last outage. */
    static final class RefusalTimer {
        private long lastNanos;
        private long refusalNanos;

        RefusalTimer(long startNanos) {
            lastNanos = startNanos;
        }

        long addFailure(long nowNanos, boolean isGatewayServing, boolean isClusterServing) {
            refusalNanos = isClusterServing ? refusalNanos + (isGatewayServing ? nowNanos - lastNanos : 0) : 0;
            lastNanos = nowNanos;
            return refusalNanos;
        }
    }

    void retryUntilAnswered(String description, Request request) throws IOException, InterruptedException {
        RefusalTimer timer = new RefusalTimer(System.nanoTime());
        while (true) {
            Gateway gateway = context.pickGateway(random);
            try {
                request.sendRequest(gateway);
                return;
            } catch (IOException failure) {
                RequestException.throwIfPermanent(failure);
                context.findings().incrementCount("retryable_failures");
                boolean isGatewayServing = isServing(gateway);
                boolean isClusterServing = isGatewayServing || isAnyGatewayServing();
                if (timer.addFailure(System.nanoTime(), isGatewayServing, isClusterServing)
                        > MAX_REFUSAL_DURATION.toNanos()) {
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

    private boolean isAnyGatewayServing() throws IOException, InterruptedException {
        for (Gateway gateway : context.gateways()) {
            if (isServing(gateway)) {
                return true;
            }
        }
        return false;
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
