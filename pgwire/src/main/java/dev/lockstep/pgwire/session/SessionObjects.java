package dev.lockstep.pgwire.session;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.pgwire.format.FormatCodes;
import dev.lockstep.query.PreparedStatement;
import dev.lockstep.query.Waiter;
import dev.lockstep.sql.system.PostgresType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements, portals and cursors. */
record SessionObjects(Registry<Prepared> statements, Registry<BoundPortal> portals, Registry<NamedCursor> cursors) {
    private static final int MAX_STATEMENT_COUNT = 10_000;
    private static final int MAX_CURSOR_COUNT = 256;

    /** {@code statement} is null for an empty query. */
    record Prepared(@Nullable PreparedStatement statement, List<PostgresType> parameterTypes, long sizeBytes)
            implements Registry.Entry {}

    record BoundPortal(Prepared source, FormatCodes resultFormats, Portal portal, long sizeBytes, long savepointCount)
            implements Registry.Entry {
        @Override
        public void close() {
            portal.close();
        }
    }

    static final class NamedCursor implements Registry.Entry {
        private final ResultCursor cursor;
        private final boolean isHeld;
        private final long savepointCount;
        private boolean isCommitted;

        NamedCursor(ResultCursor cursor, boolean isHeld, long savepointCount) {
            this.savepointCount = savepointCount;
            this.cursor = cursor;
            this.isHeld = isHeld;
        }

        ResultCursor cursor() {
            return cursor;
        }

        /** The cursor reserves its own memory. */
        @Override
        public long sizeBytes() {
            return 0;
        }

        @Override
        public void close() {
            cursor.close();
        }
    }

    SessionObjects(Waiter waiter) {
        this(
                new Registry<>(
                        "prepared statement",
                        MAX_STATEMENT_COUNT,
                        ErrorCode.UNDEFINED_PREPARED_STATEMENT,
                        ErrorCode.DUPLICATE_PREPARED_STATEMENT,
                        waiter),
                new Registry<>(
                        "portal", MAX_CURSOR_COUNT, ErrorCode.INVALID_CURSOR, ErrorCode.DUPLICATE_CURSOR, waiter),
                new Registry<>(
                        "cursor", MAX_CURSOR_COUNT, ErrorCode.INVALID_CURSOR, ErrorCode.DUPLICATE_CURSOR, waiter));
    }

    /** Closes the cursors of a transaction that has ended, except the held ones of one that has committed. */
    void closeCursors(boolean isCommitted) {
        cursors.removeMatching(cursor -> {
            cursor.isCommitted |= isCommitted && cursor.isHeld;
            return !cursor.isCommitted;
        });
    }

    /** Closes the cursors and portals that were opened after the savepoint with {@code sequence}. */
    void closeAfterSavepoint(long sequence) {
        portals.removeMatching(portal -> portal.savepointCount > sequence);
        cursors.removeMatching(cursor -> cursor.savepointCount > sequence);
    }

    /** Keeps the portals to which a ROLLBACK TO may return, except one that has failed. */
    void closePortalsAfterFailure(long savepointCount) {
        portals.removeMatching(portal -> portal.savepointCount == savepointCount || portal.portal.hasFailed());
    }

    void closePortals() {
        portals.dropObjects(null);
    }

    void clear() {
        statements.dropObjects(null);
        portals.dropObjects(null);
        cursors.dropObjects(null);
    }
}
