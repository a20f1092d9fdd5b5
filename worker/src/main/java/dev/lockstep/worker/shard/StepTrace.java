package dev.lockstep.worker.shard;

import dev.lockstep.transport.Clock;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The durations of one step's stages and of the exchanges between them. */
final class StepTrace {
    private final Clock clock;
    private final long startMillis;
    private final LongArrayList phaseMicros = new LongArrayList();
    private long phaseStartNanos;
    private long computeMicros;
    private long exchangeMicros;

    StepTrace(Clock clock) {
        this.clock = clock;
        this.startMillis = clock.getWallMillis();
        this.phaseStartNanos = clock.getNanos();
    }

    void endStage() {
        computeMicros += endPhase();
    }

    void endExchange() {
        exchangeMicros += endPhase();
    }

    long getComputeMicros() {
        return computeMicros;
    }

    long getExchangeMicros() {
        return exchangeMicros;
    }

    @Override
    public String toString() {
        return "startMillis=%d, phaseMicros=%s".formatted(startMillis, phaseMicros);
    }

    private long endPhase() {
        long nowNanos = clock.getNanos();
        long micros = (nowNanos - phaseStartNanos) / 1_000;
        phaseMicros.add(micros);
        phaseStartNanos = nowNanos;
        return micros;
    }
}
