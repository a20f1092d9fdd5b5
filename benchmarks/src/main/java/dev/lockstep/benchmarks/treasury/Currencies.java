package dev.lockstep.benchmarks.treasury;

import static dev.lockstep.benchmarks.treasury.TreasuryScale.RESIDUE_COUNT;

import dev.lockstep.benchmarks.workload.TextDomain;
import dev.lockstep.core.ValuePool;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The currencies of the accounts. Index 0 is EUR, whose rate never changes. */
final class Currencies {
    static final Currencies DEFAULT = new Currencies(6);
    static final Currencies MARKET = new Currencies(150);

    private static final long[] EUR_RATE_MILLIONTHS = {1_000_000, 920_000, 1_170_000, 1_050_000, 6_100, 88_000, 230_000
    };
    private static final int[] CURRENCY_BY_RESIDUE = {0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 3, 4, 5, 6};

    /** In MARKET, the currencies from this index on share their residues evenly. */
    private static final int FIRST_MINOR_INDEX = 4;

    private final TextDomain codes;

    private Currencies(int foreignCount) {
        codes = new TextDomain(IntStream.rangeClosed(7, foreignCount)
                .mapToObj(index -> " Q%c%c".formatted('A' + index / 26, 'A' + index % 26))
                .collect(Collectors.joining("", "EUR USD GBP CHF JPY SEK PLN", "")));
    }

    int getCount() {
        return codes.getSize();
    }

    long getWord(int currencyIndex, ValuePool pool) {
        return codes.getWord(currencyIndex, pool);
    }

    static long getInitialRate(int currencyIndex) {
        return EUR_RATE_MILLIONTHS[currencyIndex % EUR_RATE_MILLIONTHS.length];
    }

    int getAccountCurrency(long accountId) {
        int residue = (int) (accountId % RESIDUE_COUNT);
        int period = getPeriod(residue);
        return period == 1
                ? CURRENCY_BY_RESIDUE[residue]
                : FIRST_MINOR_INDEX + (int) (accountId / RESIDUE_COUNT % period);
    }

    /** Returns after how many accounts of a residue their currencies repeat. */
    int getPeriod(int residue) {
        return equals(MARKET) && CURRENCY_BY_RESIDUE[residue] >= FIRST_MINOR_INDEX ? getCount() - FIRST_MINOR_INDEX : 1;
    }
}
