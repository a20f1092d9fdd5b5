package dev.lockstep.worker.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.dataflow.InputSegment;
import dev.lockstep.dataflow.StepInput;
import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.worker.exchange.Exchange;
import dev.lockstep.worker.input.FetchedSegment;
import dev.lockstep.worker.input.InputPrefetcher;
import dev.lockstep.worker.input.InputPrefetcher.Input;
import dev.lockstep.worker.shard.ShardThread.FinishedStep;
import dev.lockstep.worker.shard.ShardThread.StageResult;
import io.micrometer.core.instrument.Timer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one timestamp at a time on a replica's shards, alternating their stages with exchanges. Where one group has all shards,
 * the stages follow each other without the event loop.
 */
public final class StepDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(StepDriver.class);

    private final Clock clock;
    private final List<ShardThread> threads;
    private final int firstShard;
    private final Exchange exchange;
    private final InputPrefetcher inputs;
    private final ProgressReporter progress;
    private final BiConsumer<TimestampRecord, List<FinishedStep>> listener;
    private final Timer computeTimer;
    private final Timer exchangeTimer;
    private final MovingAverage activeMicros = new MovingAverage();
    private final MovingAverage stepMicros = new MovingAverage();
    private @Nullable Step step;
    private boolean areRoutesSet;

    /** Continues a step that waits for the next part of its input. */
    private @Nullable Consumer<Input> inputReceiver;

    /** One thread at a time advances a step: the shard that ends a stage last, or the event loop that it hands over to. */
    private final class Step {
        final TimestampRecord record;
        final int inputPartCount;
        final boolean computesViews;
        final StageResult[] results = new StageResult[threads.size()];
        final AtomicInteger resultCount = new AtomicInteger();
        final StepTrace trace = new StepTrace(clock);
        int stage;

        volatile @Nullable Catalog catalog;

        Step(Input input, boolean computesViews) {
            this.computesViews = computesViews;
            this.record = input.record();
            this.inputPartCount = input.partCount();
        }

        synchronized void applyDifference(Catalog base, StoredCatalog change) {
            if (catalog == null) {
                checkState(
                        change.version() == base.getVersion() + 1,
                        "catalog version=%s does not follow version=%s",
                        change.version(),
                        base.getVersion());
                catalog = CatalogCodec.applyDifference(base, change.bytes());
            }
        }

        /** Runs on the shard's thread. */
        void handleResult(int threadIndex, StageResult result) {
            results[threadIndex] = result;
            if (resultCount.incrementAndGet() < results.length) {
                return;
            }
            resultCount.set(0);
            trace.endStage();
            List<byte[][]> outboxes =
                    Arrays.stream(results).map(StageResult::outbox).toList();
            if (result.finishedStep() != null) {
                runOnEventLoop(this::finishStep);
            } else if (exchange.isLocal()) {
                startNextStage(Exchange.selectLocalPayloads(outboxes));
            } else {
                runOnEventLoop(() -> exchange.exchangeStage(record.timestamp(), stage, outboxes, this::startNextStage));
            }
        }

        private void startNextStage(List<byte[]> inbox) {
            trace.endExchange();
            int nextStage = ++stage;
            if (nextStage == inputPartCount) {
                runOnEventLoop(() -> progress.handleFirstExchange(record.timestamp()));
            }
            if (nextStage < inputPartCount) {
                runOnEventLoop(() -> awaitInputPart(() -> runStage(nextStage, inbox)));
            } else {
                runStage(nextStage, inbox);
            }
        }

        private void awaitInputPart(Runnable continuation) {
            inputReceiver = input -> {
                for (int index = 0; index < threads.size(); index++) {
                    int shardIndex = firstShard + index;
                    threads.get(index)
                            .runBeforeNextStep(shard -> shard.setInputPart(selectSegments(input, shardIndex)));
                }
                continuation.run();
            };
            resumeStep();
        }

        private void runStage(int nextStage, List<byte[]> inbox) {
            for (int index = 0; index < threads.size(); index++) {
                int threadIndex = index;
                threads.get(index).runStage(nextStage, inbox, result -> handleResult(threadIndex, result));
            }
        }

        private void finishStep() {
            computeTimer.record(trace.getComputeMicros(), TimeUnit.MICROSECONDS);
            exchangeTimer.record(trace.getExchangeMicros(), TimeUnit.MICROSECONDS);
            if (computesViews) {
                activeMicros.addSample(trace.getComputeMicros());
                stepMicros.addSample(trace.getComputeMicros() + trace.getExchangeMicros());
            }
            LOGGER.debug(
                    "Finished timestamp={}: entryCount={}, {}",
                    record.timestamp(),
                    record.entries().size(),
                    trace);
            step = null;
            progress.handleStepEnd(record.timestamp());
            exchange.completeTimestamp(record.timestamp());
            listener.accept(
                    record,
                    Arrays.stream(results)
                            .map(result -> requireNonNull(result.finishedStep()))
                            .toList());
        }

        private void runOnEventLoop(Runnable task) {
            threads.getFirst().runOnEventLoop(task);
        }
    }

    /** Passes each finished step to {@code listener}, in shard order, while the shards are between steps. */
    public StepDriver(
            Environment environment,
            List<ShardThread> threads,
            int firstShard,
            Exchange exchange,
            InputPrefetcher inputs,
            ProgressReporter progress,
            BiConsumer<TimestampRecord, List<FinishedStep>> listener) {
        this.clock = environment.getClock();
        this.threads = threads;
        this.firstShard = firstShard;
        this.exchange = exchange;
        this.inputs = inputs;
        this.progress = progress;
        this.listener = listener;
        this.computeTimer = environment.getMetrics().timer(LatencyStage.COMPUTE.getMetricName());
        this.exchangeTimer = environment.getMetrics().timer(LatencyStage.EXCHANGE.getMetricName());
    }

    /** Continues a step that waits for a part of its input, if that has been read. */
    public void resumeStep() {
        Consumer<Input> receiver = inputReceiver;
        if (receiver != null && inputs.hasInput()) {
            inputReceiver = null;
            receiver.accept(inputs.takeInput());
        }
    }

    public boolean isIdle() {
        return step == null;
    }

    /** Returns the recent mean time for a step, less the time spent waiting for other groups. */
    public long getActiveMicros() {
        return activeMicros.getAverage();
    }

    /** Returns the recent mean time for a step, including its exchanges. */
    public long getStepMicros() {
        return stepMicros.getAverage();
    }

    public void startStep(Input input, ControlRecord control, boolean computesViews) {
        checkState(step == null, "a step is in progress");
        Step started = new Step(input, computesViews);
        step = started;
        if (!areRoutesSet) {
            areRoutesSet = true;
            threads.forEach(thread -> thread.runBeforeNextStep(shard -> shard.setRoutes(exchange.getRoutes())));
        }
        StoredCatalog change = input.record().catalog();
        if (change != null) {
            // The first shard applies the difference, and the others share its result.
            threads.forEach(thread ->
                    thread.runBeforeNextStep(shard -> started.applyDifference(shard.getLatestCatalog(), change)));
        }
        for (int index = 0; index < threads.size(); index++) {
            int threadIndex = index;
            threads.get(index)
                    .beginStep(
                            () -> decodeInput(input, started.catalog, firstShard + threadIndex, control, computesViews),
                            result -> started.handleResult(threadIndex, result));
        }
    }

    private static StepInput decodeInput(
            Input input, @Nullable Catalog catalog, int shardIndex, ControlRecord control, boolean computesViews) {
        return new StepInput(
                input.record().timestamp(),
                selectSegments(input, shardIndex),
                catalog,
                control,
                input.partCount(),
                input.record().catchUpMillis(),
                computesViews);
    }

    private static List<InputSegment> selectSegments(Input input, int shardIndex) {
        return input.segments().stream()
                .filter(segment -> segment.shardIndex() == shardIndex)
                .sorted(Comparator.comparingInt(FetchedSegment::order))
                .map(segment -> new InputSegment(
                        segment.order(),
                        ChangeSegment.wrap(segment.bytes(), segment.offset(), segment.length()),
                        segment.skipCount()))
                .toList();
    }
}
