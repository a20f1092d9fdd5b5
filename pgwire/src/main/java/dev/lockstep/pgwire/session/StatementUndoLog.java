package dev.lockstep.pgwire.session;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.LockstepException;
import dev.lockstep.pgwire.wire.CommandTag;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.budget.QueryMemory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of prepared statements that followed a write whose outcome was still open. If that write fails, the client takes their
 * messages for skipped, so they are undone.
 */
final class StatementUndoLog {
    private static final long MAX_RETAINED_BYTES = 16 << 20;

    /** {@code previous} is null if the name was unused. */
    private record Entry(CommandTag precedingWrite, String name, SessionObjects.@Nullable Prepared previous) {}

    private final SqlSession session;
    private final MessageBuffer output;
    private final Registry<SessionObjects.Prepared> statements;
    private final QueryMemory.Reservation reservation;
    private final List<Entry> entries = new ArrayList<>();
    private long retainedBytes;

    StatementUndoLog(SqlSession session, MessageBuffer output, Registry<SessionObjects.Prepared> statements) {
        this.session = session;
        this.output = output;
        this.statements = statements;
        this.reservation = session.getWaiter().openHeapReservation();
    }

    /** Must precede a message that creates, replaces or removes the statement {@code name}. May throw the error of an earlier write. */
    void recordChange(String name) {
        CommandTag precedingWrite = output.findLastDeferredTag();
        if (precedingWrite == null || precedingWrite.findText() != null) {
            return;
        }
        SessionObjects.Prepared previous = statements.findObject(name).orElse(null);
        if (tryReserve(2L * name.length() + (previous == null ? 0 : previous.sizeBytes()))) {
            entries.add(new Entry(precedingWrite, name, previous));
        } else {
            session.resolveWrites();
            clear();
        }
    }

    /** Undoes the changes that followed a failed write, the latest first. */
    void undoSkippedChanges() {
        List<Entry> skipped = entries.reversed().stream()
                .filter(entry -> entry.precedingWrite().findText() == null)
                .toList();
        clear();
        skipped.forEach(this::restoreStatement);
    }

    /** Must follow whenever the outcomes of all writes have been determined. */
    void clear() {
        entries.clear();
        retainedBytes = 0;
        reservation.resize(0);
    }

    private void restoreStatement(Entry entry) {
        statements.removeObject(entry.name());
        SessionObjects.Prepared previous = entry.previous();
        if (previous != null) {
            try {
                statements.addObject(entry.name(), () -> previous);
            } catch (LockstepException _) {
                // Another session has taken the memory. The write's error is the one to report.
            }
        }
    }

    private boolean tryReserve(long addedBytes) {
        if (retainedBytes + addedBytes > MAX_RETAINED_BYTES) {
            return false;
        }
        try {
            reservation.addBytes(addedBytes);
        } catch (AbortedException _) {
            return false;
        }
        retainedBytes += addedBytes;
        return true;
    }
}
