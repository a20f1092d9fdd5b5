package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.history.PoolHistory;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.ReadRequest;
import dev.lockstep.verifier.protocol.SqlConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Records the pool of each view, as {@code lockstep.relations} reports it. */
public record PlacementSampler(Context context, Random random) implements Actor {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(SAMPLE_INTERVAL);
        Gateway gateway = context.pickGateway(random);
        try (SqlConnection connection = gateway.openSql(Context.READ_TIMEOUT)) {
            long lowerTimestamp = readTimestamp(connection);
            Map<String, String> pools =
                    connection.queryPairs("SELECT name, pool FROM lockstep.relations WHERE kind = 'm'");
            context.history()
                    .getPools()
                    .recordPlacements(new PoolHistory.Placements(lowerTimestamp, readTimestamp(connection), pools));
        }
    }

    private long readTimestamp(SqlConnection connection) throws IOException {
        return connection
                .readRelations(ReadRequest.createStrict(List.of(context.getWitnessSelection())))
                .timestamp();
    }
}
