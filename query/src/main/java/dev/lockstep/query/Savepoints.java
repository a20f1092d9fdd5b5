package dev.lockstep.query;

import com.google.common.collect.Lists;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.SqlLimits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The savepoints of a transaction block. Only one that precedes all its writes and DDL can be rolled back to. */
final class Savepoints {
    private static final int MAX_COUNT = 1000;

    /** {@code transaction} is null if the block had changes by then. */
    record Savepoint(String name, @Nullable SessionTransaction transaction, SessionSettings.State settings) {}

    private final List<Savepoint> savepoints = new ArrayList<>();

    void addSavepoint(Savepoint savepoint) {
        SqlLimits.checkLimit("savepoint count", savepoints.size() + 1, MAX_COUNT);
        savepoints.add(savepoint);
    }

    /** Removes the newest savepoint with a name and all later ones, and returns it. */
    Savepoint releaseSavepoint(String name) {
        int index = Lists.transform(savepoints, Savepoint::name).lastIndexOf(name);
        if (index < 0) {
            throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "savepoint \"%s\" does not exist", name);
        }
        Savepoint savepoint = savepoints.get(index);
        savepoints.subList(index, savepoints.size()).clear();
        return savepoint;
    }

    void clear() {
        savepoints.clear();
    }
}
