package dev.lockstep.benchmarks.isolation;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.core.LockstepException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs scenarios as one user, and measures a {@link SteadyClient} of another user on the same gateway. */
public final class IsolationBenchmark implements AutoCloseable {
    private static final String USER_NAME = "iso_analyst";
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_VIOLATION_COUNT = 10;

    /**
     * The outcome of one scenario.
     *
     * @param maxStallMillis the longest latency of a transfer of the steady client
     * @param violations node exits, internal errors, and wrong answers or failures of the steady client
     */
    public record Result(
            String scenario,
            Map<String, Integer> outcomeCounts,
            long timeoutOverrunMillis,
            int exitedNodeCount,
            long visibleP99Millis,
            long maxStallMillis,
            long readP99Millis,
            List<String> violations) {}

    private final LockstepClient client;
    private final GatewayAccount analyst;
    private final Supplier<List<String>> exitedNodes;
    private final Consumer<String> statementLog;
    private final Set<String> violations = new LinkedHashSet<>();
    private final Set<TestTable> loadedTables = new LinkedHashSet<>();
    private final SteadyClient steady;

    /**
     * Starts the steady client on an empty cluster.
     *
     * @param exitedNodes returns the names of the nodes that are not running
     * @param statementLog gets a line for each statement of a scenario
     */
    public IsolationBenchmark(
            GatewayAccount administrator, Supplier<List<String>> exitedNodes, Consumer<String> statementLog) {
        this.client = LockstepClient.connect(administrator.clientUrl().toString());
        this.analyst = administrator.withUser(USER_NAME, UUID.randomUUID().toString());
        this.exitedNodes = exitedNodes;
        this.statementLog = statementLog;
        client.execute("CREATE USER %s SUPERUSER PASSWORD '%s'".formatted(USER_NAME, analyst.password()));
        this.steady = new SteadyClient(client, administrator, this::addViolation);
    }

    public Result runScenario(Scenario scenario, Duration duration) throws InterruptedException {
        ScenarioSessions sessions = new ScenarioSessions(scenario, analyst, this::addViolation, statementLog);
        try {
            replaceTables(scenario.tables());
            scenario.setup().forEach(client::execute);
            steady.takeLatencies(CATCH_UP_TIMEOUT);
            sessions.runSessions(duration.multipliedBy(scenario.durationFactor()));
            if (exitedNodes.get().isEmpty()) {
                CompletableFuture.runAsync(
                                () -> scenario.cleanup().forEach(client::execute), Thread::startVirtualThread)
                        .get(CATCH_UP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            }
        } catch (SQLException
                | LockstepException
                | CompletionException
                | ExecutionException
                | TimeoutException failure) {
            addViolation("the setup or the cleanup failed: " + failure);
        }
        SteadyClient.Latencies latencies =
                steady.takeLatencies(exitedNodes.get().isEmpty() ? CATCH_UP_TIMEOUT : Duration.ZERO);
        List<String> exited = exitedNodes.get();
        exited.forEach(node -> addViolation("node %s has exited".formatted(node)));
        return new Result(
                scenario.name(),
                sessions.getOutcomeCounts(),
                sessions.getMaxTimeoutOverrunMillis(),
                exited.size(),
                latencies.visible().getValueAtPercentile(99),
                latencies.visible().getMaxValue(),
                latencies.reads().getValueAtPercentile(99),
                takeViolations());
    }

    @Override
    public void close() {
        steady.close();
        client.close();
    }

    private void replaceTables(List<TestTable> tables) {
        for (TestTable table : List.copyOf(loadedTables)) {
            if (!tables.isEmpty() && !tables.contains(table)) {
                loadedTables.remove(table);
                client.execute("DROP TABLE %s CASCADE".formatted(table.name()));
            }
        }
        for (TestTable table : tables) {
            if (loadedTables.add(table)) {
                table.loadRows(client);
            }
        }
    }

    private synchronized void addViolation(String violation) {
        if (violations.size() < MAX_VIOLATION_COUNT) {
            violations.add(violation);
        }
    }

    private synchronized List<String> takeViolations() {
        List<String> taken = List.copyOf(violations);
        violations.clear();
        return taken;
    }
}
