package dev.lockstep.verifier;

import dev.lockstep.verifier.protocol.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Waits for conditions that only polling can observe. */
public final class Polling {
    private static final Duration DELAY = Duration.ofMillis(100);

    /** A condition that counts as false when it fails with a retryable error. */
    public interface Condition {
        boolean isMet() throws IOException, InterruptedException;
    }

    private Polling() {}

    public static void waitUntil(Condition condition, Duration timeout, Supplier<String> description)
            throws IOException, InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        String lastFailure = "";
        while (System.nanoTime() - deadlineNanos < 0) {
            try {
                if (condition.isMet()) {
                    return;
                }
            } catch (IOException failure) {
                RequestException.throwIfPermanent(failure);
                lastFailure = "; last failure: " + failure;
            }
            Thread.sleep(DELAY);
        }
        throw new TimeoutException(
                "timeout=%ds elapsed before %s%s".formatted(timeout.toSeconds(), description.get(), lastFailure));
    }
}
