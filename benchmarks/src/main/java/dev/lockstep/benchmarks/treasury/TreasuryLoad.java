package dev.lockstep.benchmarks.treasury;

import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.core.TableDefinition;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One part of the initial data. All rows are numbered, table after table, and the parts take blocks of them in turn. */
final class TreasuryLoad implements TransactionGenerator {
    private static final int BLOCK_ROW_COUNT = 2000;

    private final TreasuryScale scale;
    private final RandomGenerator random;
    private final TreasuryRows rows;
    private final int partCount;
    private final long firstBranchIndex = TreasuryRows.CURRENCIES.getSize();
    private final long firstCounterpartyIndex;
    private final long firstCustomerIndex;
    private final long firstAccountIndex;
    private long blockIndex;

    TreasuryLoad(
            Function<String, TableDefinition> tables,
            TreasuryScale scale,
            RandomGenerator random,
            int partIndex,
            int partCount) {
        this.scale = scale;
        this.random = random;
        this.partCount = partCount;
        rows = new TreasuryRows(tables, scale, random);
        blockIndex = partIndex;
        firstCounterpartyIndex = firstBranchIndex + scale.branchCount();
        firstCustomerIndex = firstCounterpartyIndex + scale.counterpartyCount();
        firstAccountIndex = firstCustomerIndex + scale.customerCount();
    }

    @Override
    public boolean generateTransaction(TransactionBuffer buffer, long nowMicros) {
        long start = blockIndex * BLOCK_ROW_COUNT;
        long end = Math.min(start + BLOCK_ROW_COUNT, firstAccountIndex + scale.accountCount());
        blockIndex += partCount;
        for (long index = start; index < end; index++) {
            addRow(buffer, index);
        }
        return start < end;
    }

    private void addRow(TransactionBuffer buffer, long index) {
        if (index >= firstAccountIndex) {
            rows.addAccount(buffer, index - firstAccountIndex, random.nextLong(-100_000, 2_000_000));
        } else if (index >= firstCustomerIndex) {
            rows.addCustomer(buffer, index - firstCustomerIndex);
        } else if (index >= firstCounterpartyIndex) {
            rows.addCounterparty(buffer, index - firstCounterpartyIndex);
        } else if (index >= firstBranchIndex) {
            rows.addBranch(buffer, (int) (index - firstBranchIndex));
        } else {
            rows.addRate(buffer, (int) index);
        }
    }
}
