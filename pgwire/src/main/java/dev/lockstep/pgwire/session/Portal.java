package dev.lockstep.pgwire.session;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.pgwire.format.DataRowEncoder;
import dev.lockstep.pgwire.format.FormatCodes;
import dev.lockstep.pgwire.format.RowEncoder;
import dev.lockstep.pgwire.wire.ClientChannel;
import dev.lockstep.pgwire.wire.CommandTag;
import dev.lockstep.query.StatementResult;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One execution of a statement. */
final class Portal implements AutoCloseable {
    private final Supplier<StatementResult> execution;
    private final FormatCodes resultFormats;
    private final boolean sendsDescription;
    private @Nullable Outcome outcome;
    private boolean hasFailed;

    /** What remains to be sent once the statement has started. */
    sealed interface Outcome {}

    /** Only the command tag. */
    record Completed(CommandTag tag) implements Outcome {
        Completed(String text) {
            this(() -> text);
        }
    }

    /** Rows of a cursor: all of the portal's own, or at most {@code maxRowCount} of a named one. */
    record PendingRows(String command, ResultCursor cursor, long maxRowCount) implements Outcome {
        boolean isFetch() {
            return command.equals("FETCH");
        }
    }

    /** {@code sendsDescription} is for the simple protocol, in which a RowDescription precedes the rows. */
    Portal(Supplier<StatementResult> execution, FormatCodes resultFormats, boolean sendsDescription) {
        this.execution = execution;
        this.resultFormats = resultFormats;
        this.sendsDescription = sendsDescription;
    }

    boolean isStarted() {
        return outcome != null;
    }

    boolean hasFailed() {
        return hasFailed;
    }

    /** Sends up to {@code maxRowCount} rows. Returns the command tag, or nothing if the portal is suspended. */
    Optional<CommandTag> execute(long maxRowCount, StatementRunner runner, ClientChannel client) {
        hasFailed = true;
        Optional<CommandTag> tag = sendOutcome(maxRowCount, runner, client);
        hasFailed = false;
        return tag;
    }

    private Optional<CommandTag> sendOutcome(long maxRowCount, StatementRunner runner, ClientChannel client) {
        if (outcome instanceof Completed) {
            throw new LockstepException(ErrorCode.PORTAL_COMPLETED, "the portal's statement has already run");
        }
        if (outcome == null) {
            outcome = runner.startStatement(
                    execution.get(),
                    maxRowCount == Long.MAX_VALUE,
                    columns -> createEncoder(columns, runner.getTimeZone(), client));
        }
        return switch (outcome) {
            case Completed completed -> Optional.of(completed.tag());
            case PendingRows rows ->
                sendRows(rows, maxRowCount, runner.getTimeZone(), client).map(text -> () -> text);
        };
    }

    @Override
    public void close() {
        if (outcome instanceof PendingRows rows && !rows.isFetch()) {
            rows.cursor().close();
        }
    }

    private Optional<String> sendRows(PendingRows rows, long maxRowCount, SqlTimeZone zone, ClientChannel client) {
        ResultCursor cursor = rows.cursor();
        long rowCount = cursor.sendRows(
                Math.min(maxRowCount, rows.maxRowCount()), createEncoder(cursor.getColumns(), zone, client), client);
        if (rows.isFetch()) {
            long remainingCount = rowCount < maxRowCount ? 0 : rows.maxRowCount() - rowCount;
            outcome = new PendingRows(rows.command(), cursor, remainingCount);
            return remainingCount > 0 ? Optional.empty() : Optional.of("FETCH " + rowCount);
        }
        if (!cursor.isExhausted()) {
            return Optional.empty();
        }
        return Optional.of(rows.command().equals("SELECT") ? "SELECT " + rowCount : rows.command());
    }

    private RowEncoder createEncoder(List<Column> columns, SqlTimeZone zone, ClientChannel client) {
        DataRowEncoder encoder = new DataRowEncoder(columns, resultFormats, zone);
        if (sendsDescription) {
            encoder.writeDescription(client.getOutput());
        }
        return encoder;
    }
}
