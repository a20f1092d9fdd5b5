package dev.lockstep.verifier.actor;

import com.google.common.base.Throwables;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.protocol.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;

/** Runs actors until they are stopped. A failure that no retry can fix is a violation. */
public final class ActorGroup implements AutoCloseable {
    private final Findings findings;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean isStopping;
    private volatile boolean isClosed;

    public ActorGroup(Findings findings) {
        this.findings = findings;
    }

    public void startActor(Actor actor) {
        String name = actor.getClass().getSimpleName() + "-" + threads.size();
        threads.add(Thread.ofPlatform().daemon().name(name).start(() -> runActor(actor, name)));
    }

    /** Lets each actor finish its step. */
    public void stopActors(Duration timeout) throws InterruptedException, TimeoutException {
        isStopping = true;
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Thread thread : threads) {
            thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
        }
        List<String> names =
                threads.stream().filter(Thread::isAlive).map(Thread::getName).toList();
        if (!names.isEmpty()) {
            throw new TimeoutException(
                    "clients=%s got no answer within timeout=%ds".formatted(names, timeout.toSeconds()));
        }
    }

    /** Interrupts the actors; their failures no longer count. */
    @Override
    public void close() {
        isStopping = true;
        isClosed = true;
        threads.forEach(Thread::interrupt);
    }

    private void runActor(Actor actor, String name) {
        try (actor) {
            while (!isStopping) {
                runStep(actor, name);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException failure) {
            reportFailure(name + " has ended: " + Throwables.getStackTraceAsString(failure));
        }
    }

    private void reportFailure(String message) {
        if (!isClosed) {
            findings.addViolation(Promise.RECOVERY, message);
        }
    }

    private void runStep(Actor actor, String name) throws InterruptedException {
        try {
            actor.runStep();
        } catch (IOException failure) {
            if (RequestException.isPermanent(failure)) {
                reportFailure(name + " got an unexpected error: " + failure.getMessage());
            }
            findings.incrementCount("retryable_failures");
            Thread.sleep(Context.RETRY_DELAY);
        }
    }
}
