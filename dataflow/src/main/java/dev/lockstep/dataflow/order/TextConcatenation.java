package dev.lockstep.dataflow.order;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;

/** Builds the result of STRING_AGG. */
final class TextConcatenation {
    private static final int MAX_BYTES = 64 << 20;

    private final ValuePool pool;
    private final ByteWriter bytes = new ByteWriter();
    private boolean hasText;
    private long error;

    TextConcatenation(ValuePool pool) {
        this.pool = pool;
    }

    /** Appends {@code text} unless it is NULL, after {@code delimiter} unless it is the first. */
    void append(long text, long delimiter) {
        WorkBudget.chargeCurrent(WorkBudget.UNITS_PER_ROW);
        if (error != 0 || text == Words.NULL) {
            return;
        }
        if (Words.isError(text) || Words.isError(delimiter)) {
            error = Words.isError(text) ? text : delimiter;
            return;
        }
        if (hasText && delimiter != Words.NULL) {
            TextWords.writeUtf8(delimiter, pool, bytes);
        }
        TextWords.writeUtf8(text, pool, bytes);
        hasText = true;
        if (bytes.getSize() > MAX_BYTES) {
            error = Words.fromError(ErrorCode.STRING_TOO_LONG);
        }
    }

    long toWord() {
        if (error != 0) {
            return error;
        }
        return hasText ? TextWords.fromUtf8(bytes.getArray(), 0, bytes.getSize(), pool) : Words.NULL;
    }
}
