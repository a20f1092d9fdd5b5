package dev.lockstep.worker.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.log.LogClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.storage.BlobAccess;
import dev.lockstep.worker.topology.GroupRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FeedHistoryTest {
    private CompletableFuture<HistoryPage> page;

    /** After a split, the chunks from before the restore belong to another group. */
    @Test
    void readsUnsavedChunksForACursorThatPrecedesAllOfItsOwn() {
        Simulation simulation = new Simulation(1);
        simulation.addNode(new Address("worker", 1), environment -> {
            FeedHistory history = new FeedHistory(
                    environment.getClock(),
                    new BlobAccess(environment, new LogClient(new Messenger(environment))),
                    new HistoryFilter(environment, 1),
                    1 << 20,
                    () -> {});
            history.adoptCheckpoint(10, List.of());
            for (long timestamp = 11; timestamp <= 12; timestamp++) {
                history.sealChunk();
                history.append(new CompletedTimestamp(
                        timestamp, timestamp - 1, 1, 1, OutputChecksum.UNKNOWN, 0, List.of(), List.of()));
            }
            page = history.readPage(
                    new HistoryRequest(1, new GroupRange(0, 1), ViewSelection.EMPTY, 5, 16 << 20, true, 100, 0));
        });
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(page.resultNow().timestamps())
                .extracting(CompletedTimestamp::timestamp)
                .containsExactly(11L, 12L);
    }
}
