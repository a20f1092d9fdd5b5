package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.protocol.SequencerProtocol.BatchEnd;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchCollectionTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final SequencerClient client = cluster.client;
    private int requestCount;

    @Test
    void commitsEachRequestedBatchAtOnceWithoutLengtheningTheInterval() {
        InputEntry entry = cluster.createEntry(null, 0, 2, 0);
        List<Duration> commitDurations = new ArrayList<>();
        answerRequests(Duration.ofMillis(5), () -> {
            long startNanos = cluster.simulation.getNanos();
            var _ = client.submit(List.of(entry), 0)
                    .thenRun(() -> commitDurations.add(Duration.ofNanos(cluster.simulation.getNanos() - startNanos)));
            client.reportBatchEnd(new BatchEnd(true, true));
        });

        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(commitDurations).hasSizeBetween(90, 101).allMatch(duration -> duration.toMillis() < 10);
    }

    @Test
    void waitsOnlyOnceForASilentGateway() {
        answerRequests(Duration.ZERO, () -> {});

        for (int sequence = 1; sequence <= 5; sequence++) {
            assertThat(cluster.submitEntry(cluster.createEntry("producer", sequence, 1, 0)))
                    .isInstanceOf(EntryOutcome.Accepted.class);
        }

        assertThat(requestCount).isEqualTo(1);
    }

    @Test
    void backsOffFromAGatewayThatIsAlwaysLate() {
        answerRequests(Duration.ofMillis(15), () -> client.reportBatchEnd(new BatchEnd(true, true)));
        cluster.simulation.runFor(Duration.ofSeconds(6));
        assertThat(requestCount).isEqualTo(3);

        client.reportBatchEnd(new BatchEnd(false, true));
        cluster.waitUntil(() -> requestCount > 3);
    }

    private void answerRequests(Duration delay, Runnable response) {
        client.setBatchRequestHandler(_ -> {
            requestCount++;
            cluster.simulation.schedule(delay, response);
        });
        client.reportBatchEnd(new BatchEnd(false, true));
    }
}
