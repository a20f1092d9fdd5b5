package dev.lockstep.pgwire.copy;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the stream of a COPY FROM in text or CSV format, in constant memory, and passes on each row as words. A
 * failure names the line, and the column and value where there is one.
 */
public final class CopyLoader implements CopyInput {
    static final int BYTE_ORDER_MARK_LENGTH = 3;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final int MAX_SAMPLE_RECORD_COUNT = 16;
    private static final int MAX_SAMPLE_BYTES = 64 << 10;

    /** A buffered record is also copied when its buffer grows, when it is sampled and when it is parsed. */
    private static final int COPIES_PER_RECORD = 4;

    private final List<Column> columns;
    private final CopyOptions options;
    private final SqlTimeZone zone;
    private final Supplier<ValuePool> poolSupplier;
    private final Consumer<long[]> rowConsumer;
    private final RecordSplitter recordSplitter;
    private final long[] words;
    private final LongConsumer memoryCheck;

    /** The first records, held until the layout is known. */
    private final List<byte[]> sampleRecords = new ArrayList<>();

    private final List<Long> sampleLineNumbers = new ArrayList<>();
    private long sampleBytes;
    private @Nullable RowParser parser;
    private boolean hasSeenEndMarker;

    /** The first line of a single column that is empty but not a valid row, or 0. */
    private long emptyLineNumber;

    private long rowCount;

    /**
     * @param poolSupplier gives the pool for the next row
     * @param rowConsumer must not keep the array
     * @param memoryCheck gets the size of the loader's buffers, and may throw
     */
    public CopyLoader(
            List<Column> columns,
            CopyOptions options,
            SqlTimeZone zone,
            Supplier<ValuePool> poolSupplier,
            Consumer<long[]> rowConsumer,
            LongConsumer memoryCheck) {
        this.columns = columns;
        this.options = options;
        this.zone = zone;
        this.poolSupplier = poolSupplier;
        this.rowConsumer = rowConsumer;
        recordSplitter = new RecordSplitter(options, columns, this::handleRecord);
        words = new long[columns.size()];
        this.memoryCheck = memoryCheck;
    }

    @Override
    public void appendChunk(byte[] chunk) {
        recordSplitter.appendChunk(chunk);
        memoryCheck.accept(COPIES_PER_RECORD * recordSplitter.getSizeBytes());
    }

    @Override
    public long finish() {
        recordSplitter.finish();
        if (parser == null) {
            loadSample();
        }
        return rowCount;
    }

    private void handleRecord(byte[] bytes, int start, int end, long lineNumber) {
        if (parser != null) {
            loadRecord(parser, bytes, start, end, lineNumber);
            return;
        }
        sampleRecords.add(
                Arrays.copyOfRange(bytes, lineNumber == 1 ? skipByteOrderMark(bytes, start, end) : start, end));
        sampleLineNumbers.add(lineNumber);
        sampleBytes += end - start;
        if (sampleRecords.size() == MAX_SAMPLE_RECORD_COUNT || sampleBytes > MAX_SAMPLE_BYTES) {
            loadSample();
        }
    }

    private static int skipByteOrderMark(byte[] bytes, int start, int end) {
        if (end > start && (bytes[start] & 0xFE) == 0xFE) {
            throw new LockstepException(ErrorCode.BAD_COPY_FORMAT, "the input is UTF-16 or UTF-32; save it as UTF-8");
        }
        return startsWithByteOrderMark(bytes, start, end) ? start + BYTE_ORDER_MARK_LENGTH : start;
    }

    static boolean startsWithByteOrderMark(byte[] bytes, int start, int end) {
        return end - start >= BYTE_ORDER_MARK_LENGTH
                && Arrays.equals(
                        bytes, start, start + BYTE_ORDER_MARK_LENGTH, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK_LENGTH);
    }

    private void loadSample() {
        List<byte[]> dataRecords = IntStream.range(0, sampleRecords.size())
                .takeWhile(index -> !recordSplitter.isEndMarker(
                        sampleRecords.get(index), 0, sampleRecords.get(index).length, sampleLineNumbers.get(index)))
                .mapToObj(sampleRecords::get)
                .toList();
        if (options.matchesHeader()) {
            checkHeader(dataRecords.isEmpty() ? new byte[0] : dataRecords.getFirst());
        }
        CopyLayout layout = new LayoutDetector(dataRecords, columns, options, zone).detectLayout();
        RowParser created = new RowParser(columns, options, zone, layout);
        parser = created;
        for (int index = Math.min(layout.skippedRecordCount(), dataRecords.size());
                index < sampleRecords.size();
                index++) {
            byte[] record = sampleRecords.get(index);
            loadRecord(created, record, 0, record.length, sampleLineNumbers.get(index));
        }
        sampleRecords.clear();
    }

    private void checkHeader(byte[] record) {
        List<String> expectedNames = columns.stream().map(Column::name).toList();
        if (!new FieldSplitter(options, options.delimiter())
                .splitToStrings(record)
                .equals(expectedNames)) {
            throw LockstepException.format(
                    ErrorCode.BAD_COPY_FORMAT, "line 1: HEADER MATCH expects the column names %s", expectedNames);
        }
    }

    private void loadRecord(RowParser rowParser, byte[] bytes, int start, int end, long lineNumber) {
        int columnIndex = words.length;
        try {
            if (!splitRow(rowParser, bytes, start, end, lineNumber)) {
                return;
            }
            ValuePool pool = poolSupplier.get();
            for (columnIndex = 0; columnIndex < words.length; columnIndex++) {
                words[columnIndex] = rowParser.parseField(columnIndex, pool);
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

    /** Returns whether the record is a row. */
    private boolean splitRow(RowParser rowParser, byte[] bytes, int start, int end, long lineNumber) {
        if (recordSplitter.isEndMarker(bytes, start, end, lineNumber)) {
            hasSeenEndMarker = true;
            return false;
        }
        if (hasSeenEndMarker && start == end) {
            return false;
        }
        if (!rowParser.splitRow(bytes, start, end)) {
            if (words.length == 1 && emptyLineNumber == 0) {
                emptyLineNumber = lineNumber;
            }
            return false;
        }
        if (hasSeenEndMarker) {
            throw new LockstepException(ErrorCode.BAD_COPY_FORMAT, "data follows the end marker \\.");
        }
        if (emptyLineNumber != 0) {
            throw LockstepException.format(
                    ErrorCode.BAD_COPY_FORMAT,
                    "the row follows the empty line %d, which may be a missing value of column \"%s\"",
                    emptyLineNumber,
                    columns.getFirst().name());
        }
        return true;
    }
}
