package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.Cursor;
import dev.lockstep.transport.simulation.SimulatedNetwork;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The sequencers restart together, and so begin an epoch, while a client waits for a commit. */
class CommitCursorTest {
    private static final int RESTART_COUNT = 30;

    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void reportsNoTransactionBeforeItKnowsItsEpoch() {
        for (int sequence = 1; sequence <= RESTART_COUNT; sequence++) {
            InputEntry entry = cluster.createEntry("producer", sequence, 1, 0);
            assertCursorSurvivesRestart(() -> cluster.client
                    .submit(List.of(entry), 0)
                    .thenApply(outcomes -> ((EntryOutcome.Accepted) outcomes.getFirst()).timestamp()));
        }
    }

    @Test
    void reportsNoCatalogChangeBeforeItKnowsItsEpoch() {
        LongStream.range(0, RESTART_COUNT).forEach(version -> {
            byte[] difference = new CatalogDifference(new TreeMap<>(Map.of("key" + version, new byte[1]))).encode();
            assertCursorSurvivesRestart(() -> cluster.client
                    .compareAndSetCatalog(version, difference, false)
                    .thenApply(OptionalLong::orElseThrow));
        });
    }

    private void assertCursorSurvivesRestart(Supplier<CompletableFuture<Long>> commit) {
        // A lost heartbeat lets the commit's reply precede the new history.
        cluster.simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(0.1, 0, 0, Duration.ZERO));
        cluster.sequencerMachines.forEach(SimulatedNode::kill);
        cluster.sequencerMachines.forEach(SimulatedNode::start);
        Cursor cursor = cluster.waitFor(
                commit.get().thenApply(timestamp -> cluster.client.getHistory().createCursor(timestamp)));
        cluster.waitFor(cluster.client.getStrictTimestamp());

        assertThat(cursor).matches(cluster.client.getHistory()::containsCursor);
    }
}
