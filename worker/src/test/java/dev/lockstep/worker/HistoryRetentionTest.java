package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HistoryRetentionTest {
    private final TestCluster cluster = new TestCluster(1, 4);
    private final WorkerClient workers = cluster.getClient().getWorkers();
    private final Set<Integer> briefView = Set.of(cluster.getClient().getViewId("brief"));
    private final long cursor = cluster.getClient().getPublishedTimestamp();

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void expiresOnlyViewWithShortRetention() {
        cluster.runForSeconds(3);
        assertReadable();
        cluster.runForSeconds(5);
        assertExpired();
        cluster.runForSeconds(20);
        assertExpired();
        assertThat(cluster.waitFor(workers.readStoredHistory(ViewSelection.ofViews(briefView), cursor, 1 << 20)))
                .as("the history that AS OF needs")
                .anyMatch(completed -> !completed.deltas().isEmpty());
        cluster.verifyResults();
    }

    @Test
    void keepsHeldHistoryUntilReleased() {
        cluster.waitFor(workers.getCoordinator().holdHistory("sink", briefView, cursor));
        cluster.runForSeconds(30);
        assertReadable();
        cluster.waitFor(workers.getCoordinator().releaseHistory("sink"));
        cluster.runForSeconds(1);
        assertExpired();
    }

    @Test
    void doesNotCountOutage() {
        cluster.runForSeconds(1);
        cluster.getClient().stopTraffic();
        cluster.getWorkers().forEach(SimulatedNode::kill);
        cluster.runForSeconds(120);
        long stalledTimestamp = cluster.getClient().getPublishedTimestamp();
        cluster.getWorkers().forEach(SimulatedNode::start);
        cluster.simulation.runUntil(
                () -> cluster.getClient().getPublishedTimestamp() > stalledTimestamp + 100_000, TestCluster.TIMEOUT);
        assertReadable();
    }

    private void assertReadable() {
        List<CompletedTimestamp> page =
                cluster.waitFor(workers.readHistory(ViewSelection.ofViews(briefView), cursor, 1 << 20));
        assertThat(page.getFirst().previousTimestamp()).isEqualTo(cursor);
        assertThat(page).anyMatch(completed -> !completed.deltas().isEmpty());
    }

    private void assertExpired() {
        assertThatThrownBy(
                        () -> cluster.waitFor(workers.readHistory(ViewSelection.ofViews(briefView), cursor, 1 << 20)))
                .satisfies(failure ->
                        assertThat(LockstepException.from(failure).getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
    }
}
