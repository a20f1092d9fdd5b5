package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.protocol.BatchEnd;
import dev.lockstep.sequencer.protocol.BatchEnd.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchCollectionTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final InputEntry entry = cluster.createEntry(null, 0, 1, 0);
    private final List<Long> acknowledgmentMillis = new ArrayList<>();

    @Test
    void commitsEachRequestedBatchAtOnceAndKeepsTheInterval() {
        answerRequestsAfter(5);
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(acknowledgmentMillis).hasSizeBetween(48, 51).allMatch(millis -> millis < 10);
    }

    @Test
    void keepsTheIntervalWhileAGatewayMissesTheTimeout() {
        answerRequestsAfter(70);
        cluster.simulation.runFor(Duration.ofSeconds(1));

        // One timestamp waits for the timeout.
        assertThat(acknowledgmentMillis.subList(1, acknowledgmentMillis.size()))
                .hasSizeGreaterThan(40)
                .allMatch(millis -> millis < 30);
    }

    @Test
    void keepsIssuingIdleTimestampsAfterAGatewayHasStoppedAnswering() {
        int recordCount = cluster.records.size();
        cluster.client.reportBatchEnd(new BatchEnd(0, Kind.STREAM));
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(cluster.records.subList(recordCount, cluster.records.size()))
                .hasSizeBetween(16, 21)
                .allMatch(record -> record.timestamp() - record.previousTimestamp() < 130);
    }

    @Test
    void commitsSynchronousInputWithoutWaitingForTheInterval() {
        cluster.client.reportBatchEnd(new BatchEnd(0, Kind.SYNCHRONOUS));
        long startMillis = cluster.simulation.getWallMillis();
        for (int count = 0; count < 20; count++) {
            cluster.submitEntry(entry);
        }

        assertThat(cluster.simulation.getWallMillis() - startMillis).isLessThan(150);
    }

    private void answerRequestsAfter(long delayMillis) {
        cluster.client.setBatchRequestHandler(requestId ->
                cluster.simulation.schedule(Duration.ofMillis(delayMillis), () -> {
                    long startMillis = cluster.simulation.getWallMillis();
                    cluster.client
                            .submit(List.of(entry), 0)
                            .thenRun(() -> acknowledgmentMillis.add(cluster.simulation.getWallMillis() - startMillis));
                    cluster.client.reportBatchEnd(new BatchEnd(requestId, Kind.STREAM));
                }));
        cluster.client.reportBatchEnd(new BatchEnd(0, Kind.STREAM));
    }
}
