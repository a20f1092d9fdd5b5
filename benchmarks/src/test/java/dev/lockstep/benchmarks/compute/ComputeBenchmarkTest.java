package dev.lockstep.benchmarks.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.benchmarks.auction.AuctionWorkload;
import dev.lockstep.benchmarks.inventory.InventoryWorkload;
import dev.lockstep.benchmarks.treasury.TreasuryWorkload;
import dev.lockstep.benchmarks.workload.ExampleWorkload;
import dev.lockstep.benchmarks.workload.FileWorkload;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.sql.parser.SqlParser;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

final class ComputeBenchmarkTest {
    private static final Workload TREASURY = new TreasuryWorkload(0.0002, 1);

    static List<Workload> listWorkloads() {
        return List.of(TREASURY, new AuctionWorkload(0.001, 1), new InventoryWorkload(0.002, 1));
    }

    @ParameterizedTest
    @MethodSource("listWorkloads")
    void allViewsEqualTheirQueries(Workload workload) {
        ComputeReport report = runBenchmark(workload, Set.of());

        assertThat(report.failures()).isEmpty();
        assertThat(report.figures())
                .containsEntry(
                        "checked_views", SqlParser.parse(workload.getViewsSql()).size());
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void loadsInitialDataOnceAndWithDefaults(@TempDir Path directory) throws IOException {
        Workload workload = new FileWorkload(
                Files.writeString(
                        directory.resolve("schema.sql"),
                        "CREATE TABLE a (n integer DEFAULT 7); CREATE TABLE b (n integer);"),
                Files.writeString(
                        directory.resolve("views.sql"),
                        "CREATE MATERIALIZED VIEW invariant_sum AS SELECT sum(n) FROM a HAVING sum(n) IS DISTINCT FROM 7;"),
                Files.writeString(
                        directory.resolve("initial.jsonl"),
                        "{\"changes\":[{\"op\":\"insert\",\"table\":\"a\",\"row\":{}}]}"),
                Files.writeString(
                        directory.resolve("traffic.jsonl"),
                        "{\"changes\":[{\"op\":\"insert\",\"table\":\"b\",\"row\":{}}]}"));

        assertThat(runBenchmark(workload, Set.of()).failures()).isEmpty();
    }

    @Test
    void endsTheMeasurementAtItsMaxDuration() {
        ComputeReport report = runBenchmark(new InventoryWorkload(0.002, 1), Set.of(), Duration.ZERO);

        assertThat(report.failures()).isEmpty();
        assertThat(report.figures()).containsEntry("measured_transactions", 500L);
    }

    @ParameterizedTest
    @EnumSource(Rule.class)
    void resultsDoNotDependOnAnOptimizerRule(Rule rule) {
        assertThat(runBenchmark(TREASURY, Set.of(rule)).failures()).isEmpty();
    }

    @Test
    void reportsABrokenInvariant() {
        Workload withoutLoad = new ExampleWorkload("inventory") {
            private final Workload inventory = new InventoryWorkload(0.002, 1);

            @Override
            public double getPeakRate() {
                return inventory.getPeakRate();
            }

            @Override
            public TransactionGenerator createLoadGenerator(
                    Function<String, TableDefinition> tables, int partIndex, int partCount) {
                return (_, _) -> false;
            }

            @Override
            public TransactionGenerator createTrafficGenerator(
                    Function<String, TableDefinition> tables, int partIndex, int partCount, double rate) {
                return inventory.createTrafficGenerator(tables, partIndex, partCount, rate);
            }
        };

        assertThat(runBenchmark(withoutLoad, Set.of()).failures()).containsExactly("invariant_stock_mismatch changed");
    }

    private static ComputeReport runBenchmark(Workload workload, Set<Rule> disabledRules) {
        return runBenchmark(workload, disabledRules, Duration.ofHours(1));
    }

    private static ComputeReport runBenchmark(Workload workload, Set<Rule> disabledRules, Duration maxDuration) {
        ComputeOptions options =
                new ComputeOptions(2, 500, 1000, 5000, maxDuration, Duration.ofHours(1), disabledRules, true);
        return ComputeBenchmark.run(
                workload, options, new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
    }
}
