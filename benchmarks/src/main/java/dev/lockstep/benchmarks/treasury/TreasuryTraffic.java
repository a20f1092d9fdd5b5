package dev.lockstep.benchmarks.treasury;

import static dev.lockstep.benchmarks.treasury.TreasuryScale.RESIDUE_COUNT;

import dev.lockstep.benchmarks.workload.TextDomain;
import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Generates one producer's transfers, settlements and reference changes, as examples/treasury/README.md defines them. */
final class TreasuryTraffic {
    private static final long CLEARING_ACCOUNT_ID = 0;
    private static final int EUR_RESIDUE_COUNT = 8;
    private static final int SETTLEMENT_CHANNEL = 9;
    private static final int FAST_CURRENCY_COUNT = 30;
    private static final int FAST_TICKS_PER_SECOND = 10;
    private static final TextDomain CHANNELS = new TextDomain(
            "card sepa instant mobile swift atm branch direct_debit internal settlement",
            40,
            20,
            15,
            10,
            4,
            4,
            2,
            3,
            2,
            0);

    private final TreasuryScale scale;
    private final RandomGenerator random;
    private final TreasuryRows rows;
    private final long accountsPerResidue;
    private final double logAccountsPerResidue;
    private final int transactionIdStep;
    private final ChangeShape balanceUpdate;
    private final ChangeShape postingInsert;
    private final ChangeShape riskUpdate;
    private final ChangeShape branchUpdate;
    private final ChangeShape rateUpdate;
    private final ChangeShape watchlistDelete;
    private final long[] balanceWords = new long[2];
    private final long[] postingWords = new long[5];
    private long transactionId;
    private long priceTickCount;
    private long[] legAccountIds = new long[8];
    private long[] legAmounts = new long[8];

    /** Transaction ids start after {@code firstTransactionId} and advance by {@code transactionIdStep}. */
    TreasuryTraffic(
            Function<String, TableDefinition> tables,
            TreasuryScale scale,
            RandomGenerator random,
            long firstTransactionId,
            int transactionIdStep) {
        this.scale = scale;
        this.random = random;
        this.transactionId = firstTransactionId;
        this.transactionIdStep = transactionIdStep;
        rows = new TreasuryRows(tables, scale, random);
        accountsPerResidue = scale.accountCount() / RESIDUE_COUNT;
        logAccountsPerResidue = Math.log((double) accountsPerResidue);
        TableDefinition accounts = tables.apply("accounts");
        balanceUpdate = ChangeShape.forUpdate(accounts, List.of(), List.of(accounts.getColumnIndex("balance")));
        postingInsert = ChangeShape.forInsert(tables.apply("postings"));
        riskUpdate = createSetShape(tables.apply("customers"), "risk_score");
        branchUpdate = createSetShape(accounts, "branch_id");
        rateUpdate = createSetShape(tables.apply("fx_rates"), "eur_rate");
        watchlistDelete = ChangeShape.forDelete(tables.apply("watchlist"));
    }

    /** Adds a transfer or, once in 1,000 calls, a reference change. */
    void addTransaction(TransactionBuffer buffer, long nowMicros) {
        transactionId += transactionIdStep;
        if (random.nextInt(1000) == 0) {
            addReferenceChange(buffer);
        } else {
            addTransfer(buffer, nowMicros);
        }
    }

    void addRateChange(TransactionBuffer buffer) {
        addRateChange(buffer, random.nextInt(1, scale.currencies().getCount()), 0.01);
    }

    /** Each tenth of a second has one tick of every fast currency, and of a tenth of the others. */
    void addPriceTick(TransactionBuffer buffer) {
        int slowCount = (scale.currencies().getCount() - 1 - FAST_CURRENCY_COUNT) / FAST_TICKS_PER_SECOND;
        int position = (int) (priceTickCount % (FAST_CURRENCY_COUNT + slowCount));
        int round = (int) (priceTickCount++ / (FAST_CURRENCY_COUNT + slowCount) % FAST_TICKS_PER_SECOND);
        addRateChange(buffer, 1 + position + (position < FAST_CURRENCY_COUNT ? 0 : round * slowCount), 0.001);
    }

    static int getPriceTickRate(Currencies currencies) {
        return FAST_CURRENCY_COUNT * FAST_TICKS_PER_SECOND + currencies.getCount() - 1 - FAST_CURRENCY_COUNT;
    }

    private void addRateChange(TransactionBuffer buffer, int currencyIndex, double maxDeviation) {
        long rate = Math.round(
                Currencies.getInitialRate(currencyIndex) * random.nextDouble(1 - maxDeviation, 1 + maxDeviation));
        buffer.addChange(rateUpdate, scale.currencies().getWord(currencyIndex, buffer.getPool()), rate);
    }

    void addSettlement(TransactionBuffer buffer, int changeCount, long nowMicros) {
        transactionId += transactionIdStep;
        int legCount = Math.max(2, changeCount / 2);
        if (legAccountIds.length < legCount) {
            legAccountIds = new long[legCount];
            legAmounts = new long[legCount];
        }
        legAccountIds[0] = CLEARING_ACCOUNT_ID;
        for (int leg = 1; leg < legCount; leg++) {
            legAccountIds[leg] =
                    random.nextLong(accountsPerResidue) * RESIDUE_COUNT + random.nextInt(EUR_RESIDUE_COUNT);
        }
        addLegs(buffer, legCount, SETTLEMENT_CHANNEL, nowMicros);
    }

    private void addTransfer(TransactionBuffer buffer, long nowMicros) {
        boolean isClearing = random.nextInt(20) == 0;
        int residue = isClearing ? 0 : random.nextInt(RESIDUE_COUNT);
        int percentile = random.nextInt(100);
        int legCount = percentile < 94 ? 2 : percentile < 99 ? 3 : 8;
        for (int leg = 0; leg < legCount; leg++) {
            long accountId = drawAccountId(residue);
            legAccountIds[leg] = leg == 0 ? accountId : matchCurrency(accountId, legAccountIds[0]);
        }
        if (isClearing) {
            legAccountIds[random.nextInt(2)] = CLEARING_ACCOUNT_ID;
        }
        addLegs(buffer, legCount, CHANNELS.drawIndex(random), nowMicros);
    }

    /** Returns an account near accountId in the currency of otherAccountId, which has the same residue. */
    private long matchCurrency(long accountId, long otherAccountId) {
        long period = (long) RESIDUE_COUNT * scale.currencies().getPeriod((int) (accountId % RESIDUE_COUNT));
        long matchingId = accountId - accountId % period + otherAccountId % period;
        return matchingId < scale.accountCount() ? matchingId : matchingId - period;
    }

    /** Half of the legs follow Zipf(1) over scattered accounts, and the other half are uniform. */
    private long drawAccountId(int residue) {
        long index = random.nextBoolean()
                ? ((long) Math.exp(logAccountsPerResidue * random.nextDouble())) * 2_654_435_761L % accountsPerResidue
                : random.nextLong(accountsPerResidue);
        return index * RESIDUE_COUNT + residue;
    }

    /** Credits every account but the first with a log-normal amount, and debits the first by the sum. */
    private void addLegs(TransactionBuffer buffer, int legCount, int channelIndex, long nowMicros) {
        legAmounts[0] = 0;
        for (int leg = 1; leg < legCount; leg++) {
            legAmounts[leg] = ((long) Math.exp(random.nextGaussian(8.5, 2))) % 10_000_000_000L + 1;
            legAmounts[0] -= legAmounts[leg];
        }
        for (int leg = 0; leg < legCount; leg++) {
            balanceWords[0] = legAccountIds[leg];
            balanceWords[1] = legAmounts[leg];
            buffer.addChange(balanceUpdate, balanceWords);
            postingWords[0] = transactionId;
            postingWords[1] = legAccountIds[leg];
            postingWords[2] = legAmounts[leg];
            postingWords[3] = CHANNELS.getWord(channelIndex, buffer.getPool());
            postingWords[4] = nowMicros / 1000 * 1000;
            buffer.addChange(postingInsert, postingWords);
        }
    }

    private void addReferenceChange(TransactionBuffer buffer) {
        long customerId = random.nextLong(scale.customerCount());
        int kind = random.nextInt(10);
        if (kind < 5) {
            buffer.addChange(riskUpdate, customerId, random.nextInt(TreasuryRows.RISK_SCORE_LIMIT));
        } else if (kind < 7) {
            buffer.addChange(branchUpdate, random.nextLong(scale.accountCount()), random.nextInt(scale.branchCount()));
        } else if (kind < 9) {
            rows.addAccount(buffer, scale.accountCount() + transactionId, 0);
        } else if (random.nextBoolean()) {
            rows.addWatchlistEntry(buffer, customerId, TextWords.fromString("fraud", buffer.getPool()));
        } else {
            buffer.addChange(watchlistDelete, customerId);
        }
    }

    private static ChangeShape createSetShape(TableDefinition table, String columnName) {
        return ChangeShape.forUpdate(table, List.of(table.getColumnIndex(columnName)), List.of());
    }
}
