package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MergedHistoryTest {
    private final ValuePool pool = new ValuePool();

    @Test
    void sumsRangesOfRecentAndStoredHistory() {
        try (TestCluster cluster = new TestCluster(1, 4)) {
            WorkerClient workers = cluster.getClient().getWorkers();
            int viewId = cluster.getClient().getViewId("branches");
            ViewSelection whole = ViewSelection.ofViews(List.of(viewId));
            long cursor = cluster.getClient().getPublishedTimestamp();
            cluster.runForSeconds(8);
            long through = cluster.getClient().getPublishedTimestamp() - 1;
            List<CompletedTimestamp> expected = new ArrayList<>();
            for (long after = cursor;
                    after < through;
                    after = expected.getLast().timestamp()) {
                expected.addAll(cluster.waitFor(workers.readHistory(whole, after, 1 << 20)));
            }
            expected.removeIf(completed -> completed.timestamp() > through);
            Map<List<Long>, Long> expectedRows = sumDeltas(expected);
            long key = expectedRows.keySet().iterator().next().getFirst();
            ViewSelection keyed = new ViewSelection.Builder()
                    .addKeys(viewId, 0, pool.hash(key))
                    .build();

            for (int restartCount = 0; restartCount < 2; restartCount++) {
                List<CompletedTimestamp> merged =
                        cluster.waitFor(workers.readMergedHistory(whole, cursor, through, 1 << 20));
                assertThat(Lists.transform(merged, CompletedTimestamp::timestamp))
                        .isEqualTo(Lists.transform(expected, CompletedTimestamp::timestamp));
                assertThat(sumDeltas(merged)).isEqualTo(expectedRows).isEqualTo(sumDeltas(List.of(merged.getLast())));
                assertThat(sumDeltas(cluster.waitFor(workers.readMergedHistory(keyed, cursor, through, 1 << 20))))
                        .isEqualTo(Maps.filterKeys(expectedRows, row -> row.getFirst() == key));
                assertThatThrownBy(() -> cluster.waitFor(workers.readMergedHistory(whole, cursor, through, 1)))
                        .hasMessageContaining("exceeds maxBytes");

                cluster.getWorkers().forEach(SimulatedNode::kill);
                cluster.getWorkers().forEach(SimulatedNode::start);
            }
        }
    }

    private Map<List<Long>, Long> sumDeltas(List<CompletedTimestamp> timestamps) {
        Map<List<Long>, Long> weights = new HashMap<>();
        for (ViewDelta delta : Iterables.concat(Lists.transform(timestamps, CompletedTimestamp::deltas))) {
            Batch rows = delta.decodeRows(pool);
            for (int row = 0; row < rows.getRowCount(); row++) {
                weights.merge(Longs.asList(rows.copyRow(row)), rows.getWeight(row), Long::sum);
            }
        }
        weights.values().removeIf(weight -> weight == 0);
        return weights;
    }
}
