package dev.lockstep.verifier;

import dev.lockstep.verifier.actor.Context;
import dev.lockstep.verifier.actor.PoolSubscriber;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.model.Table;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.SqlConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Creates and drops a run's relations in the cluster. */
final class SchemaInstaller {
    private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(60);

    private final Context context;
    private final Duration timeout;
    private int attemptCount;

    SchemaInstaller(Context context, Duration timeout) {
        this.context = context;
        this.timeout = timeout;
    }

    /** Replaces the {@code verify_} tables of an earlier run, and fails if any other relation exists already. */
    void createRelations() throws IOException, InterruptedException, TimeoutException {
        dropTables(name -> name.startsWith("verify_"));
        executeStatement(String.join(";\n", context.schema().statements()));
        List<String> pools = context.pools();
        if (pools.size() > 1) {
            executeStatement(context.schema().views().stream()
                    .map(view -> "CREATE MATERIALIZED VIEW IF NOT EXISTS %s WITH (pool = '%s') AS SELECT * FROM %s"
                            .formatted(
                                    Selection.selectAll(view).toPooled().relationName(),
                                    pools.get(view.index() % pools.size()),
                                    view.name()))
                    .collect(Collectors.joining(";\n")));
            for (String pool : pools) {
                executeStatement("CREATE MATERIALIZED VIEW IF NOT EXISTS %s WITH (pool = '%s') AS %s"
                        .formatted(
                                PoolSubscriber.getViewName(context, pool),
                                pool,
                                context.getWitnessSelection().getQuery()));
            }
        }
    }

    void dropRelations() throws IOException, InterruptedException, TimeoutException {
        dropTables(_ -> true);
    }

    private void dropTables(Predicate<String> isSelected) throws IOException, InterruptedException, TimeoutException {
        String names = context.schema().tables().stream()
                .map(Table::name)
                .filter(isSelected)
                .collect(Collectors.joining(", "));
        executeStatement("DROP TABLE IF EXISTS %s CASCADE; DROP MATERIALIZED VIEW IF EXISTS %s CASCADE"
                .formatted(
                        names,
                        context.schema()
                                .getViews(View.Kind.MISSED_UPDATES)
                                .getFirst()
                                .name()));
    }

    void executeStatement(String statement) throws IOException, InterruptedException, TimeoutException {
        Polling.waitUntil(
                () -> {
                    Gateway gateway = context.gateways()
                            .get(attemptCount++ % context.gateways().size());
                    try (SqlConnection connection = gateway.openSql(STATEMENT_TIMEOUT)) {
                        connection.executeStatement(statement);
                    }
                    return true;
                },
                timeout,
                () -> "the cluster accepted DDL");
    }
}
