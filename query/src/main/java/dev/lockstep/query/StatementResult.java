package dev.lockstep.query;

import dev.lockstep.core.Column;
import dev.lockstep.query.write.CopyWriter;
import dev.lockstep.query.write.PendingStatement;
import dev.lockstep.sql.statement.Statement;
import java.util.List;

/** The outcome of one statement. */
public sealed interface StatementResult {
    /** A statement without rows; {@code tag} is PostgreSQL's command tag. */
    record Command(String tag, List<String> notices) implements StatementResult {
        public Command(String tag) {
            this(tag, List.of());
        }
    }

    /** An INSERT, UPDATE or DELETE, whose outcome follows from {@link SqlSession#resolveWrites} or from the commit. */
    record Write(PendingStatement statement) implements StatementResult {}

    /** Rows, which the caller reads and then closes. {@code tag} is SELECT, SHOW or EXPLAIN. */
    record Rows(String tag, List<Column> columns, RowCursor cursor) implements StatementResult {}

    /** COPY FROM STDIN, which awaits its rows. */
    record CopyIn(Statement.CopyFrom statement, CopyWriter writer) implements StatementResult {}

    /**
     * A bound and authorized statement that concerns the connection: SUBSCRIBE, COPY TO, cursors, DEALLOCATE and
     * DISCARD. The caller runs it, passing any query inside it to {@link SqlSession#executeSelect}.
     */
    record Protocol(Statement statement) implements StatementResult {}
}
