package dev.lockstep.pgwire.copy;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.statement.CopyOptions;

/** Cuts a byte stream into records at line ends (LF, CRLF or CR) that are neither quoted nor escaped. */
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

    /** The part of the current record that came with earlier chunks. */
    private final ByteWriter pending = new ByteWriter();

    private long lineNumber = 1;
    private long recordLineNumber = 1;
    private boolean isQuoted;
    private boolean isEscaped;
    private boolean followsCarriageReturn;

    RecordSplitter(CopyOptions options, RecordHandler handler) {
        isCsv = options.format() == CopyOptions.Format.CSV;
        quote = isCsv ? options.quote() : '\\';
        escape = isCsv ? options.escape() : '\\';
        this.handler = handler;
    }

    void appendChunk(byte[] chunk) {
        int start = 0;
        for (int index = 0; index < chunk.length; index++) {
            byte character = chunk[index];
            boolean completesLineEnd = followsCarriageReturn && character == '\n';
            followsCarriageReturn = character == '\r';
            if (character != '\n' && character != '\r') {
                trackQuoting(character);
                continue;
            }
            lineNumber += completesLineEnd ? 0 : 1;
            if (!isQuoted && !isEscaped) {
                if (!completesLineEnd || start < index || pending.getSize() > 0) {
                    emitRecord(chunk, start, index);
                }
                start = index + 1;
            }
            isEscaped = false;
        }
        if (pending.writeRaw(chunk, start, chunk.length - start).getSize() > MAX_RECORD_BYTES) {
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
        if (pending.getSize() > 0) {
            emitRecord(new byte[0], 0, 0);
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

    private void emitRecord(byte[] chunk, int start, int end) {
        if (pending.getSize() == 0) {
            handler.handleRecord(chunk, start, end, recordLineNumber);
        } else {
            pending.writeRaw(chunk, start, end - start);
            handler.handleRecord(pending.getArray(), 0, pending.getSize(), recordLineNumber);
            pending.clear();
        }
        recordLineNumber = lineNumber;
    }
}
