package dev.lockstep.benchmarks.workload;

import dev.lockstep.core.TableDefinition;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A schema, its views, initial data and traffic. Views named {@code invariant_*} must be empty at every timestamp. */
public interface Workload {
    String getSchemaSql();

    String getViewsSql();

    /** Returns the default rate, in transactions per second. */
    double getPeakRate();

    /** Returns the largest {@code partCount} for which every traffic generator has transactions. */
    default int getMaxProducerCount() {
        return Integer.MAX_VALUE;
    }

    /** Returns one of {@code partCount} generators that together write the initial data, in any interleaving. */
    TransactionGenerator createLoadGenerator(Function<String, TableDefinition> tables, int partIndex, int partCount);

    /** Returns one of {@code partCount} generators that together write {@code rate} transactions per second. */
    TransactionGenerator createTrafficGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount, double rate);

    /** Returns a generator of transactions with {@code changeCount} changes each, or null if there are none. */
    default @Nullable TransactionGenerator createSettlementGenerator(
            Function<String, TableDefinition> tables, int changeCount) {
        return null;
    }

    /** Changes of prices, which have a producer and latency figures of their own. The rate is in transactions per second. */
    record PriceTicks(double rate, TransactionGenerator generator) {}

    /** Returns null if the workload has no price ticks. */
    default @Nullable PriceTicks createPriceTicks(Function<String, TableDefinition> tables) {
        return null;
    }

    /** Returns the columns, as {@code view.column}, whose values never change after the load. */
    default List<String> getConstantColumns() {
        return List.of();
    }

    /** Returns a regular expression for the views that alerting subscribers choose from. */
    default String getAlertViewPattern() {
        return ".*";
    }

    /** Returns views that downstream subscribers and the final from-scratch check always include. */
    default List<String> getPrincipalViewNames() {
        return List.of();
    }

    /** Returns a random key lookup, or null if the workload has none. */
    default @Nullable String generateLookup(RandomGenerator random) {
        return null;
    }
}
