package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.gateway.ingest.IngestMemory;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.Test;

class MemoryLimitsTest {
    @Test
    @KnownBug(id = "H37", failure = "the sum of the limits")
    void leavesHeapFreeWhenQueriesFeedsAndUploadsAreAtTheirLimits() {
        long queryBytes = QueryResources.PROCESS.heap().getLimitBytes();
        long feedBytes = (long) TestCluster.getShared()
                .metrics
                .getFirst()
                .get("lockstep.gateway.feed.buffer.limit.bytes")
                .gauge()
                .value();
        long ingestBytes = new IngestMemory().getLimitBytes();
        long heapBytes = Runtime.getRuntime().maxMemory();

        // Small requests may exceed the query limit by an eighth, and the recent feed history takes up to a sixteenth
        // of the heap.
        assertThat(queryBytes + queryBytes / 8 + feedBytes + ingestBytes)
                .as("the sum of the limits")
                .isLessThanOrEqualTo(heapBytes - heapBytes / 16);
    }
}
