package dev.lockstep.state;

/**
 * A token bucket that tells whether a {@link DeltaTable} is looked up too often to be read from runs. A lookup there takes tens
 * of microseconds, so the allowance is about 1% of the time, plus the consolidation that offloading saves.
 */
final class LookupRate {
    /** A token is the cost of one appended row. */
    private static final long TOKENS_PER_LOOKUP = 256;

    private static final int FOUND_ROWS_PER_TOKEN = 4;
    private static final long TOKENS_PER_MILLISECOND = TOKENS_PER_LOOKUP / 4;
    private static final long MAX_TOKEN_COUNT = 1024 * TOKENS_PER_LOOKUP;

    private long tokenCount = MAX_TOKEN_COUNT;
    private boolean wasExceeded;

    void addTime(long durationMillis) {
        addAppendedRows(Math.min(durationMillis, MAX_TOKEN_COUNT) * TOKENS_PER_MILLISECOND);
    }

    void addAppendedRows(long rowCount) {
        tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + rowCount);
    }

    void addLookup() {
        takeTokens(TOKENS_PER_LOOKUP);
    }

    void addFoundRows(int rowCount) {
        takeTokens(rowCount / FOUND_ROWS_PER_TOKEN);
    }

    private void takeTokens(long count) {
        tokenCount = Math.max(0, tokenCount - count);
        wasExceeded |= isExceeded();
    }

    boolean isExceeded() {
        return tokenCount == 0;
    }

    /** Returns whether the allowance has run out since {@link #beginInterval}. */
    boolean wasExceeded() {
        return wasExceeded;
    }

    void beginInterval() {
        wasExceeded = false;
    }
}
