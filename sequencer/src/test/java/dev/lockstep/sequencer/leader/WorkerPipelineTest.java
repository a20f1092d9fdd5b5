package dev.lockstep.sequencer.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.StepTiming;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerPipelineTest {
    private static final long INTERVAL_MILLIS = 5;

    private final WorkerPipeline pipeline = new WorkerPipeline(0);
    private final Map<Long, Runnable> reportsByMillis = new HashMap<>();
    private long nowMillis;
    private long lastStartMillis;
    private long stepEndMillis;

    /** By how much the last timestamp's input preceded the end of the step before it. */
    private long earlinessMillis;

    @ParameterizedTest
    @CsvSource({"100, 30", "24, 41", "10, 30"})
    void startsATimestampSoThatItsInputArrivesAsTheStepEnds(long serviceMillis, long leadMillis) {
        runSteps(80, serviceMillis, leadMillis);

        assertThat(earlinessMillis).isBetween(-2L, 2L);
    }

    @Test
    void drainsTheQueueAfterALongStep() {
        runSteps(80, 24, 41);
        runSteps(1, 500, 41);
        runSteps(2, 24, 41);
        assertThat(earlinessMillis).isGreaterThan(400);

        runSteps(2, 24, 41);

        assertThat(earlinessMillis).isBetween(-2L, 2L);
    }

    @Test
    void startsAtOnceAfterAStepHasEndedEarly() {
        runSteps(10, 500, 10);
        pipeline.recordReport(lastStartMillis, new StepTiming(500_000, 0), nowMillis + 10);
        assertThat(pipeline.getStartMillis(INTERVAL_MILLIS)).isEqualTo(nowMillis + 500);

        pipeline.recordStepEnd(nowMillis + 30);

        assertThat(pipeline.getStartMillis(INTERVAL_MILLIS)).isLessThan(nowMillis + 30);
    }

    private void runSteps(int stepCount, long serviceMillis, long leadMillis) {
        for (int index = 0; index < stepCount; index++) {
            while (nowMillis < Math.max(lastStartMillis + INTERVAL_MILLIS, pipeline.getStartMillis(INTERVAL_MILLIS))) {
                reportsByMillis.getOrDefault(++nowMillis, () -> {}).run();
            }
            long timestamp = nowMillis;
            lastStartMillis = nowMillis;
            pipeline.addTimestamp(timestamp, nowMillis, 0);
            earlinessMillis = stepEndMillis - (nowMillis + leadMillis);
            StepTiming timing = new StepTiming(1_000 * serviceMillis, 1_000 * Math.max(0, earlinessMillis));
            long reportMillis = Math.max(stepEndMillis, nowMillis + leadMillis);
            reportsByMillis.put(reportMillis, () -> pipeline.recordReport(timestamp, timing, nowMillis));
            stepEndMillis = reportMillis + serviceMillis;
        }
    }
}
