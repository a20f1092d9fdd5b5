package dev.lockstep.benchmarks.compute;

import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.ShardStatistics.OperatorStatistics;
import dev.lockstep.optimizer.explain.PlanPrinter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The counters of each operator on each shard at one moment, by fingerprint. */
record OperatorProfile(Map<String, List<OperatorStatistics>> operators) {
    static OperatorProfile collect(LocalEngine engine) {
        return new OperatorProfile(engine.getShards().stream()
                .flatMap(shard -> shard.getStatistics().operators().stream())
                .collect(Collectors.groupingBy(OperatorStatistics::stateName)));
    }

    /** Prints each operator's cost per transaction since {@code start}, in the order of the plan. */
    void print(OperatorProfile start, Catalog catalog, long transactionCount, PrintStream log) {
        PhysicalPlan plan = catalog.getPhysicalPlan();
        List<String> descriptions = PlanPrinter.printDataflow(plan, catalog, Map.of(), Map.of());
        Map<String, Double> nanosByKind = new TreeMap<>();
        log.println("  ns/tx busiest  rows/tx state MiB  operator");
        for (PhysicalNode node : plan.nodes()) {
            LongSummaryStatistics nanos = summarizeChange(start, node, OperatorStatistics::selfNanos);
            double nanosPerTransaction = (double) nanos.getSum() / transactionCount;
            nanosByKind.merge(node.operator().getClass().getSimpleName(), nanosPerTransaction, Double::sum);
            log.printf(
                    Locale.ROOT,
                    "%7.1f %7.1f %8.3f %9.1f  %s%n",
                    nanosPerTransaction,
                    (double) nanos.getMax() / transactionCount,
                    (double) summarizeChange(start, node, OperatorStatistics::inputRowCount)
                                    .getSum()
                            / transactionCount,
                    getShards(node).stream()
                                    .mapToLong(OperatorStatistics::sizeBytes)
                                    .sum()
                            / (double) (1 << 20),
                    descriptions.get(node.id()));
        }
        nanosByKind.forEach((kind, nanos) -> log.printf(Locale.ROOT, "%7.1f ns/tx in all %s operators%n", nanos, kind));
    }

    private LongSummaryStatistics summarizeChange(
            OperatorProfile start, PhysicalNode node, ToLongFunction<OperatorStatistics> counter) {
        List<OperatorStatistics> before = start.getShards(node);
        List<OperatorStatistics> after = getShards(node);
        return IntStream.range(0, after.size())
                .mapToLong(shard -> counter.applyAsLong(after.get(shard)) - counter.applyAsLong(before.get(shard)))
                .summaryStatistics();
    }

    private List<OperatorStatistics> getShards(PhysicalNode node) {
        return operators.getOrDefault(node.fingerprint(), List.of());
    }
}
