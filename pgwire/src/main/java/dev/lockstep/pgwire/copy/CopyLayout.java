package dev.lockstep.pgwire.copy;

/**
 * How the records of a file are read.
 *
 * @param hasSpaceAfterDelimiter whether every line is written like {@code a, b, c}
 * @param skippedRecordCount the records before the first data row
 * @param paddedFieldCount the number of fields of every line if the file has empty extra columns, and otherwise 0
 */
record CopyLayout(char delimiter, boolean hasSpaceAfterDelimiter, int skippedRecordCount, int paddedFieldCount) {}
