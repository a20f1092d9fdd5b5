package dev.lockstep.benchmarks.cluster;

import static dev.lockstep.benchmarks.cluster.RunClock.NANOS_PER_MILLI;
import static dev.lockstep.benchmarks.cluster.RunClock.NANOS_PER_SECOND;

import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.client.LockstepClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends open-loop traffic: every transaction has a scheduled time that does not depend on the cluster's speed, and
 * latencies count from it. Each producer sends the transactions that are due once per tick.
 */
final class TrafficDriver {
    private static final long TICK_NANOS = 5 * NANOS_PER_MILLI;
    private static final long SETTLEMENT_PERIOD_NANOS = 10 * NANOS_PER_SECOND;

    private final Supplier<SegmentSender> senderFactory;
    private final RunClock clock;
    private final TableChecker tables;
    private final Failures failures;
    private final double rate;
    private final List<TransactionGenerator> generators = new ArrayList<>();
    private final @Nullable TransactionGenerator settlementGenerator;
    private final Workload.@Nullable PriceTicks priceTicks;
    private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final AtomicLong acknowledgedBytes = new AtomicLong();
    private final List<Thread> threads = new ArrayList<>();

    /** Transactions that are scheduled for this time or later are not sent. */
    private volatile long endNanos;

    TrafficDriver(
            LockstepClient client,
            Supplier<SegmentSender> senderFactory,
            Workload workload,
            RunOptions options,
            RunClock clock,
            TableChecker tables,
            Failures failures) {
        this.tables = tables;
        this.senderFactory = senderFactory;
        this.clock = clock;
        this.failures = failures;
        rate = options.rate();
        int count = rate > 0 ? Math.min(options.producerCount(), workload.getMaxProducerCount()) : 0;
        for (int index = 0; index < count; index++) {
            generators.add(workload.createTrafficGenerator(client::getTable, index, count, rate));
        }
        priceTicks = workload.createPriceTicks(client::getTable);
        settlementGenerator = options.settlementChangeCount() > 0 && count > 0
                ? workload.createSettlementGenerator(client::getTable, options.settlementChangeCount())
                : null;
    }

    /** Starts a new schedule, which continues the workload where {@link #stop} left it. */
    void start() {
        endNanos = Long.MAX_VALUE;
        for (int index = 0; index < generators.size(); index++) {
            TransactionGenerator generator = generators.get(index);
            long startNanos = clock.getNanos() + TICK_NANOS * index / generators.size();
            startProducer(producer ->
                    new Sender(producer, startNanos, getSpacingNanos(), Submission.Kind.TRAFFIC).sendAll(generator));
        }
        if (priceTicks != null) {
            startProducer(producer -> new Sender(
                            producer,
                            clock.getNanos(),
                            NANOS_PER_SECOND / priceTicks.rate(),
                            Submission.Kind.PRICE_TICK)
                    .sendAll(priceTicks.generator()));
        }
        if (settlementGenerator != null) {
            startProducer(producer -> sendSettlements(producer, settlementGenerator));
        }
    }

    /** Sends the traffic of the past {@code length} as fast as the cluster accepts it, without settlements. */
    void sendHistory(Duration length) throws InterruptedException {
        long nowNanos = clock.getNanos();
        double spacingNanos = getSpacingNanos();
        for (TransactionGenerator generator : generators) {
            startProducer(producer -> {
                TransactionBuffer buffer = new TransactionBuffer(segments -> tables.submitSegments(producer, segments));
                for (long count = (long) (length.toNanos() / spacingNanos); count > 0; count--) {
                    buffer.appendTransaction(generator, clock.toEpochMicros(nowNanos - (long) (count * spacingNanos)));
                }
                buffer.flush();
            });
        }
        stop(0);
    }

    /** Sends what is scheduled before {@code endNanos}, and waits until everything that was sent is acknowledged. */
    void stop(long endNanos) throws InterruptedException {
        this.endNanos = endNanos;
        for (Thread thread : threads) {
            thread.join();
        }
    }

    long getAcknowledgedCount() {
        return acknowledgedCount.get();
    }

    long getAcknowledgedBytes() {
        return acknowledgedBytes.get();
    }

    List<Submission> getSubmissions() {
        return List.copyOf(submissions);
    }

    private double getSpacingNanos() {
        return NANOS_PER_SECOND * generators.size() / rate;
    }

    private void startProducer(Consumer<SegmentSender> body) {
        threads.add(Thread.ofPlatform()
                .daemon()
                .name("producer-" + threads.size())
                .start(() -> {
                    try (SegmentSender producer = senderFactory.get()) {
                        body.accept(producer);
                    } catch (RuntimeException failure) {
                        failures.addFailure("a producer failed: %s", failure);
                    }
                }));
    }

    private void sendSettlements(SegmentSender producer, TransactionGenerator generator) {
        for (long dueNanos = clock.getNanos() + SETTLEMENT_PERIOD_NANOS / 2; ; dueNanos += SETTLEMENT_PERIOD_NANOS) {
            List<ChangeSegment> chunks = new ArrayList<>();
            TransactionBuffer buffer = new TransactionBuffer(chunks::addAll);
            buffer.appendTransaction(generator, clock.toEpochMicros(dueNanos));
            buffer.flush();
            while (dueNanos < endNanos && clock.getNanos() < dueNanos) {
                clock.sleepUntil(Math.min(dueNanos, clock.getNanos() + 100 * NANOS_PER_MILLI));
            }
            if (dueNanos >= endNanos) {
                return;
            }
            submit(producer, chunks, dueNanos, 0, Submission.Kind.SETTLEMENT);
        }
    }

    private int submit(
            SegmentSender producer,
            List<ChangeSegment> segments,
            long scheduledNanos,
            double spacingNanos,
            Submission.Kind kind) {
        int count = segments.getLast().getTransactionCount();
        long sizeBytes =
                segments.stream().mapToLong(ChangeSegment::getSizeBytes).sum();
        var commit = tables.submitSegments(producer, segments);
        long sentNanos = clock.getNanos();
        commit.thenAccept(result -> {
            submissions.add(new Submission(
                    scheduledNanos, spacingNanos, count, sentNanos, clock.getNanos(), result.timestamp(), kind));
            acknowledgedCount.addAndGet(kind == Submission.Kind.PRICE_TICK ? 0 : count);
            acknowledgedBytes.addAndGet(sizeBytes);
        });
        return count;
    }

    /** One producer's schedule. */
    private final class Sender {
        private final long startNanos;
        private final double spacingNanos;
        private final TransactionBuffer buffer;
        private long submittedCount;

        Sender(SegmentSender producer, long startNanos, double spacingNanos, Submission.Kind kind) {
            this.startNanos = startNanos;
            this.spacingNanos = spacingNanos;
            buffer = new TransactionBuffer(segments -> submittedCount +=
                    submit(producer, segments, getScheduledNanos(submittedCount), spacingNanos, kind));
        }

        void sendAll(TransactionGenerator generator) {
            long generatedCount = 0;
            boolean hasMore = true;
            for (long tickNanos = startNanos;
                    hasMore && getScheduledNanos(generatedCount) < endNanos;
                    tickNanos += TICK_NANOS) {
                clock.sleepUntil(tickNanos);
                long nowNanos = clock.getNanos();
                for (long dueNanos;
                        hasMore && (dueNanos = getScheduledNanos(generatedCount)) <= Math.min(nowNanos, endNanos);
                        generatedCount++) {
                    hasMore = buffer.appendTransaction(generator, clock.toEpochMicros(dueNanos));
                }
                buffer.flush();
                tickNanos += (nowNanos - tickNanos) / TICK_NANOS * TICK_NANOS;
            }
        }

        private long getScheduledNanos(long transactionIndex) {
            return startNanos + (long) (transactionIndex * spacingNanos);
        }
    }
}
