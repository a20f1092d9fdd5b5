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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Runs one timestamp at a time on a replica's shards, alternating their stages with exchanges. */
public final class StepDriver {
    /** The weight of the last step in {@link #getActiveMicros} is 1 in this many. */
    private static final int SMOOTHING_DIVISOR = 8;

    private final Clock clock;
    private final List<ShardThread> threads;
    private final int firstShard;
    private final Exchange exchange;
    private final BiConsumer<TimestampRecord, List<FinishedStep>> listener;
    private final Timer computeTimer;
    private final Timer exchangeTimer;
    private @Nullable Step step;
    private long activeMicros;

    private final class Step {
        final TimestampRecord record;
        final Map<Integer, StageResult> results = new TreeMap<>();
        final long startNanos = clock.getNanos();
        long exchangeNanos;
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
            if (result.finishedStep() != null) {
                finishStep(stageResults);
                return;
            }
            long exchangeStartNanos = clock.getNanos();
            List<byte[][]> outboxes =
                    stageResults.stream().map(StageResult::outbox).toList();
            exchange.exchangeStage(record.timestamp(), stage++, outboxes, parcels -> {
                exchangeNanos += clock.getNanos() - exchangeStartNanos;
                runStage(parcels);
            });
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
            long computeNanos = clock.getNanos() - startNanos - exchangeNanos;
            computeTimer.record(computeNanos, TimeUnit.NANOSECONDS);
            exchangeTimer.record(exchangeNanos, TimeUnit.NANOSECONDS);
            activeMicros += (computeNanos / 1_000 - activeMicros) / SMOOTHING_DIVISOR;
            step = null;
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
            BiConsumer<TimestampRecord, List<FinishedStep>> listener) {
        this.clock = environment.getClock();
        this.threads = threads;
        this.firstShard = firstShard;
        this.exchange = exchange;
        this.listener = listener;
        this.computeTimer = environment.getMetrics().timer("lockstep.worker.step.compute");
        this.exchangeTimer = environment.getMetrics().timer("lockstep.worker.step.exchange");
    }

    public boolean isIdle() {
        return step == null;
    }

    /** Returns the recent mean time for a step, less the time spent waiting for other groups. */
    public long getActiveMicros() {
        return activeMicros;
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
