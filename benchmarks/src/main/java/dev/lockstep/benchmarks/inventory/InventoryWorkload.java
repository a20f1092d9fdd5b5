package dev.lockstep.benchmarks.inventory;

import dev.lockstep.benchmarks.workload.ExampleWorkload;
import dev.lockstep.benchmarks.workload.NumberedRows;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.core.TableDefinition;
import java.util.function.Function;

/**
 * The workload of examples/inventory: text keys, as many deletes as inserts, and a hot key that moves. Scale 1 has a
 * million products, each stocked in four of 200 warehouses.
 */
public final class InventoryWorkload extends ExampleWorkload {
    private static final double PRODUCT_COUNT_AT_SCALE_1 = 1_000_000;
    private static final double PEAK_RATE_AT_SCALE_1 = 100_000;

    private final double scale;
    private final long seed;
    private final int productCount;

    public InventoryWorkload(double scale, long seed) {
        super("inventory");
        this.scale = scale;
        this.seed = seed;
        this.productCount = Math.max(InventoryChanges.WAREHOUSE_COUNT, (int) (PRODUCT_COUNT_AT_SCALE_1 * scale));
    }

    @Override
    public double getPeakRate() {
        return PEAK_RATE_AT_SCALE_1 * scale;
    }

    @Override
    public TransactionGenerator createLoadGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount) {
        return new NumberedRows(
                productCount,
                partIndex,
                partCount,
                new InventoryChanges(tables, productCount, ~seed + partIndex)::addProduct);
    }

    @Override
    public TransactionGenerator createTrafficGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount, double rate) {
        InventoryChanges changes = new InventoryChanges(tables, productCount, seed + partIndex);
        return (buffer, nowMicros) -> {
            changes.addTransaction(buffer, productCount / 5 / partCount, nowMicros);
            return true;
        };
    }
}
