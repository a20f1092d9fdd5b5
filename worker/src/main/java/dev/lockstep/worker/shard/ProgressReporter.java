package dev.lockstep.worker.shard;

import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import java.time.Duration;

/**
 * Tells the sequencers when to issue the next timestamp, so that its input arrives as the current step ends. Earlier,
 * that input would wait in a queue; later, the shards would be idle.
 *
 * <p>The report is never sent before the step's first exchange has ended, because the wait for the slowest group's input
 * cannot be predicted. After that exchange, it precedes the expected end of the step by the recent lead time: the time from a
 * report until the next input is complete.
 */
public final class ProgressReporter {
    /** Receives one report for each step. */
    public interface Receiver {
        void reportProgress(long completedTimestamp, long readyTimestamp);
    }

    private final Environment environment;
    private final Receiver receiver;
    private final MovingAverage remainingNanos = new MovingAverage();
    private final MovingAverage leadNanos = new MovingAverage();
    private Cancellable timer = () -> {};
    private long completedTimestamp;
    private long readyTimestamp;
    private long inputTimestamp;
    private long exchangedNanos;
    private long reportNanos;

    public ProgressReporter(Environment environment, Receiver receiver) {
        this.environment = environment;
        this.receiver = receiver;
    }

    /** Notes that the input of {@code timestamp} is complete. Idempotent. */
    public void handleInput(long timestamp, long previousTimestamp) {
        if (timestamp > inputTimestamp && readyTimestamp > 0) {
            leadNanos.addSample(previousTimestamp == readyTimestamp ? getNanos() - reportNanos : 0);
        }
        inputTimestamp = timestamp;
    }

    /** Sends the last report again, for a receiver that has ignored it. */
    public void repeatReport() {
        if (readyTimestamp > 0) {
            receiver.reportProgress(completedTimestamp, readyTimestamp);
        }
    }

    void handleFirstExchange(long timestamp) {
        exchangedNanos = getNanos();
        long delayNanos = remainingNanos.getAverage() - leadNanos.getAverage();
        if (delayNanos > 0) {
            timer = environment.getScheduler().schedule(Duration.ofNanos(delayNanos), () -> sendReport(timestamp));
        } else {
            sendReport(timestamp);
        }
    }

    void handleStepEnd(long timestamp) {
        remainingNanos.addSample(getNanos() - exchangedNanos);
        completedTimestamp = timestamp;
        timer.cancel();
        sendReport(timestamp);
    }

    private void sendReport(long timestamp) {
        if (timestamp > readyTimestamp) {
            readyTimestamp = timestamp;
            reportNanos = getNanos();
            receiver.reportProgress(completedTimestamp, timestamp);
        }
    }

    private long getNanos() {
        return environment.getClock().getNanos();
    }
}
