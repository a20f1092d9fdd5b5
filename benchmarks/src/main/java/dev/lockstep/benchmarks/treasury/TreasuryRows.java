package dev.lockstep.benchmarks.treasury;

import dev.lockstep.benchmarks.workload.TextDomain;
import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Generates the inserts of the reference tables and accounts. Amounts are in cents. */
final class TreasuryRows {
    static final int RISK_SCORE_LIMIT = 1000;

    private static final TextDomain REGIONS =
            new TextDomain("alpine adriatic baltic benelux danube iberia nordic rhine seine thames");
    private static final TextDomain SECTORS =
            new TextDomain("banks energy funds industry insurers retail sovereign technology transport utilities");
    private static final TextDomain PRODUCTS = new TextDomain(
            "current savings card loan mortgage deposit escrow custody repo nostro", 40, 25, 12, 7, 5, 4, 3, 2, 1, 1);
    private static final TextDomain SEGMENTS =
            new TextDomain("retail affluent business corporate institutional", 70, 15, 10, 4, 1);
    private static final TextDomain COUNTRIES =
            new TextDomain("IT DE FR ES NL AT CH GB SE PL US BE PT IE DK FI NO CZ GR JP");
    private static final TextDomain RATINGS = new TextDomain("AAA AA A BBB BB B CCC");
    private static final TextDomain REASONS = new TextDomain("sanctions pep fraud");

    private final TreasuryScale scale;
    private final RandomGenerator random;
    private final ChangeShape rateInsert;
    private final ChangeShape branchInsert;
    private final ChangeShape counterpartyInsert;
    private final ChangeShape customerInsert;
    private final ChangeShape watchlistInsert;
    private final ChangeShape accountInsert;

    TreasuryRows(Function<String, TableDefinition> tables, TreasuryScale scale, RandomGenerator random) {
        this.scale = scale;
        this.random = random;
        rateInsert = ChangeShape.forInsert(tables.apply("fx_rates"));
        branchInsert = ChangeShape.forInsert(tables.apply("branches"));
        counterpartyInsert = ChangeShape.forInsert(tables.apply("counterparties"));
        customerInsert = ChangeShape.forInsert(tables.apply("customers"));
        watchlistInsert = ChangeShape.forInsert(tables.apply("watchlist"));
        accountInsert = ChangeShape.forInsert(tables.apply("accounts"));
    }

    void addRate(TransactionBuffer buffer, int currencyIndex) {
        buffer.addChange(
                rateInsert,
                scale.currencies().getWord(currencyIndex, buffer.getPool()),
                Currencies.getInitialRate(currencyIndex));
    }

    void addBranch(TransactionBuffer buffer, int branchId) {
        ValuePool pool = buffer.getPool();
        int regionIndex = branchId % REGIONS.getSize();
        buffer.addChange(
                branchInsert,
                branchId,
                TextWords.fromString("Branch " + branchId, pool),
                REGIONS.getWord(regionIndex, pool),
                COUNTRIES.getWord(regionIndex, pool));
    }

    void addCounterparty(TransactionBuffer buffer, long counterpartyId) {
        ValuePool pool = buffer.getPool();
        long meanExposure = scale.accountCount() / 4 * 700_000 / scale.counterpartyCount();
        buffer.addChange(
                counterpartyInsert,
                counterpartyId,
                TextWords.fromString("Counterparty " + counterpartyId, pool),
                SECTORS.drawWord(random, pool),
                RATINGS.drawWord(random, pool),
                (long) (meanExposure * random.nextDouble(0.9, 3)));
    }

    /** Adds a customer, and one in 200 to the watchlist. */
    void addCustomer(TransactionBuffer buffer, long customerId) {
        ValuePool pool = buffer.getPool();
        buffer.addChange(
                customerInsert,
                customerId,
                TextWords.fromString("Customer " + customerId, pool),
                SEGMENTS.drawWord(random, pool),
                COUNTRIES.drawWord(random, pool),
                random.nextInt(RISK_SCORE_LIMIT));
        if (random.nextInt(200) == 0) {
            addWatchlistEntry(buffer, customerId, REASONS.drawWord(random, pool));
        }
    }

    void addWatchlistEntry(TransactionBuffer buffer, long customerId, long reasonWord) {
        buffer.addChange(watchlistInsert, customerId, reasonWord);
    }

    void addAccount(TransactionBuffer buffer, long accountId, long balance) {
        ValuePool pool = buffer.getPool();
        buffer.addChange(
                accountInsert,
                accountId,
                random.nextLong(scale.customerCount()),
                random.nextInt(scale.branchCount()),
                random.nextInt(4) == 0 ? random.nextInt(scale.counterpartyCount()) : Words.NULL,
                scale.currencies().getWord(scale.currencies().getAccountCurrency(accountId), pool),
                PRODUCTS.drawWord(random, pool),
                balance,
                balance);
    }
}
