package dev.lockstep.pgwire.copy;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a byte stream into records at line ends that are neither quoted nor escaped. The first one (LF, CRLF or CR) fixes their
 * style, because another among the rows may be part of a value.
 */
final class RecordSplitter {
    private static final int MAX_RECORD_BYTES = 16 << 20;

    /** Receives each record without its line end. It may modify the range, which is valid only during the call. */
    @FunctionalInterface
    interface RecordHandler {
        void handleRecord(byte[] bytes, int start, int end, long lineNumber);
    }

    private final boolean isCsv;
    private final char quote;
    private final char escape;
    private final RecordHandler handler;

    /** Whether the end marker without a line end is a valid row, which PostgreSQL loads. */
    private final boolean requiresLineEndAfterMarker;

    /** The part of the current record that came with earlier chunks. */
    private final ByteWriter pending = new ByteWriter();

    private long lineNumber = 1;
    private long recordLineNumber = 1;
    private boolean isQuoted;
    private boolean isEscaped;
    private boolean followsCarriageReturn;

    /** Whether the last byte was a CR that ends the current record, alone or with an LF. */
    private boolean isAtLineEnd;

    private @Nullable LineEnd lineEnd;

    /** The number of a last line that has no line end, or 0. */
    private long unterminatedLineNumber;

    /** The error for an empty line with another line end, which is harmless unless a row follows. */
    private @Nullable LockstepException deferredError;

    private enum LineEnd {
        LF,
        CRLF,
        CR
    }

    RecordSplitter(CopyOptions options, List<Column> columns, RecordHandler handler) {
        isCsv = options.format() == CopyOptions.Format.CSV;
        quote = isCsv ? options.quote() : '\\';
        escape = isCsv ? options.escape() : '\\';
        requiresLineEndAfterMarker =
                isCsv && columns.size() == 1 && columns.getFirst().type().isText();
        this.handler = handler;
    }

    /** Returns whether the record that starts in line {@code startLineNumber} is the end marker. */
    boolean isEndMarker(byte[] bytes, int start, int end, long startLineNumber) {
        return end - start == 2
                && bytes[start] == '\\'
                && bytes[start + 1] == '.'
                && !(requiresLineEndAfterMarker && startLineNumber == unterminatedLineNumber);
    }

    /** Returns the size of the buffer for a record that spans chunks. */
    long getSizeBytes() {
        return pending.getArray().length;
    }

    void appendChunk(byte[] chunk) {
        int start = 0;
        for (int index = 0; index < chunk.length; index++) {
            byte character = chunk[index];
            boolean completesLineEnd = followsCarriageReturn && character == '\n';
            followsCarriageReturn = character == '\r';
            if (isAtLineEnd) {
                isAtLineEnd = false;
                endLine(chunk, start, Math.max(start, index - 1), completesLineEnd ? LineEnd.CRLF : LineEnd.CR);
                start = completesLineEnd ? index + 1 : index;
                if (completesLineEnd) {
                    continue;
                }
            }
            if (character != '\n' && character != '\r') {
                trackQuoting(character);
                continue;
            }
            lineNumber += completesLineEnd ? 0 : 1;
            if (!isQuoted && !isEscaped && character == '\n') {
                endLine(chunk, start, index, LineEnd.LF);
                start = index + 1;
            }
            isAtLineEnd = !isQuoted && !isEscaped && character == '\r';
            isEscaped = false;
        }
        if (pending.writeRaw(chunk, start, chunk.length - start - (isAtLineEnd && chunk.length > 0 ? 1 : 0))
                        .getSize()
                > MAX_RECORD_BYTES) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "line %d: the row exceeds %d bytes, or a quote is not closed",
                    recordLineNumber,
                    MAX_RECORD_BYTES);
        }
    }

    /** Emits a last record that has no line end. */
    void finish() {
        if (isQuoted) {
            throw LockstepException.format(
                    ErrorCode.BAD_COPY_FORMAT, "line %d: unterminated CSV quoted field", recordLineNumber);
        }
        if (isAtLineEnd) {
            endLine(new byte[0], 0, 0, LineEnd.CR);
        } else if (pending.getSize() > 0) {
            unterminatedLineNumber = recordLineNumber;
            endLine(new byte[0], 0, 0, null);
        }
    }

    private void trackQuoting(byte character) {
        if (isEscaped) {
            isEscaped = false;
        } else if (character == quote && isCsv) {
            isQuoted = !isQuoted;
        } else if (character == escape) {
            isEscaped = isQuoted || !isCsv;
        }
    }

    /** {@code actualEnd} is null at the end of the input. */
    private void endLine(byte[] chunk, int start, int end, @Nullable LineEnd actualEnd) {
        if (pending.getSize() == 0) {
            emitRecord(chunk, start, end, actualEnd);
        } else {
            pending.writeRaw(chunk, start, end - start);
            emitRecord(pending.getArray(), 0, pending.getSize(), actualEnd);
            pending.clear();
        }
        recordLineNumber = lineNumber;
    }

    private void emitRecord(byte[] bytes, int start, int end, @Nullable LineEnd actualEnd) {
        if (lineEnd == null) {
            lineEnd = actualEnd;
        }
        if (actualEnd != null && actualEnd != lineEnd && deferredError == null) {
            deferredError = LockstepException.format(
                    ErrorCode.BAD_COPY_FORMAT,
                    "line %d ends with %s, but the first line with %s; use one line end, and %s a CR or LF in a value",
                    recordLineNumber,
                    actualEnd,
                    lineEnd,
                    isCsv ? "quote" : "escape");
        }
        if (deferredError == null) {
            handler.handleRecord(bytes, start, end, recordLineNumber);
        } else if (end > start && !isEndMarker(bytes, start, end, recordLineNumber)) {
            throw deferredError;
        }
    }
}
