package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpReplyMemoryTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final QueryMemory heap = QueryResources.PROCESS.heap();

    @Test
    void reservesAReplyUntilItsClientHasReadIt() throws IOException {
        long initialBytes = heap.getUsedBytes();
        try (HttpSocket reader = new HttpSocket(cluster.createHttpClient(0))) {
            reader.sendRequest(
                    "/v1/query",
                    "{'queries':['SELECT $$%s$$ FROM generate_series(1, 5000)']}".formatted("x".repeat(10_000)));
            assertThat(reader.readUntil("\r\n")).startsWith("HTTP/1.1 200");

            assertThat(heap.getUsedBytes() - initialBytes).isGreaterThan(8 << 20);
        }
        TestCluster.waitUntil(() -> heap.getUsedBytes() - initialBytes < 4 << 20);
    }
}
