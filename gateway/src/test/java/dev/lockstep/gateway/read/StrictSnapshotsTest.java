package dev.lockstep.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.Snapshot;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StrictSnapshotsTest {
    private final Simulation simulation = new Simulation(1);
    private StrictSnapshots snapshots;

    /** Each quorum read returns its own number as the timestamp. */
    private long quorumReadCount;

    @BeforeEach
    void startGateway() {
        simulation.addNode(
                new Address("gateway", 0),
                environment -> snapshots = new StrictSnapshots(
                        environment,
                        () -> Duration.ofMillis(6),
                        () -> CompletableFuture.completedFuture(new Snapshot(++quorumReadCount, Catalog.EMPTY))));
        simulation.runFor(Duration.ofMillis(1));
    }

    @Test
    void neverDelaysASingleCaller() {
        for (long timestamp = 1; timestamp <= 3; timestamp++) {
            assertThat(readTimestamp()).isCompletedWithValue(timestamp);
            snapshots.handlePublication(timestamp);
        }
    }

    @Test
    void servesConcurrentReadsFromOneQuorumReadAfterTheNextPublication() {
        readTimestamp();
        List<CompletableFuture<Long>> reads =
                List.of(readTimestamp(), readTimestamp(), readTimestamp(), readTimestamp());
        assertThat(reads).noneMatch(CompletableFuture::isDone);

        snapshots.handlePublication(1);

        assertThat(reads).allMatch(read -> read.getNow(0L) == 2);
        CompletableFuture<Long> later = readTimestamp();
        assertThat(later).isNotDone();
        simulation.runFor(Duration.ofMillis(3));
        assertThat(later).isCompletedWithValue(3L);
    }

    @Test
    void closesABatchAfterOneTimestampIntervalWhileReadsKeepArriving() {
        for (int millis = 0; millis < 21; millis++) {
            readTimestamp();
        }

        assertThat(quorumReadCount).isEqualTo(2);
    }

    /** Starts a read, and lets 1 ms pass. */
    private CompletableFuture<Long> readTimestamp() {
        CompletableFuture<Long> timestamp = snapshots.acquireSnapshot().thenApply(Snapshot::timestamp);
        simulation.runFor(Duration.ofMillis(1));
        return timestamp;
    }
}
