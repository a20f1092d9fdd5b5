package dev.lockstep.pgwire.copy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import org.jspecify.annotations.Nullable;

/**
 * How the records of a file are read.
 *
 * @param hasSpaceAfterDelimiter whether every line is written like {@code a, b, c}
 * @param skippedRecordCount the records before the first data row
 * @param paddedFieldCount the number of fields of every line if the file has empty extra columns, and otherwise 0
 * @param otherDelimiter one that fits the file too, or null. The file must then be valid as it is, so no empty line is skipped.
 */
record CopyLayout(
        char delimiter,
        boolean hasSpaceAfterDelimiter,
        int skippedRecordCount,
        int paddedFieldCount,
        @Nullable Character otherDelimiter) {
    CopyLayout(char delimiter, int skippedRecordCount) {
        this(delimiter, false, skippedRecordCount, 0, null);
    }

    static LockstepException createAmbiguityError(char delimiter, char otherDelimiter) {
        return LockstepException.format(
                ErrorCode.BAD_COPY_FORMAT,
                "the fields may be divided by '%s' or by '%s'; name the delimiter with the DELIMITER option, and remove titles, empty lines and extra columns",
                formatDelimiter(delimiter),
                formatDelimiter(otherDelimiter));
    }

    private static String formatDelimiter(char delimiter) {
        return delimiter == '\t' ? "\\t" : String.valueOf(delimiter);
    }
}
