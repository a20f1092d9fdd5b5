package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.worker.DataflowOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** A new view whose backfill exceeds a state limit, in a family with a healthy view. */
class FailedBackfillTest {
    private static final String CREATE =
            "CREATE MATERIALIZED VIEW %1$s AS SELECT id, count(*) FROM t WHERE kind = '%1$s' GROUP BY id";

    @Test
    void keepsTheFeedOfTheExistingView() throws IOException {
        ResourceLimits limits = new ResourceLimits(1_000, Long.MAX_VALUE, Long.MAX_VALUE);
        LockstepClient client =
                new TestCluster(new DataflowOptions(limits, 256, SemanticsVersion.CURRENT)).administrator;
        client.execute("CREATE TABLE t (id int, kind text NOT NULL)");
        client.execute("INSERT INTO t VALUES (0, 'rare')");
        client.execute(CREATE.formatted("rare"));
        client.execute("INSERT INTO t SELECT id, 'common' FROM generate_series(1, 20000) id");
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (Subscription feed = client.subscribe(SubscriptionRequest.of("rare"), events::add)) {
            TestCluster.waitUntil(() -> !events.isEmpty());

            assertThatThrownBy(() -> client.execute(CREATE.formatted("common")))
                    .hasMessageContaining("cannot be built");

            client.execute("INSERT INTO t VALUES (0, 'rare')");
            assertThat(client.query("SELECT * FROM rare").getValue(0, 1)).isEqualTo(2L);
            assertThatThrownBy(() -> client.query("SELECT * FROM common")).hasMessageContaining("does not exist");
            int eventCount = events.size();
            TestCluster.waitUntil(() -> feed.getCompletion().isDone() || events.size() > eventCount);
            assertThat(feed.getCompletion()).isNotDone();
            assertThat(events).allMatch(event -> event.getErrors().isEmpty());
        }
    }
}
