package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.PreparedPlan;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The delta of each replaced view fits {@code max_operator_heap}, and those of all nine do not. Their size is in texts, of which operators hold only handles. */
final class ReplacementHeapTest {
    private static final long LIMIT_BYTES = 32 << 20;
    private static final int ROW_COUNT = 2_000;
    private static final String REPLACEMENT =
            "CREATE OR REPLACE MATERIALIZED VIEW balances AS SELECT id, balance + 1 AS balance, concat(balance + 1, note) AS note FROM accounts";

    private MemoryBudget budget;

    @AutoClose
    private EmbeddedBackend backend;

    private SqlSession session;

    @BeforeEach
    void createViews(@TempDir Path spillDirectory) {
        budget = MemoryBudget.create(Long.MAX_VALUE, LIMIT_BYTES, Long.MAX_VALUE, spillDirectory);
        backend = new EmbeddedBackend(new LocalEngine(ShardConfiguration.of(0, 2, budget), false), 1_800_000_000_000L);
        session = backend.openSession();
        runScript(session, """
                CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, note text);
                INSERT INTO accounts SELECT n, 0, n || repeat('x', 1000) FROM generate_series(1, %d) n""".formatted(ROW_COUNT));
        runScript(session, "CREATE MATERIALIZED VIEW balances AS SELECT id, balance, note FROM accounts");
        for (int factor = 2; factor < 10; factor++) {
            runScript(
                    session,
                    "CREATE MATERIALIZED VIEW scenario_%1$d AS SELECT id, balance * %1$d AS balance, note FROM balances"
                            .formatted(factor));
        }
    }

    @Test
    void refusesTheReplacementUntilFewerViewsChange() {
        assertThatThrownBy(() -> runScript(session, REPLACEMENT))
                .hasMessageContaining("max_operator_heap=" + LIMIT_BYTES);
        checkSum("scenario_9", 0);

        IntStream.range(2, 9).forEach(factor -> runScript(session, "DROP MATERIALIZED VIEW scenario_" + factor));
        runScript(session, REPLACEMENT);

        checkSum("scenario_9", 9);
        assertThat(budget.getHeap().getUsedBytes()).isZero();
        assertThat(budget.getHeap().getReservedBytes()).isZero();
    }

    @Test
    void countsShortTextsInTheDeltas() {
        String query = "SELECT id, balance + %s AS balance"
                + IntStream.range(0, 8)
                        .mapToObj(index -> ", left(%1$d || note, 120) AS note_%1$d".formatted(index))
                        .collect(Collectors.joining())
                + " FROM accounts";
        runScript(session, "CREATE MATERIALIZED VIEW prefixes AS " + query.formatted(0));
        for (int factor = 2; factor < 6; factor++) {
            runScript(
                    session,
                    "CREATE MATERIALIZED VIEW prefixes_%1$d AS SELECT *, %1$d FROM prefixes".formatted(factor));
        }

        assertThatThrownBy(() ->
                        runScript(session, "CREATE OR REPLACE MATERIALIZED VIEW prefixes AS " + query.formatted(1)))
                .hasMessageContaining("changed views together exceed max_operator_heap=" + LIMIT_BYTES);
        checkSum("prefixes_5", 0);
    }

    /** The deltas of the two replaced views take about 75% of the limit, and each update of the quotes about 37%. */
    @Test
    void keepsAViewOfAnotherTableWhileTheDeltasAreReserved() {
        IntStream.range(2, 9).forEach(factor -> runScript(session, "DROP MATERIALIZED VIEW scenario_" + factor));
        runScript(session, """
                CREATE TABLE quotes (id bigint PRIMARY KEY, balance bigint, note text);
                INSERT INTO quotes SELECT id, 0, note || note FROM accounts;
                CREATE MATERIALIZED VIEW prices AS SELECT id, balance * 2 AS balance, note FROM quotes""");
        Catalog prepared = prepareReplacement();
        for (int step = 0; step < 8; step++) {
            runScript(session, "UPDATE quotes SET balance = balance + 1");
        }
        assertThat(budget.getHeap().getReservedBytes()).isGreaterThan(LIMIT_BYTES * 2 / 3);

        backend.commitCatalog(new CatalogCommit(bindReplacement(prepared).withPreparedPlan(null)))
                .join();

        checkSum("prices", 16);
        checkSum("scenario_9", 9);
    }

    /** A log can have such an adoption from a larger heap, or from release 0.2.0. */
    @Test
    void rebuildsTheViewsWhoseDeltasExceedTheHeapAtALoggedAdoption() {
        Catalog base = backend.getCachedCatalog();
        Catalog prepared = prepareReplacement();
        PreparedPlan plan = requireNonNull(prepared.findPreparedPlan());
        Set<Integer> changedViewIds = new HashSet<>();
        backend.setOutputListener(outputs ->
                outputs.forEach(output -> output.deltas().forEach(delta -> changedViewIds.add(delta.viewId()))));

        backend.commitCatalog(new CatalogCommit(bindReplacement(prepared).withPreparedPlan(null)))
                .join();

        checkSum("balances", 1);
        IntStream.range(2, 10).forEach(factor -> checkSum("scenario_" + factor, factor));
        assertThat(changedViewIds).hasSizeLessThan(plan.replacedViewIds().size());
        for (int viewId : plan.replacedViewIds()) {
            assertThat(backend.getCachedCatalog().getCreationVersion(viewId) > base.getVersion())
                    .as("viewId=%d is rebuilt unless it has got its delta", viewId)
                    .isNotEqualTo(changedViewIds.contains(viewId));
        }
    }

    private Catalog prepareReplacement() {
        Catalog base = backend.getCachedCatalog();
        Catalog next = bindReplacement(base);
        PreparedPlan plan = new PreparedPlan(
                base.getVersion() + 1,
                PlanPreparation.selectPlans(base, next),
                List.of(),
                PlanPreparation.listReplacedViewIds(base, next),
                Long.MAX_VALUE);
        Catalog prepared = base.buildNextVersion().build().withPreparedPlan(plan);
        backend.runStep(1, List.of(), prepared);
        return prepared;
    }

    private static Catalog bindReplacement(Catalog catalog) {
        Statement statement = Binder.bind(catalog, SqlParser.parse(REPLACEMENT).getFirst(), List.of())
                .statement();
        return Optimizer.attachPlan(((Statement.ChangeCatalog) statement).catalog());
    }

    private void checkSum(String viewName, int expectedBalance) {
        assertThat(runScript(session, "SELECT sum(balance) FROM " + viewName))
                .containsExactly(Integer.toString(expectedBalance * ROW_COUNT));
    }
}
