package dev.lockstep.query;

import com.google.common.collect.Lists;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.sql.SqlLimits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** The savepoints of a transaction block, from the oldest to the newest. */
final class Savepoints {
    private static final int MAX_COUNT = 10_000;
    private static final long SAVEPOINT_BYTES = 128;
    private static final long RESERVATION_STEP_BYTES = 8 << 10;

    /**
     * @param sequence the number of savepoints that the session created earlier
     * @param writeCount the number of the transaction's earlier writes
     * @param ddlCount the number of its earlier DDL statements
     */
    record Savepoint(String name, long sequence, long writeCount, int ddlCount, SessionSettings.State settings) {
        private Savepoint withSettings(SessionSettings.State newSettings) {
            return new Savepoint(name, sequence, writeCount, ddlCount, newSettings);
        }
    }

    private final List<Savepoint> savepoints = new ArrayList<>(0);
    private final QueryMemory.Reservation reservation;

    /** For each savepoint, the memory of it and all earlier ones. */
    private final LongArrayList totalBytes = new LongArrayList(0);

    /** The caller closes {@code reservation} at the end of the transaction. */
    Savepoints(QueryMemory.Reservation reservation) {
        this.reservation = reservation;
    }

    boolean isEmpty() {
        return savepoints.isEmpty();
    }

    Savepoint getNewest() {
        return savepoints.getLast();
    }

    void addSavepoint(Savepoint savepoint) {
        SqlLimits.checkLimit("savepoint count", savepoints.size() + 1, MAX_COUNT);
        boolean sharesSettings = !isEmpty() && getNewest().settings.equals(savepoint.settings);
        long sizeBytes = (isEmpty() ? 0 : totalBytes.topLong())
                + SAVEPOINT_BYTES
                + 2L * savepoint.name.length()
                + (sharesSettings ? 0 : savepoint.settings.estimateSizeBytes());
        reservation.resize(sizeBytes & -RESERVATION_STEP_BYTES);
        totalBytes.add(sizeBytes);
        savepoints.add(sharesSettings ? savepoint.withSettings(getNewest().settings) : savepoint);
    }

    /** Removes the newest savepoint with {@code name} and all later ones, and returns it. */
    Savepoint releaseSavepoint(String name) {
        int index = Lists.transform(savepoints, Savepoint::name).lastIndexOf(name);
        if (index < 0) {
            throw LockstepException.format(ErrorCode.INVALID_SAVEPOINT, "savepoint \"%s\" does not exist", name);
        }
        Savepoint savepoint = savepoints.get(index);
        savepoints.subList(index, savepoints.size()).clear();
        totalBytes.size(index);
        return savepoint;
    }
}
