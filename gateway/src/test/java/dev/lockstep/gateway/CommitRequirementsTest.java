package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.query.TransactionWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a transaction depends on is checked under the catalog of its commit. */
@Timeout(120)
class CommitRequirementsTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final Gateway gateway = cluster.gateways.getFirst();
    private final String table = cluster.createAccounts();

    private ChangeSegment createInsert() {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        new ChangeDraft(cluster.administrator.getTable(table), builder)
                .putValue(ChangeDraft.Role.VALUE, 0, 7L)
                .putValue(ChangeDraft.Role.VALUE, 1, BigDecimal.TEN)
                .appendInsert();
        return builder.buildChunk();
    }

    @Test
    void refusesACommitAfterARequiredGrantIsRevoked() {
        String user = TestCluster.createName("user");
        cluster.administrator.execute("CREATE USER %s; GRANT READ, WRITE ON %s TO %1$s".formatted(user, table));
        Catalog catalog = gateway.fetchCatalog().join();
        TransactionWriter writer = gateway.beginTransaction();
        writer.setUser(user, catalog.getVersion());
        writer.requireGrants(
                Set.of(new Grant(Privilege.READ, catalog.getTable(table).id())));

        cluster.administrator.execute("REVOKE READ ON %s FROM %s".formatted(table, user));

        assertThatThrownBy(writer.commit(createInsert())::join).hasMessageContaining("lacks READ");
    }

    @Test
    void refusesASegmentOfASourceThatDoesNotExist() {
        CompletableFuture<Long> outcome = new CompletableFuture<>();
        IngestStream stream = gateway.getIngest().openProducer(table, 1, new CommitListener() {
            @Override
            public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
                outcome.complete(timestamp);
            }

            @Override
            public void handleFailure(LockstepException failure) {
                outcome.completeExceptionally(failure);
            }
        });

        stream.appendSegment(new ValidSegment(createInsert().getBytes(), 1, List.of()).withSource(Integer.MAX_VALUE));

        assertThatThrownBy(outcome::join).hasMessageContaining("was dropped");
    }
}
