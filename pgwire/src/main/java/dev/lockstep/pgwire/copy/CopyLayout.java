package dev.lockstep.pgwire.copy;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The delimiter of a file and the start of its data. They differ from what the COPY options say only where the
 * file cannot mean that: its rows have another delimiter, or the column names follow a title. A line that may be data is never skipped.
 *
 * @param hasSpaceAfterDelimiter whether the header is written like {@code a, b, c}
 * @param skippedRecordCount the records before the first data row
 */
record CopyLayout(char delimiter, boolean hasSpaceAfterDelimiter, int skippedRecordCount) {
    /** The number of leading records that {@link #detectLayout} needs, unless the file is shorter. */
    static final int SAMPLE_RECORD_COUNT = 16;

    private static final String COMMON_DELIMITERS = ",;\t|";

    /** @param isValidRow tests whether the fields of a splitter's record could be loaded */
    static CopyLayout detectLayout(
            List<byte[]> records, List<Column> columns, CopyOptions options, Predicate<FieldSplitter> isValidRow) {
        List<String> names = normalizeNames(columns.stream().map(Column::name).toList());
        char[] delimiters = (options.delimiter() + COMMON_DELIMITERS).toCharArray();
        for (int index = 0; options.header() && index < records.size(); index++) {
            for (char delimiter : delimiters) {
                List<String> rawFields = new FieldSplitter(options, delimiter).splitToStrings(records.get(index));
                List<String> fields = normalizeNames(rawFields);
                if (fields.equals(names)) {
                    checkTitle(
                            records.subList(0, index + 1),
                            columns.size(),
                            new FieldSplitter(options, delimiter),
                            isValidRow);
                    checkTitle(
                            records.subList(0, index + 1),
                            columns.size(),
                            new FieldSplitter(options, options.delimiter()),
                            isValidRow);
                    boolean hasSpace = rawFields.stream().skip(1).allMatch(field -> field.startsWith(" "));
                    return new CopyLayout(delimiter, hasSpace, index + 1);
                }
                checkColumnOrder(fields, names);
            }
        }
        int skippedCount = 0;
        while (options.header()
                && columns.size() > 1
                && skippedCount < records.size()
                && records.get(skippedCount).length == 0) {
            skippedCount++;
        }
        char delimiter = detectDelimiter(records, columns.size(), options);
        if (skippedCount > 0 && skippedCount < records.size()) {
            FieldSplitter splitter = new FieldSplitter(options, delimiter);
            List<String> fields = splitter.splitToStrings(records.get(skippedCount));
            if (isValidRow.test(splitter)) {
                throw LockstepException.format(
                        ErrorCode.BAD_COPY_FORMAT,
                        "the first line is empty, and row %d, %s, may be the header or data; remove the empty lines",
                        skippedCount + 1,
                        fields);
            }
        }
        return new CopyLayout(delimiter, false, options.header() ? skippedCount + 1 : 0);
    }

    /**
     * Throws unless the records before the last, which has the column names, are a title. A title fills at most half of the
     * columns, and only its first line, which HEADER skips in any case, may be valid as a row.
     */
    private static void checkTitle(
            List<byte[]> records, int columnCount, FieldSplitter splitter, Predicate<FieldSplitter> isValidRow) {
        for (int index = 0; index < records.size(); index++) {
            long valueCount = splitter.splitToStrings(records.get(index)).stream()
                    .filter(field -> !field.isBlank())
                    .count();
            boolean isLoadable = index > 0 && valueCount > 0 && isValidRow.test(splitter);
            boolean mayBeData = index == records.size() - 1
                    ? isLoadable && columnCount == 1
                    : isLoadable || valueCount > Math.max(1, columnCount / 2);
            if (mayBeData) {
                throw LockstepException.format(
                        ErrorCode.BAD_COPY_FORMAT,
                        "row %d has the column names, but row %d may be a header or data rather than a title; keep only one header, in the first line",
                        records.size(),
                        Math.min(index + 1, records.size() - 1));
            }
        }
    }

    /** Selects another delimiter only if it alone gives every sampled row the right number of fields. */
    private static char detectDelimiter(List<byte[]> records, int columnCount, CopyOptions options) {
        int[] matching = COMMON_DELIMITERS
                .chars()
                .filter(delimiter -> hasFieldCount(records, columnCount, new FieldSplitter(options, (char) delimiter)))
                .toArray();
        return (matching.length == 1
                                && !hasFieldCount(
                                        records, columnCount, new FieldSplitter(options, options.delimiter())))
                        && columnCount > 1
                ? (char) matching[0]
                : options.delimiter();
    }

    private static boolean hasFieldCount(List<byte[]> records, int fieldCount, FieldSplitter splitter) {
        return records.stream()
                .filter(record -> record.length > 0 && !CopyLoader.isEndMarker(record, 0, record.length))
                .allMatch(record -> splitter.splitToStrings(record).size() == fieldCount);
    }

    /** COPY assigns fields by position, which would silently swap the values of a reordered file. */
    private static void checkColumnOrder(List<String> fields, List<String> names) {
        if (fields.size() == names.size() && Set.copyOf(fields).equals(Set.copyOf(names))) {
            throw LockstepException.format(
                    ErrorCode.BAD_COPY_FORMAT,
                    "the header has the columns %s in the order %s; list them in that order after the table name",
                    names,
                    fields);
        }
    }

    /** Ignores letter case, surrounding space, the spelling of word separators and trailing empty fields. */
    private static List<String> normalizeNames(List<String> names) {
        List<String> normalized = new ArrayList<>();
        names.forEach(
                name -> normalized.add(name.strip().toLowerCase(Locale.ROOT).replaceAll("[ -]", "_")));
        while (!normalized.isEmpty() && normalized.getLast().isEmpty()) {
            normalized.removeLast();
        }
        return normalized;
    }
}
