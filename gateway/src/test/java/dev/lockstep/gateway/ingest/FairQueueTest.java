package dev.lockstep.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The model's sequencers acknowledge all submitted input when a step starts, as the real ones do. */
class FairQueueTest {
    private final FairQueue queue = new FairQueue();
    private final List<FairQueue.Permit> permits = new ArrayList<>();
    private long nowMillis;
    private long fixedStepMillis = 5;
    private long bytesPerMillisecond = 3_000;

    private final class Producer implements FairQueue.Source {
        private final long entryBytes;
        private final FairQueue.Flow flow = new FairQueue.Flow(this);
        private long remainingCount;
        private long submittedBytes;

        Producer(long entryBytes, long entryCount) {
            this.entryBytes = entryBytes;
            addEntries(entryCount);
        }

        void addEntries(long entryCount) {
            remainingCount += entryCount;
            queue.submitEntries(List.of(flow), nowMillis);
        }

        @Override
        public long getNextEntryBytes() {
            return remainingCount == 0 ? NO_ENTRY : entryBytes;
        }

        @Override
        public long getUnacknowledgedBytes() {
            return Math.min(2 << 20, remainingCount * entryBytes);
        }

        @Override
        public void submitNextEntry(FairQueue.Permit permit) {
            remainingCount--;
            submittedBytes += entryBytes;
            permits.add(permit);
        }
    }

    @Test
    void submitsASmallWriteAtOnceAndAModerateOneInTheNextStep() {
        startOverload(8);
        runSteps(30);

        assertThat(new Producer(100, 1).remainingCount).isZero();
        Producer moderate = new Producer(4_000, 8);
        assertThat(moderate.remainingCount).isEqualTo(8);
        runSteps(1);
        assertThat(moderate.remainingCount).isZero();
    }

    @Test
    void sharesBytesEquallyWhateverTheSizeOfTheEntries() {
        Producer small = new Producer(1_000, Integer.MAX_VALUE);
        Producer large = new Producer(300_000, Integer.MAX_VALUE);
        runSteps(100);

        assertThat(small.submittedBytes).isCloseTo(large.submittedBytes, withinPercentage(5));
    }

    @Test
    void submitsAVeryLargeTransactionDuringOverload() {
        startOverload(2);
        Producer bulkLoad = new Producer(1 << 30, 1);
        runSteps(30);

        assertThat(bulkLoad.remainingCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, 1000, 200", "5, 100000, 200", "140, 10000, 700", "600, 10000, 3000"})
    void keepsStepsShortWithoutLosingThroughputToTheirFixedCost(long fixedMillis, long speed, long maxStepMillis) {
        fixedStepMillis = fixedMillis;
        bytesPerMillisecond = speed;
        Producer producer = new Producer(20_000, Integer.MAX_VALUE);
        runSteps(40);
        long startMillis = nowMillis;
        long startBytes = producer.submittedBytes;

        assertThat(runSteps(64)).isLessThan(maxStepMillis);
        assertThat((producer.submittedBytes - startBytes) / (nowMillis - startMillis))
                .isGreaterThan(speed * 2 / 3);
    }

    @ParameterizedTest
    @CsvSource({"30, 200", "30, 800", "90, 400"})
    void queuesNothingAfterAShortStallOfASustainedLoad(long stepMillis, long stallMillis) {
        bytesPerMillisecond = 25_000;
        fixedStepMillis = stepMillis;
        Producer producer = new Producer(5_000, 0);
        for (int step = 0; step < 100; step++) {
            runStepWithInput(producer);
        }

        for (int step = 0; step < 100; step++) {
            fixedStepMillis = step % 50 == 0 ? stallMillis : stepMillis;
            runStepWithInput(producer);
            assertThat(producer.remainingCount).isZero();
        }
    }

    @Test
    void shortensTheStepsOfAClientThatDoesNotFillTheWindow() {
        bytesPerMillisecond = 25_000;
        fixedStepMillis = 30;
        Producer producer = new Producer(5_000, 0);
        for (int step = 0; step < 100; step++) {
            runStepWithInput(producer);
        }
        bytesPerMillisecond = 4_000;
        fixedStepMillis = 5;
        long maxStepMillis = 0;

        for (int step = 0; step < 60; step++) {
            producer.addEntries(600 - producer.remainingCount - permits.size());
            long stepMillis = runSteps(1);
            maxStepMillis = step < 10 ? 0 : Math.max(maxStepMillis, stepMillis);
        }
        assertThat(maxStepMillis).isLessThan(200);
    }

    @Test
    void passesAllInputToTheSequencerClientDuringAStall() {
        Producer producer = new Producer(20_000, 100);
        queue.submitEntries(List.of(), 4_000);
        assertThat(producer.remainingCount).isPositive();
        queue.submitEntries(List.of(), 5_000);
        assertThat(producer.remainingCount).isZero();
    }

    @Test
    void refusesOnlyLargeStreamsWhenTheQueueIsFull() {
        assertThat(queue.hasCapacity(1 << 20)).isTrue();
        startOverload(200);

        assertThat(queue.hasCapacity(1 << 20)).isFalse();
        assertThat(queue.hasCapacity(1_000)).isTrue();
    }

    private void startOverload(int producerCount) {
        for (int index = 0; index < producerCount; index++) {
            var _ = new Producer(20_000, Integer.MAX_VALUE);
        }
    }

    /** Runs a step, during which {@code producer} offers one entry a millisecond. */
    private void runStepWithInput(Producer producer) {
        producer.addEntries(runSteps(1));
    }

    /** Returns the duration of the longest step. */
    private long runSteps(int stepCount) {
        long maxStepMillis = 0;
        for (int step = 0; step < stepCount; step++) {
            List<FairQueue.Permit> acknowledged = List.copyOf(permits);
            permits.clear();
            for (FairQueue.Permit permit : acknowledged) {
                queue.releasePermit(permit, nowMillis);
                queue.submitEntries(List.of(), nowMillis);
            }
            long stepBytes =
                    acknowledged.stream().mapToLong(FairQueue.Permit::sizeBytes).sum();
            long stepMillis = fixedStepMillis + stepBytes / bytesPerMillisecond;
            nowMillis += stepMillis;
            maxStepMillis = Math.max(maxStepMillis, stepMillis);
        }
        return maxStepMillis;
    }
}
