package dev.lockstep.pgwire.copy;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the stream of a COPY FROM in text or CSV format, in constant memory, and passes on each row as words. A
 * failure names the line, and the column and value where there is one.
 */
public final class CopyLoader {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private final List<Column> columns;
    private final CopyOptions options;
    private final SqlTimeZone zone;
    private final Supplier<ValuePool> poolSupplier;
    private final Consumer<long[]> rowConsumer;
    private final RecordSplitter recordSplitter;
    private final long[] words;
    private final boolean allowsEmptyRow;

    /** The first records, held until the layout is known. */
    private final List<byte[]> sampleRecords = new ArrayList<>();

    private final List<Long> sampleLineNumbers = new ArrayList<>();
    private @Nullable FieldSplitter fields;
    private boolean hasSeenEndMarker;
    private long rowCount;

    /** {@code poolSupplier} gives the pool for the next row, and {@code rowConsumer} must not keep the array. */
    public CopyLoader(
            List<Column> columns,
            CopyOptions options,
            SqlTimeZone zone,
            Supplier<ValuePool> poolSupplier,
            Consumer<long[]> rowConsumer) {
        this.columns = columns;
        this.options = options;
        this.zone = zone;
        this.poolSupplier = poolSupplier;
        this.rowConsumer = rowConsumer;
        recordSplitter = new RecordSplitter(options, this::handleRecord);
        words = new long[columns.size()];
        allowsEmptyRow = columns.stream()
                .allMatch(column -> column.nullable() || column.type().isText());
    }

    /** Parses the next bytes, and may modify them. */
    public void appendChunk(byte[] chunk) {
        recordSplitter.appendChunk(chunk);
    }

    /** Ends the input and returns the number of rows. */
    public long finish() {
        recordSplitter.finish();
        if (fields == null) {
            loadSample();
        }
        return rowCount;
    }

    static boolean isEndMarker(byte[] bytes, int start, int end) {
        return end - start == 2 && bytes[start] == '\\' && bytes[start + 1] == '.';
    }

    private void handleRecord(byte[] bytes, int start, int end, long lineNumber) {
        if (fields != null) {
            loadRecord(fields, bytes, start, end, lineNumber);
            return;
        }
        sampleRecords.add(
                Arrays.copyOfRange(bytes, lineNumber == 1 ? skipByteOrderMark(bytes, start, end) : start, end));
        sampleLineNumbers.add(lineNumber);
        if (sampleRecords.size() == CopyLayout.SAMPLE_RECORD_COUNT) {
            loadSample();
        }
    }

    private static int skipByteOrderMark(byte[] bytes, int start, int end) {
        if (end > start && (bytes[start] & 0xFE) == 0xFE) {
            throw new LockstepException(ErrorCode.BAD_COPY_FORMAT, "the input is UTF-16 or UTF-32; save it as UTF-8");
        }
        int markEnd = Math.min(end, start + BYTE_ORDER_MARK.length);
        return Arrays.equals(bytes, start, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length) ? markEnd : start;
    }

    private boolean isBlank(byte[] bytes, int start, int end) {
        int index = start;
        while (index < end && bytes[index] == ' ' && options.delimiter() != ' ') {
            index++;
        }
        return index == end;
    }

    private void loadSample() {
        CopyLayout layout = CopyLayout.detectLayout(sampleRecords, columns, options, this::isValidRow);
        FieldSplitter splitter = new FieldSplitter(options, layout.delimiter(), layout.hasSpaceAfterDelimiter());
        fields = splitter;
        for (int index = layout.skippedRecordCount(); index < sampleRecords.size(); index++) {
            byte[] record = sampleRecords.get(index);
            loadRecord(splitter, record, 0, record.length, sampleLineNumbers.get(index));
        }
        sampleRecords.clear();
    }

    private boolean isValidRow(FieldSplitter splitter) {
        if (splitter.getFieldCount() < words.length || !splitter.areEmptyFrom(words.length)) {
            return false;
        }
        ValuePool pool = new ValuePool();
        try {
            return IntStream.range(0, words.length)
                    .allMatch(index ->
                            splitter.parseField(index, columns.get(index).type(), zone, pool) != Words.NULL
                                    || columns.get(index).nullable());
        } catch (LockstepException _) {
            return false;
        }
    }

    private void loadRecord(FieldSplitter splitter, byte[] bytes, int start, int end, long lineNumber) {
        int columnIndex = words.length;
        try {
            if (!splitRow(splitter, bytes, start, end)) {
                return;
            }
            ValuePool pool = poolSupplier.get();
            for (columnIndex = 0; columnIndex < words.length; columnIndex++) {
                words[columnIndex] = splitter.parseField(
                        columnIndex, columns.get(columnIndex).type(), zone, pool);
            }
            rowConsumer.accept(words);
            rowCount++;
        } catch (LockstepException failure) {
            String column = columnIndex < words.length
                    ? ", column " + columns.get(columnIndex).name()
                    : "";
            throw new LockstepException(
                    failure.getCode(), "line " + lineNumber + column + ": " + failure.getMessage(), failure);
        }
    }

    /** Returns whether the record is a row. An empty record is one only if it is valid for the table. */
    private boolean splitRow(FieldSplitter splitter, byte[] bytes, int start, int end) {
        if (isEndMarker(bytes, start, end)) {
            hasSeenEndMarker = true;
            return false;
        }
        if (words.length > 1 && isBlank(bytes, start, end)) {
            return false;
        }
        splitter.splitRecord(bytes, start, end);
        int fieldCount = splitter.getFieldCount();
        if (splitter.areEmptyFrom(0) && (fieldCount != words.length || !allowsEmptyRow || hasSeenEndMarker)) {
            return false;
        }
        if (hasSeenEndMarker) {
            throw new LockstepException(ErrorCode.BAD_COPY_FORMAT, "data follows the end marker \\.");
        }
        if (fieldCount < words.length || !splitter.areEmptyFrom(words.length)) {
            throw LockstepException.format(
                    ErrorCode.BAD_COPY_FORMAT,
                    "expected %d fields but found %d; check the FORMAT, DELIMITER and HEADER options",
                    words.length,
                    fieldCount);
        }
        return true;
    }
}
