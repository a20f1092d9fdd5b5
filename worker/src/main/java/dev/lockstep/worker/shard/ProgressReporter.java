package dev.lockstep.worker.shard;

import dev.lockstep.sequencer.RecentMedian;
import dev.lockstep.sequencer.StepTiming;
import dev.lockstep.sequencer.protocol.SequencerProtocol.Progress;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Reports each step to the sequencers, which pace the timestamps by its {@link StepTiming}. The report follows the step's
 * first exchange, which proves that every group has its input. A step that ends well before the leader expects it to is
 * reported again.
 */
public final class ProgressReporter {
    /** A smaller gain is not worth a message from each reporting worker. */
    private static final long MIN_EARLINESS_MICROS = 10_000;

    private final Clock clock;
    private final RecentMedian serviceMicros = new RecentMedian();
    private final Consumer<Progress> receiver;
    private final Map<Long, Long> inputNanosByTimestamp = new HashMap<>();
    private long completedTimestamp;
    private long startedTimestamp;
    private long startedNanos;
    private long completedNanos;

    public ProgressReporter(Environment environment, Consumer<Progress> receiver) {
        this.clock = environment.getClock();
        this.receiver = receiver;
        this.startedNanos = clock.getNanos();
        this.completedNanos = startedNanos;
    }

    /** Notes that the input of timestamp has been complete since inputNanos. Idempotent. */
    public void handleInput(long timestamp, long inputNanos) {
        inputNanosByTimestamp.put(timestamp, inputNanos);
    }

    void handleFirstExchange(long timestamp) {
        long nowNanos = clock.getNanos();
        long inputNanos = Objects.requireNonNullElse(inputNanosByTimestamp.remove(timestamp), nowNanos);
        long previousEndNanos = completedTimestamp == startedTimestamp ? completedNanos : nowNanos;
        long idleNanos = Math.max(0, inputNanos - previousEndNanos);
        long queueNanos = Math.max(0, previousEndNanos - inputNanos);
        StepTiming timing = new StepTiming((nowNanos - startedNanos - idleNanos) / 1_000, queueNanos / 1_000);
        serviceMicros.addSample(timing.serviceMicros());
        startedTimestamp = timestamp;
        startedNanos = nowNanos;
        receiver.accept(new Progress(completedTimestamp, timestamp, timing));
    }

    void handleStepEnd(long timestamp) {
        completedTimestamp = timestamp;
        completedNanos = clock.getNanos();
        if (timestamp == startedTimestamp
                && serviceMicros.getMedian() - (completedNanos - startedNanos) / 1_000 >= MIN_EARLINESS_MICROS) {
            receiver.accept(new Progress(timestamp, timestamp, StepTiming.ZERO));
        }
    }
}
