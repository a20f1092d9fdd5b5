package dev.lockstep.query;

import com.google.common.collect.Lists;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.SqlLimits;
import java.util.ArrayList;
import java.util.List;

/** The savepoints of a transaction block, from the oldest to the newest. */
final class Savepoints {
    private static final int MAX_COUNT = 10_000;

    /**
     * @param sequence the number of savepoints that the session created earlier
     * @param writeCount the number of the transaction's earlier writes
     * @param ddlCount the number of its earlier DDL statements
     */
    record Savepoint(String name, long sequence, long writeCount, int ddlCount, SessionSettings.State settings) {}

    private final List<Savepoint> savepoints = new ArrayList<>(0);

    boolean isEmpty() {
        return savepoints.isEmpty();
    }

    Savepoint getNewest() {
        return savepoints.getLast();
    }

    void addSavepoint(Savepoint savepoint) {
        SqlLimits.checkLimit("savepoint count", savepoints.size() + 1, MAX_COUNT);
        savepoints.add(savepoint);
    }

    /** Removes the newest savepoint with {@code name} and all later ones, and returns it. */
    Savepoint releaseSavepoint(String name) {
        int index = Lists.transform(savepoints, Savepoint::name).lastIndexOf(name);
        if (index < 0) {
            throw LockstepException.format(ErrorCode.INVALID_SAVEPOINT, "savepoint \"%s\" does not exist", name);
        }
        Savepoint savepoint = savepoints.get(index);
        savepoints.subList(index, savepoints.size()).clear();
        return savepoint;
    }
}
