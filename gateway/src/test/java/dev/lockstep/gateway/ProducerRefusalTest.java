package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.ingest.ClientStream;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.FinalRefusalException;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.sequencer.ProducerEpoch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Java producer reports a transaction as not applied only if the cluster has proof of that. */
@Timeout(120)
class ProducerRefusalTest {
    private static final String CREATE_USER = "CREATE USER %1$s PASSWORD 'secret'; GRANT ALL ON %1$s TO %1$s";

    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient administrator = cluster.administrator;
    private final String name = TestCluster.createName("refused");
    private TableDefinition table;

    @BeforeEach
    void createTable() {
        administrator.execute(("CREATE TABLE %1$s (note text); " + CREATE_USER).formatted(name));
        table = administrator.getTable(name);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cannotTellTheOutcomeAfterItsUserWasCreatedAgain(boolean hasSuccessor) throws IOException {
        int port = cluster.servers.getFirst().getClientPort();
        try (TcpProxy proxy = new TcpProxy(port);
                LockstepClient client = TestCluster.connect(name, "secret", proxy.getPort())) {
            Producer producer = client.createProducer(name);
            producer.beginTransaction().insert(table).set(0, "first").commit().join();
            proxy.discardReplies();
            CompletableFuture<Commit> commit =
                    producer.beginTransaction().insert(table).set(0, "second").commit();
            TestCluster.waitUntil(() -> administrator.query("TABLE " + name).getRowCount() == 2);
            administrator.execute(("DROP USER %1$s; " + CREATE_USER).formatted(name));
            if (hasSuccessor) {
                try (LockstepClient successor = TestCluster.connect(name, "secret", port)) {
                    successor.createProducer(name).close();
                }
            }
            proxy.restoreReplies();

            assertThatThrownBy(commit::join).cause().hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
        }
    }

    /** A promoted standby has imported its records without their streams, and knows no epoch. */
    @Test
    void attributesNoRecordWithoutAStreamToAnotherProducer() {
        sendFirstTransaction(ProducerEpoch.NO_ID).join();

        assertThatThrownBy(sendFirstTransaction(7)::join)
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.PRODUCER_FENCED)
                .isNotInstanceOf(FinalRefusalException.class);
    }

    @Test
    void failsALargeTransactionWithTheEndOfItsProducer() {
        Producer producer = administrator.createProducer(name);
        // An unacknowledged transaction makes the next commit linger, and the open one then keeps it unsent.
        producer.beginTransaction().insert(table).set(0, "sent").commit();
        CompletableFuture<Commit> unsent =
                producer.beginTransaction().insert(table).set(0, "unsent").commit();
        Transaction open = producer.beginTransaction();
        producer.abort();
        unsent.handle((_, _) -> true).join();

        for (int index = 0; index < 100_000; index++) {
            open.insert(table).set(0, "large");
        }

        assertThat(open.commit().handle((_, failure) -> failure).join()).isInstanceOf(LockstepException.class);
    }

    private CompletableFuture<Long> sendFirstTransaction(long epochId) {
        CompletableFuture<Long> outcome = new CompletableFuture<>();
        CommitListener listener = new CommitListener() {
            @Override
            public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
                outcome.complete(timestamp);
            }

            @Override
            public void handleFailure(LockstepException failure) {
                outcome.completeExceptionally(failure);
            }
        };
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        new ChangeDraft(table, builder)
                .putValue(ChangeDraft.Role.VALUE, 0, "fee")
                .appendInsert();
        cluster.gateways
                .getFirst()
                .getIngest()
                .openProducer(name, epochId, 1, new ClientStream(null), listener)
                .appendSegment(new ValidSegment(builder.buildChunk().getBytes(), 1, List.of(table)));
        return outcome;
    }
}
