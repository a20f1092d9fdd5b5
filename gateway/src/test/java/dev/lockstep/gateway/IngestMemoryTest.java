package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.Commit;
import dev.lockstep.client.Producer;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.gateway.ingest.IngestMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class IngestMemoryTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient http = cluster.createHttpClient(0);
    private final IngestMemory memory = cluster.gateways.getFirst().getIngest().getMemory();
    private final String table = cluster.createAccounts();

    private String createLine(int id, int noteLength) {
        return "{'changes':[{'op':'insert','table':'%s','row':{'id':%d,'balance':1,'note':'%s'}}]}"
                .formatted(table, id, "x".repeat(noteLength));
    }

    @Test
    void refusesWhatExceedsTheLimitRetryablyAndReleasesEverything() {
        String path = "/v1/transactions?sequence=1&producer=" + table;
        String[] lines = {createLine(1, 10), createLine(2, 3 << 20), createLine(3, 10)};
        Producer producer = cluster.administrator.createProducer(table + "_java");
        CompletableFuture<Commit> commit;
        try (MemoryAccount.Reservation otherUploads = memory.openReservation()) {
            otherUploads.setSizeBytes(memory.getLimitBytes() - (1 << 20));
            commit = producer.beginTransaction()
                    .insert(cluster.administrator.getTable(table))
                    .set(0, 4)
                    .set(1, 1)
                    .set(2, "x".repeat(2 << 20))
                    .commit();

            assertThat(http.post(path, lines).getError()).isEqualTo("200 overloaded");
            assertThatThrownBy(() -> cluster.administrator.execute(
                            "INSERT INTO %s VALUES (5, 1, repeat('x', 2000000))".formatted(table)))
                    .hasMessageContaining("retry later");
            assertThat(cluster.administrator.query("SELECT id FROM " + table).toList())
                    .containsExactly(List.of(1L));
        }

        assertThat(commit.join().sequence()).isEqualTo(1);
        assertThat(http.post(path, lines).getLines()).hasSize(3).allMatch(line -> line.has("timestamp"));
        assertThat(cluster.administrator.query("SELECT id FROM " + table).getRowCount())
                .isEqualTo(4);
        TestCluster.waitUntil(() -> memory.getUsedBytes() == 0);
        producer.close();
    }
}
