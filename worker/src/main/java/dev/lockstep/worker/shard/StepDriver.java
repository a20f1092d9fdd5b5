package dev.lockstep.worker.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.dataflow.InputSegment;
import dev.lockstep.dataflow.StepInput;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.exchange.Exchange;
import dev.lockstep.worker.exchange.Parcel;
import dev.lockstep.worker.input.FetchedSegment;
import dev.lockstep.worker.input.InputPrefetcher.Input;
import dev.lockstep.worker.shard.ShardThread.FinishedStep;
import dev.lockstep.worker.shard.ShardThread.StageResult;
import io.micrometer.core.instrument.Timer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one timestamp at a time on a replica's shards, alternating their stages with exchanges. */
public final class StepDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(StepDriver.class);

    private final Clock clock;
    private final List<ShardThread> threads;
    private final int firstShard;
    private final Exchange exchange;
    private final ProgressReporter progress;
    private final BiConsumer<TimestampRecord, List<FinishedStep>> listener;
    private final Timer computeTimer;
    private final Timer exchangeTimer;
    private final MovingAverage activeMicros = new MovingAverage();
    private @Nullable Step step;

    private final class Step {
        final TimestampRecord record;
        final Map<Integer, StageResult> results = new TreeMap<>();
        final long startMillis = clock.getWallMillis();

        /** The durations of the stages and, between them, of the exchanges. */
        final LongArrayList phaseMicros = new LongArrayList();

        long phaseStartNanos = clock.getNanos();
        int stage;

        Step(TimestampRecord record) {
            this.record = record;
        }

        void handleResult(int threadIndex, StageResult result) {
            results.put(threadIndex, result);
            if (results.size() < threads.size()) {
                return;
            }
            List<StageResult> stageResults = List.copyOf(results.values());
            results.clear();
            endPhase();
            if (result.finishedStep() != null) {
                finishStep(stageResults);
                return;
            }
            List<byte[][]> outboxes =
                    stageResults.stream().map(StageResult::outbox).toList();
            exchange.exchangeStage(record.timestamp(), stage++, outboxes, parcels -> {
                endPhase();
                runStage(parcels);
                if (stage == 1) {
                    progress.handleFirstExchange(record.timestamp());
                }
            });
        }

        private void endPhase() {
            long nowNanos = clock.getNanos();
            phaseMicros.add((nowNanos - phaseStartNanos) / 1_000);
            phaseStartNanos = nowNanos;
        }

        private long sumAlternatePhases(int firstIndex) {
            long micros = 0;
            for (int index = firstIndex; index < phaseMicros.size(); index += 2) {
                micros += phaseMicros.getLong(index);
            }
            return micros;
        }

        private void runStage(List<Parcel> parcels) {
            for (int index = 0; index < threads.size(); index++) {
                int threadIndex = index;
                List<byte[]> inbox = parcels.stream()
                        .filter(parcel -> parcel.destinationShard() == firstShard + threadIndex)
                        .map(Parcel::payload)
                        .toList();
                threads.get(index).runStage(stage, inbox, result -> handleResult(threadIndex, result));
            }
        }

        private void finishStep(List<StageResult> stageResults) {
            long computeMicros = sumAlternatePhases(0);
            computeTimer.record(computeMicros, TimeUnit.MICROSECONDS);
            exchangeTimer.record(sumAlternatePhases(1), TimeUnit.MICROSECONDS);
            activeMicros.add(computeMicros);
            LOGGER.debug(
                    "Finished timestamp={}: startMillis={}, entryCount={}, phaseMicros={}",
                    record.timestamp(),
                    startMillis,
                    record.entries().size(),
                    phaseMicros);
            step = null;
            progress.handleStepEnd(record.timestamp());
            exchange.completeTimestamp(record.timestamp());
            listener.accept(
                    record,
                    stageResults.stream()
                            .map(result -> requireNonNull(result.finishedStep()))
                            .toList());
        }
    }

    /** Passes each finished step to {@code listener}, in shard order, while the shards are between steps. */
    public StepDriver(
            Environment environment,
            List<ShardThread> threads,
            int firstShard,
            Exchange exchange,
            ProgressReporter progress,
            BiConsumer<TimestampRecord, List<FinishedStep>> listener) {
        this.clock = environment.getClock();
        this.threads = threads;
        this.firstShard = firstShard;
        this.exchange = exchange;
        this.progress = progress;
        this.listener = listener;
        this.computeTimer = environment.getMetrics().timer("lockstep.worker.step.compute");
        this.exchangeTimer = environment.getMetrics().timer("lockstep.worker.step.exchange");
    }

    public boolean isIdle() {
        return step == null;
    }

    /** Returns the recent mean time for a step, less the time spent waiting for other groups. */
    public long getActiveMicros() {
        return activeMicros.get();
    }

    public void startStep(Input input) {
        checkState(step == null, "a step is in progress");
        Step started = new Step(input.record());
        step = started;
        for (int index = 0; index < threads.size(); index++) {
            int threadIndex = index;
            threads.get(index)
                    .beginStep(
                            () -> decodeInput(input, firstShard + threadIndex),
                            result -> started.handleResult(threadIndex, result));
        }
    }

    private static StepInput decodeInput(Input input, int shardIndex) {
        List<InputSegment> segments = input.segments().stream()
                .filter(segment -> segment.shardIndex() == shardIndex)
                .sorted(Comparator.comparingInt(FetchedSegment::order))
                .map(segment -> new InputSegment(
                        segment.order(),
                        ChangeSegment.wrap(segment.bytes(), segment.offset(), segment.length()),
                        segment.skipCount()))
                .toList();
        StoredCatalog catalog = input.record().catalog();
        return new StepInput(
                input.record().timestamp(), segments, catalog == null ? null : CatalogCodec.decode(catalog.bytes()));
    }
}
