package dev.lockstep.query.write;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeDraft.Role;
import dev.lockstep.change.ChangeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.sql.statement.Statement.CopyFrom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Adds the rows of a COPY FROM STDIN to the session's transaction. */
public final class CopyWriter {
    private final PendingWrites writes;
    private final ChangeDraft draft;
    private final int[] inputColumns;
    private final int[] omittedColumns;
    private final ValuePool defaultsPool = new ValuePool();
    private final long[] defaultWords;

    /** {@code nowTimestamp} gives the value of {@code now()} in column defaults. */
    public CopyWriter(CopyFrom statement, PendingWrites writes, LongSupplier nowTimestamp) {
        this.writes = writes;
        writes.beginStatement(statement.table().definition(), "COPY");
        draft = writes.openDraft();
        inputColumns =
                statement.columnIndexes().stream().mapToInt(Integer::intValue).toArray();
        omittedColumns = IntStream.range(0, statement.table().columns().size())
                .filter(column -> !statement.columnIndexes().contains(column))
                .toArray();
        defaultWords = IntStream.of(omittedColumns)
                .mapToLong(column ->
                        WriteTranslator.evaluate(statement.table().defaults().get(column), nowTimestamp, defaultsPool))
                .toArray();
    }

    /** Returns the pool for the words of the next row. Each {@link #appendRow} invalidates its handles. */
    public ValuePool getPool() {
        return writes.getPool();
    }

    /** Checks and adds one row, with a word for each of the statement's columns. It blocks under backpressure. */
    public void appendRow(long[] words) {
        for (int index = 0; index < inputColumns.length; index++) {
            draft.putWord(Role.VALUE, inputColumns[index], words[index]);
        }
        for (int index = 0; index < omittedColumns.length; index++) {
            draft.putWord(Role.VALUE, omittedColumns[index], getPool().importWord(defaultWords[index], defaultsPool));
        }
        draft.appendInsert();
        writes.finishChange(ChangeKind.INSERT);
    }

    /** Ends the statement after its last row. */
    public PendingStatement finishStatement() {
        return writes.endStatement();
    }
}
