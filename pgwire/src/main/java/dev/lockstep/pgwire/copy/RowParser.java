package dev.lockstep.pgwire.copy;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the records of one {@link CopyLayout} as rows of the target columns. */
final class RowParser {
    private final List<Column> columns;
    private final CopyLayout layout;
    private final SqlTimeZone zone;
    private final FieldSplitter fields;

    /** Whether the file is in the text format by its options, but may be CSV by its delimiter. */
    private final boolean hasUncertainFormat;

    RowParser(List<Column> columns, CopyOptions options, SqlTimeZone zone, CopyLayout layout) {
        this.columns = columns;
        this.layout = layout;
        this.zone = zone;
        fields = new FieldSplitter(options, layout.delimiter(), layout.hasSpaceAfterDelimiter());
        hasUncertainFormat = options.format() != CopyOptions.Format.CSV && layout.delimiter() != options.delimiter();
    }

    /**
     * Splits a record in place, and throws unless it has a field for each column. Returns false for one that has no value and
     * is not a valid row.
     */
    boolean splitRow(byte[] bytes, int start, int end) {
        if (columns.size() > 1 && isBlank(bytes, start, end)) {
            return skipRecord();
        }
        if (hasUncertainFormat && IntStream.range(start, end).anyMatch(at -> bytes[at] == '"' || bytes[at] == '\\')) {
            throw createFormatError("the row has a quote or a backslash, and another delimiter than the declared one");
        }
        fields.splitRecord(bytes, start, end);
        int fieldCount = fields.getFieldCount();
        if (fields.areEmptyFrom(0) && !(hasExpectedFields() && hasValidValues())) {
            return skipRecord();
        }
        if (!hasExpectedFields()) {
            int expectedCount = fields.areEmptyFrom(columns.size())
                    ? Math.max(columns.size(), layout.paddedFieldCount())
                    : columns.size();
            throw createFormatError("expected %d fields but found %d".formatted(expectedCount, fieldCount));
        }
        if (fields.lacksSpace()) {
            throw createFormatError("expected a space after each delimiter, as in the header");
        }
        if (fields.hasEndMarker()) {
            throw createFormatError("the end marker \\. must be alone on its line");
        }
        return true;
    }

    private boolean skipRecord() {
        if (layout.otherDelimiter() != null) {
            throw CopyLayout.createAmbiguityError(layout.delimiter(), layout.otherDelimiter());
        }
        return false;
    }

    /** Returns a value of the row that {@link #splitRow} has accepted. */
    long parseField(int columnIndex, ValuePool pool) {
        return fields.parseField(columnIndex, columns.get(columnIndex).type(), zone, pool);
    }

    /** Returns whether a record, which is not modified, could be loaded. */
    boolean isValidRow(byte[] record) {
        try {
            return splitRow(record.clone(), 0, record.length) && hasValidValues();
        } catch (LockstepException _) {
            return false;
        }
    }

    /** Returns whether a record, which is not modified, would be skipped. */
    boolean isEmptyRecord(byte[] record) {
        try {
            return !splitRow(record.clone(), 0, record.length);
        } catch (LockstepException _) {
            return false;
        }
    }

    /** Returns whether one of the record's fields is a value of its column, other than a blank or, unless {@code countsText}, a text. */
    boolean hasValue(byte[] record, boolean countsText) {
        List<String> texts = fields.splitToStrings(record);
        return IntStream.range(0, Math.min(texts.size(), columns.size()))
                .anyMatch(index -> !texts.get(index).isBlank()
                        && (countsText || !columns.get(index).type().isText())
                        && isValidField(index, new ValuePool()));
    }

    /**
     * An extra field may result from an unquoted delimiter in a value, which shifts the later values. So it must be empty, and
     * either all lines have it, or the row shows that its writer quotes delimiters.
     */
    private boolean hasExpectedFields() {
        int fieldCount = fields.getFieldCount();
        return fieldCount >= columns.size()
                && fields.areEmptyFrom(columns.size())
                && (fieldCount == Math.max(columns.size(), layout.paddedFieldCount()) || fields.hasQuotedDelimiter());
    }

    private boolean hasValidValues() {
        ValuePool pool = new ValuePool();
        return IntStream.range(0, columns.size()).allMatch(index -> isValidField(index, pool));
    }

    private boolean isValidField(int columnIndex, ValuePool pool) {
        try {
            return parseField(columnIndex, pool) != Words.NULL
                    || columns.get(columnIndex).nullable();
        } catch (LockstepException _) {
            return false;
        }
    }

    private boolean isBlank(byte[] bytes, int start, int end) {
        int index = start;
        while (index < end && bytes[index] == ' ' && layout.delimiter() != ' ') {
            index++;
        }
        return index == end;
    }

    private static LockstepException createFormatError(String cause) {
        return new LockstepException(
                ErrorCode.BAD_COPY_FORMAT, cause + "; check the FORMAT, DELIMITER and HEADER options");
    }
}
