package dev.lockstep.dataflow.write;

import dev.lockstep.change.CommitConditions;
import dev.lockstep.change.CommitConditions.RowCheck;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The two digests of a {@link RowCheck}. Each is the sum of one {@link RowHasher} hash for every row that a statement in its
 * range has changed, so the digests of several shards add up.
 */
public final class RowDigests {
    private final int lockedFromIndex;
    private final int lockedToIndex;
    private final int laterFromIndex;
    private final int laterToIndex;
    private @Nullable LockSet changedRows;
    private boolean hashesInitialValues;
    private long lockedDigest;
    private long laterDigest;

    private RowDigests(int lockedFromIndex, int lockedToIndex, int laterFromIndex, int laterToIndex) {
        this.lockedFromIndex = lockedFromIndex;
        this.lockedToIndex = lockedToIndex;
        this.laterFromIndex = laterFromIndex;
        this.laterToIndex = laterToIndex;
    }

    /** Computes both digests of the statements from {@code fromIndex} on, since a query may or may not follow them, and adds their rows to {@code changedRows}. */
    public static RowDigests forPrediction(int fromIndex, LockSet changedRows) {
        RowDigests digests = new RowDigests(fromIndex, Integer.MAX_VALUE, fromIndex, Integer.MAX_VALUE);
        digests.changedRows = changedRows;
        return digests;
    }

    public static RowDigests forCheck(RowCheck check, int reportedStatementCount, int formatVersion) {
        RowDigests digests =
                new RowDigests(0, check.lockedStatementCount(), check.lockedStatementCount(), reportedStatementCount);
        digests.hashesInitialValues = formatVersion <= CommitConditions.LAST_FULL_WIDTH_VERSION;
        return digests;
    }

    public long getLockedDigest() {
        return lockedDigest;
    }

    public long getLaterDigest() {
        return laterDigest;
    }

    public boolean matchesCheck(RowCheck check) {
        return lockedDigest == check.lockedDigest() && laterDigest == check.laterDigest();
    }

    /** Adds a row that the statement is about to change. */
    void addRow(int statementIndex, OverlayRow row, RowHasher hasher) {
        if (statementIndex >= lockedFromIndex && statementIndex < lockedToIndex) {
            lockedDigest += hasher.hashWholeRow(statementIndex, row, hashesInitialValues);
            if (changedRows != null) {
                hasher.lockRow(row, changedRows);
            }
        }
        if (statementIndex >= laterFromIndex && statementIndex < laterToIndex) {
            laterDigest += hasher.hashOverwrittenColumns(statementIndex, row, hashesInitialValues);
        }
    }

    boolean isEmpty() {
        return lockedDigest == 0 && laterDigest == 0;
    }

    void writeVote(ByteWriter writer) {
        writer.writeLong(lockedDigest).writeLong(laterDigest);
    }

    void addVote(ByteReader reader) {
        lockedDigest += reader.readLong();
        laterDigest += reader.readLong();
    }
}
