package dev.lockstep.benchmarks.treasury;

import dev.lockstep.benchmarks.workload.ExampleWorkload;
import dev.lockstep.benchmarks.workload.NumberedRows;
import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.TableDefinition;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The workload of examples/treasury. */
public final class TreasuryWorkload extends ExampleWorkload {
    private static final double PEAK_RATE_AT_SCALE_1 = 300_000;
    private static final int RATE_CHANGES_PER_SECOND = 2;

    private final double scaleFactor;
    private final TreasuryScale scale;
    private final boolean hasPriceTicks;
    private final long seed;
    private final long firstTransactionId;

    public TreasuryWorkload(double scaleFactor, long seed) {
        this(scaleFactor, seed, 0, false);
    }

    /** Runs on the same data need disjoint transaction ids, because new accounts are numbered by them.
     *
     * @param hasPriceTicks whether the accounts have 150 foreign currencies, whose rates change 420 times a second
     */
    public TreasuryWorkload(double scaleFactor, long seed, long firstTransactionId, boolean hasPriceTicks) {
        super("treasury");
        this.scaleFactor = scaleFactor;
        this.scale = TreasuryScale.of(scaleFactor, hasPriceTicks ? Currencies.MARKET : Currencies.DEFAULT);
        this.hasPriceTicks = hasPriceTicks;
        this.seed = seed;
        this.firstTransactionId = firstTransactionId;
    }

    @Override
    public String getViewsSql() {
        return hasPriceTicks ? super.getViewsSql() + readFile("revaluation.sql") : super.getViewsSql();
    }

    @Override
    public @Nullable PriceTicks createPriceTicks(Function<String, TableDefinition> tables) {
        if (!hasPriceTicks) {
            return null;
        }
        TreasuryTraffic traffic = new TreasuryTraffic(tables, scale, createRandom("prices", 0), 0, 0);
        return new PriceTicks(TreasuryTraffic.getPriceTickRate(scale.currencies()), (buffer, _) -> {
            traffic.addPriceTick(buffer);
            return true;
        });
    }

    @Override
    public double getPeakRate() {
        return PEAK_RATE_AT_SCALE_1 * scaleFactor;
    }

    @Override
    public TransactionGenerator createLoadGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount) {
        TreasuryLoad load = new TreasuryLoad(tables, scale, createRandom("load", partIndex));
        return new NumberedRows(load.getRowCount(), partIndex, partCount, load::addRow);
    }

    @Override
    public TransactionGenerator createTrafficGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount, double rate) {
        TreasuryTraffic traffic = new TreasuryTraffic(
                tables, scale, createRandom("traffic", partIndex), firstTransactionId + partIndex, partCount);
        long rateChangePeriod = Math.max(2, (long) (rate / partCount / RATE_CHANGES_PER_SECOND));
        return new TransactionGenerator() {
            private long transactionCount;

            @Override
            public boolean generateTransaction(TransactionBuffer buffer, long nowMicros) {
                if (!hasPriceTicks && partIndex == 0 && transactionCount++ % rateChangePeriod == 0) {
                    traffic.addRateChange(buffer);
                } else {
                    traffic.addTransaction(buffer, nowMicros);
                }
                return true;
            }
        };
    }

    @Override
    public TransactionGenerator createSettlementGenerator(Function<String, TableDefinition> tables, int changeCount) {
        TreasuryTraffic traffic =
                new TreasuryTraffic(tables, scale, createRandom("settlement", 0), -firstTransactionId, -1);
        return (buffer, nowMicros) -> {
            traffic.addSettlement(buffer, changeCount, nowMicros);
            return true;
        };
    }

    @Override
    public List<String> getConstantColumns() {
        return List.of("total_by_currency.total");
    }

    @Override
    public String getAlertViewPattern() {
        return "(fraud|limit|large_balance)_.*";
    }

    @Override
    public List<String> getPrincipalViewNames() {
        return hasPriceTicks
                ? List.of("branch_balance", "counterparty_exposure", "limit_breach")
                : List.of("branch_balance", "counterparty_exposure");
    }

    @Override
    public String generateLookup(RandomGenerator random) {
        return "SELECT * FROM customer_balance WHERE customer_id = " + random.nextLong(scale.customerCount());
    }

    private RandomGenerator createRandom(String purpose, int partIndex) {
        long hash = Hashing.combine(Hashing.combine(seed, firstTransactionId), purpose.hashCode());
        return new SplittableRandom(Hashing.combine(hash, partIndex));
    }
}
