package dev.lockstep.benchmarks.treasury;

import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.core.TableDefinition;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The initial data. All rows are numbered, table after table. */
final class TreasuryLoad {

    private final TreasuryScale scale;
    private final RandomGenerator random;
    private final TreasuryRows rows;

    private final long firstBranchIndex;
    private final long firstCounterpartyIndex;
    private final long firstCustomerIndex;
    private final long firstAccountIndex;

    TreasuryLoad(Function<String, TableDefinition> tables, TreasuryScale scale, RandomGenerator random) {
        this.scale = scale;
        this.random = random;

        rows = new TreasuryRows(tables, scale, random);

        firstBranchIndex = scale.currencies().getCount();
        firstCounterpartyIndex = firstBranchIndex + scale.branchCount();
        firstCustomerIndex = firstCounterpartyIndex + scale.counterpartyCount();
        firstAccountIndex = firstCustomerIndex + scale.customerCount();
    }

    long getRowCount() {
        return firstAccountIndex + scale.accountCount();
    }

    void addRow(TransactionBuffer buffer, long index) {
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
