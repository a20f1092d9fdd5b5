package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.protocol.SqlConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;

/** Moves the views' copies among the pools, while the other actors read and follow them. */
public final class ViewMover implements Actor {
    private static final Duration DDL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration MAX_STEP_DELAY = Duration.ofSeconds(1);

    private final Context context;
    private final Random random;

    /** Lacks a view whose last statement has failed, since that may have moved it. */
    private final Map<String, String> confirmedPoolsByView = new HashMap<>();

    public ViewMover(Context context, Random random) {
        this.context = context;
        this.random = random;
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(random.nextLong(MAX_STEP_DELAY.toMillis()));
        String name = Selection.selectAll(context.pickView(random)).toPooled().relationName();
        try (SqlConnection connection = context.pickGateway(random).openSql(DDL_TIMEOUT)) {
            String pool = context.pools().get(random.nextInt(context.pools().size()));
            if (!pool.equals(confirmedPoolsByView.remove(name))) {
                context.history().getPools().recordMove(name, context.history().getKnownTimestamp());
            }
            connection.executeStatement("ALTER MATERIALIZED VIEW %s SET (pool = '%s')".formatted(name, pool));
            confirmedPoolsByView.put(name, pool);
        }
        context.findings().incrementCount("view_moves");
    }
}
