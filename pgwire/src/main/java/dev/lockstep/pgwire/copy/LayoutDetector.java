package dev.lockstep.pgwire.copy;

import com.google.common.collect.Lists;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link CopyLayout} of a file from its first {@code records}. It is the one that the options declare unless
 * PostgreSQL would refuse those records, or their header shows another delimiter. No other layout skips a line that may be data, or splits what may be one value.
 */
record LayoutDetector(List<byte[]> records, List<Column> columns, CopyOptions options, SqlTimeZone zone) {
    private static final String COMMON_DELIMITERS = ",;\t|";

    CopyLayout detectLayout() {
        CopyLayout layout = chooseLayout();
        checkHeaderWidth(layout);
        return new CopyLayout(
                layout.delimiter(),
                layout.hasSpaceAfterDelimiter(),
                layout.skippedRecordCount(),
                layout.paddedFieldCount(),
                findOtherDelimiter(layout));
    }

    /** Returns a delimiter that also gives the header, or without one each row, enough fields. It is never the comma, which is common within values. */
    private @Nullable Character findOtherDelimiter(CopyLayout layout) {
        int headerIndex = layout.skippedRecordCount() - 1;
        int[] indexes = listRowIndexes(Math.max(0, headerIndex))
                .limit(headerIndex < 0 ? Long.MAX_VALUE : 1)
                .toArray();
        Predicate<Character> fitsRecords = delimiter -> Arrays.stream(indexes)
                .allMatch(index -> splitRecord(index, delimiter).size() >= columns.size());
        if (columns.size() == 1 || indexes.length == 0 || (headerIndex >= 0 && fitsRecords.test(layout.delimiter()))) {
            return null;
        }
        return Lists.charactersOf(COMMON_DELIMITERS).stream()
                .filter(delimiter -> delimiter != ',' && delimiter != layout.delimiter())
                .filter(fitsRecords)
                .findFirst()
                .orElse(null);
    }

    /** Empty fields at the end of the rows are no padding if the header names them, since the extra column may be any other. */
    private void checkHeaderWidth(CopyLayout layout) {
        int headerIndex = layout.skippedRecordCount() - 1;
        if (headerIndex < 0 || headerIndex >= records.size()) {
            return;
        }
        List<String> header = normalizeNames(splitRecord(headerIndex, layout.delimiter()));
        if (header.size() > columns.size()
                && !header.subList(0, columns.size()).equals(listColumnNames())
                && listRowIndexes(headerIndex + 1)
                        .anyMatch(
                                index -> splitRecord(index, layout.delimiter()).size() > columns.size())) {
            throw LockstepException.format(
                    ErrorCode.BAD_COPY_FORMAT,
                    "the header has the %d fields %s, but the columns are %s; remove the others from the file",
                    header.size(),
                    header,
                    listColumnNames());
        }
    }

    private List<String> listColumnNames() {
        return normalizeNames(columns.stream().map(Column::name).toList());
    }

    private CopyLayout chooseLayout() {
        CopyLayout declared = new CopyLayout(options.delimiter(), options.header() ? 1 : 0);
        if (!options.header()) {
            return fitsRows(declared) ? declared : createLayout(detectDelimiter(0), false, 0);
        }
        List<String> names = listColumnNames();
        RowParser declaredParser = createParser(declared);
        boolean isValidAsDeclared = true;
        for (int index = 0; index < records.size(); index++) {
            isValidAsDeclared &= index == 0 || declaredParser.isValidRow(records.get(index));
            if (index > 0 && isValidAsDeclared) {
                continue;
            }
            for (char delimiter : (options.delimiter() + COMMON_DELIMITERS).toCharArray()) {
                List<String> fields = normalizeNames(splitRecord(index, delimiter));
                if (fields.equals(names)) {
                    // A header with semicolons shows that the commas of the rows are decimal ones.
                    boolean allowsDeclared = index == 0 && (delimiter == options.delimiter() || delimiter == ',');
                    return allowsDeclared && fitsRows(declared) ? declared : followHeader(index, delimiter);
                }
                checkColumnOrder(fields, names);
            }
        }
        return isValidAsDeclared ? declared : followUnknownHeader();
    }

    /** Returns the layout of a file that has the column names at {@code headerIndex}, divided by {@code delimiter}. */
    private CopyLayout followHeader(int headerIndex, char delimiter) {
        checkTitle(headerIndex, delimiter);
        checkTitle(headerIndex, options.delimiter());
        boolean fitsDeclaredDelimiter = columns.size() > 1
                && listRowIndexes(headerIndex + 1)
                        .anyMatch(
                                index -> splitRecord(index, options.delimiter()).size() == columns.size());
        if (fitsDeclaredDelimiter && delimiter != options.delimiter()) {
            throw CopyLayout.createAmbiguityError(options.delimiter(), delimiter);
        }
        CopyLayout plain = createLayout(delimiter, false, headerIndex + 1);
        List<String> header = splitRecord(headerIndex, delimiter);
        boolean hasSpaces = header.size() > 1 && header.stream().skip(1).allMatch(field -> field.startsWith(" "));
        CopyLayout spaced = createLayout(delimiter, true, headerIndex + 1);
        return hasSpaces && fitsRows(spaced) ? spaced : plain;
    }

    /** Returns the layout of a file whose header has other names than the columns. After empty lines it may be a malformed row. */
    private CopyLayout followUnknownHeader() {
        int headerIndex = 0;
        while (columns.size() > 1 && headerIndex < records.size() && records.get(headerIndex).length == 0) {
            headerIndex++;
        }
        CopyLayout layout = createLayout(detectDelimiter(headerIndex), false, headerIndex + 1);
        if (headerIndex > 0 && headerIndex < records.size()) {
            throw LockstepException.format(
                    ErrorCode.BAD_COPY_FORMAT,
                    "the first line is empty, and row %d, %s, may be the header or data; remove the empty lines",
                    headerIndex + 1,
                    splitRecord(headerIndex, layout.delimiter()));
        }
        return layout;
    }

    /**
     * Throws unless the records before the column names are a title. Its first line, which HEADER skips in any case, may have
     * texts in half of the columns, and each other line has one field that is no value of its column.
     */
    private void checkTitle(int headerIndex, char delimiter) {
        RowParser parser = createParser(new CopyLayout(delimiter, 0));
        for (int index = 0; index < headerIndex; index++) {
            long valueCount = splitRecord(index, delimiter).stream()
                    .filter(field -> !field.isBlank())
                    .count();
            byte[] record = records.get(index);
            if (valueCount > (index == 0 ? Math.max(1, columns.size() / 2) : 1)
                    || parser.hasValue(record, index > 0)
                    || (valueCount > 1 && parser.isValidRow(record))) {
                throw LockstepException.format(
                        ErrorCode.BAD_COPY_FORMAT,
                        "row %d has the column names, but row %d may be a header or data rather than a title; keep only one header, in the first line",
                        headerIndex + 1,
                        index + 1);
            }
        }
    }

    /**
     * Selects another delimiter only if it alone gives every record the right number of fields. It is never the comma, which
     * is common within numbers and names. Throws if another divides all rows, or the header, which may be a title; without a header, also if the declared one divides any row.
     */
    private char detectDelimiter(int fromIndex) {
        int[] matching = (options.delimiter() + COMMON_DELIMITERS)
                .chars()
                .distinct()
                .filter(delimiter -> listRowIndexes(fromIndex)
                        .allMatch(index -> splitRecord(index, (char) delimiter).size() == columns.size()))
                .toArray();
        if (columns.size() == 1 || matching.length != 1 || matching[0] == ',' || matching[0] == options.delimiter()) {
            return options.delimiter();
        }
        int[] indexes = listRowIndexes(fromIndex).toArray();
        int firstRow = options.header() ? 1 : 0;
        for (char other : (options.delimiter() + COMMON_DELIMITERS).toCharArray()) {
            IntPredicate isDivided = index -> splitRecord(index, other).size() > 1;
            boolean dividesAllRows = indexes.length > firstRow
                    && Arrays.stream(indexes).skip(firstRow).allMatch(isDivided);
            boolean dividesOther = options.header()
                    ? isDivided.test(indexes[0])
                    : other == options.delimiter() && Arrays.stream(indexes).anyMatch(isDivided);
            if (other != matching[0] && (dividesAllRows || dividesOther)) {
                throw CopyLayout.createAmbiguityError(other, (char) matching[0]);
            }
        }
        return (char) matching[0];
    }

    /** A file has extra columns if all its lines have them. With commas, which may be within values, that must include a header. */
    private CopyLayout createLayout(char delimiter, boolean hasSpaceAfterDelimiter, int skippedRecordCount) {
        int[] fieldCounts = listRowIndexes(Math.max(0, skippedRecordCount - 1))
                .map(index -> splitRecord(index, delimiter).size())
                .distinct()
                .toArray();
        boolean isPadded =
                fieldCounts.length == 1 && fieldCounts[0] > columns.size() && (options.header() || delimiter != ',');
        return new CopyLayout(
                delimiter, hasSpaceAfterDelimiter, skippedRecordCount, isPadded ? fieldCounts[0] : 0, null);
    }

    /** Returns whether each record after the skipped ones is a valid row or is empty. */
    private boolean fitsRows(CopyLayout layout) {
        RowParser parser = createParser(layout);
        return records.stream()
                .skip(layout.skippedRecordCount())
                .allMatch(record -> parser.isValidRow(record) || parser.isEmptyRecord(record));
    }

    /** Returns the indexes of the records from {@code fromIndex} on that are not blank. */
    private IntStream listRowIndexes(int fromIndex) {
        return IntStream.range(fromIndex, records.size()).filter(index -> {
            byte[] record = records.get(index);
            return IntStream.range(0, record.length).anyMatch(at -> record[at] != ' ');
        });
    }

    private List<String> splitRecord(int index, char delimiter) {
        return new FieldSplitter(options, delimiter).splitToStrings(records.get(index));
    }

    private RowParser createParser(CopyLayout layout) {
        return new RowParser(columns, options, zone, layout);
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
