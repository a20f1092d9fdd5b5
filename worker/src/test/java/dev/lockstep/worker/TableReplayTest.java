package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The replay of a table passes the first CREATE SOURCE, whose catalog difference does not hold the mirrored table. */
class TableReplayTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster(1, 2);

    @Test
    void rebuildsTablesAfterASourceIsCreated() {
        cluster.changeCatalog("CREATE TABLE mirror (id bigint PRIMARY KEY)");
        cluster.changeCatalog("""
            CREATE SOURCE bank FROM postgres INTO mirror
            WITH (host = 'upstream', database = 'bank', user = 'reader', publication = 'changes')""");
        BankClient client = cluster.getClient();
        long timestamp = client.getPublishedTimestamp();
        Map<List<Long>, Long> accounts = cluster.waitFor(client.scanPairs("accounts"));
        Map<List<Long>, Long> unavailableTables = cluster.waitFor(client.scanPairs("lockstep.unavailable_tables"));
        assertThat(unavailableTables).hasSize(1);

        assertThat(cluster.waitFor(client.replayPairs("accounts", timestamp))).isEqualTo(accounts);
        assertThat(cluster.waitFor(client.replayPairs("lockstep.unavailable_tables", timestamp)))
                .isEqualTo(unavailableTables);
    }
}
