package dev.lockstep.benchmarks.treasury;

/** The row counts of the treasury tables. Scale 1 is 40 million accounts. */
record TreasuryScale(
        long accountCount, long customerCount, int branchCount, int counterpartyCount, Currencies currencies) {
    /** An account's currency follows from its id modulo this, and all legs of a transfer share that residue. */
    static final int RESIDUE_COUNT = 16;

    static TreasuryScale of(double scale, Currencies currencies) {
        long accountCount = Math.max(160, (long) (40_000_000 * scale) / RESIDUE_COUNT * RESIDUE_COUNT);
        return new TreasuryScale(
                accountCount,
                accountCount / 5,
                Math.max(20, (int) (2_000 * scale)),
                Math.max(100, (int) (20_000 * scale)),
                currencies);
    }
}
