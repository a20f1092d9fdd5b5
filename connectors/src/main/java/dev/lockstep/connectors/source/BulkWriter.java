package dev.lockstep.connectors.source;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.sql.binder.Binder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Writes a change of any size to hidden tables, as transactions so small that no other view waits for one. */
public record BulkWriter(GatewayAccess cluster, SourceWriter writer) {
    private static final int PART_CHANGE_COUNT = 32_768;
    private static final int PART_SIZE_BYTES = 4 << 20;

    /** The workers keep the rows that are deleted during a scan, so scans are restarted. */
    private static final int MAX_SCANNED_KEY_COUNT = 1 << 20;

    /** The deletion of a range scans the whole table, so it is larger than other parts. */
    private static final int RANGE_ROW_COUNT = 4 * PART_CHANGE_COUNT;

    private static final int SAMPLES_PER_RANGE = 8;
    private static final int MAX_BOUND_LENGTH = 256;

    /** Sends a chunk, or commits a part, if one is complete. It must follow each change. */
    public void sendIfFull() {
        writer.sendIfFull();
        if (writer.hasReachedSize(PART_CHANGE_COUNT, PART_SIZE_BYTES)) {
            writer.commitPart();
        }
    }

    /** Deletes all rows of table. The last deletions stay in the open transaction. */
    public void clearTable(TableDefinition table) {
        if (table.hasPrimaryKey()) {
            while (deleteKeys(table) >= MAX_SCANNED_KEY_COUNT) {
                writer.commitPart();
                writer.saveCommitted();
            }
        } else {
            for (String predicate : listRanges(table)) {
                writer.getBuilder()
                        .addChange(ChangeShape.forDeleteWhere(
                                table, Binder.bindRowFilter(CatalogTable.of(table), predicate)));
                writer.commitPart();
            }
        }
        writer.getBuilder().addChange(ChangeShape.forDeleteWhere(table, Expressions.TRUE));
    }

    /** Deletes the rows that one scan returns, and returns their count. */
    private long deleteKeys(TableDefinition table) {
        TableScan scan = new TableScan(cluster, table, "true", table.primaryKey());
        ChangeShape shape = ChangeShape.forDelete(table);
        long[] key = new long[table.primaryKey().size()];
        long rowCount = 0;
        for (Batch keys; rowCount < MAX_SCANNED_KEY_COUNT && (keys = scan.fetchBatch()) != null; ) {
            for (int row = 0; row < keys.getRowCount(); row++, rowCount++) {
                for (int index = 0; index < key.length; index++) {
                    DataType type =
                            table.columns().get(table.primaryKey().get(index)).type();
                    Object value = Values.toObject(keys.getColumn(index)[row], type, scan.getPool());
                    key[index] = Values.toWord(value, type, writer.getBuilder().getPool());
                }
                writer.getBuilder().addChange(shape, key);
                sendIfFull();
            }
        }
        return rowCount;
    }

    /** Returns predicates that select growing shares of a keyless table: quantiles of its most selective column. */
    private List<String> listRanges(TableDefinition table) {
        List<Column> columns = table.columns();
        List<List<String>> samples =
                columns.stream().<List<String>>map(_ -> new ArrayList<>()).toList();
        TableScan scan = new TableScan(
                cluster,
                table,
                "true",
                IntStream.range(0, columns.size()).boxed().toList());
        int stride = RANGE_ROW_COUNT / SAMPLES_PER_RANGE;
        int row = stride;
        for (Batch rows; (rows = scan.fetchBatch()) != null; row -= rows.getRowCount()) {
            for (; row < rows.getRowCount(); row += ThreadLocalRandom.current().nextInt(2 * stride)) {
                for (int column = 0; column < columns.size(); column++) {
                    addSample(
                            rows.getColumn(column)[row],
                            columns.get(column).type(),
                            scan.getPool(),
                            samples.get(column));
                }
            }
        }
        return table.listVisibleColumns().stream()
                .filter(column -> samples.get(column).size() >= SAMPLES_PER_RANGE)
                .map(column -> listQuantiles(columns.get(column), samples.get(column)))
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    private static void addSample(long word, DataType type, ValuePool pool, List<String> sample) {
        String text = Words.isNullOrError(word) ? null : TextOutput.format(word, type, pool);
        if (text != null && text.length() <= MAX_BOUND_LENGTH) {
            sample.add("(CAST(%s AS %s))".formatted(SqlText.quoteLiteral(text), type));
        }
    }

    /** Sorts in SQL, which has the order of every type. */
    private List<String> listQuantiles(Column column, List<String> sample) {
        List<String> sorted = new ArrayList<>();
        cluster.readRows(
                "VALUES %s ORDER BY 1".formatted(String.join(",", sample)), row -> sorted.add(requireNonNull(row[0])));
        return Lists.partition(sorted, SAMPLES_PER_RANGE).stream()
                .map(range -> SqlText.quoteIdentifier(column.name()) + " <= " + SqlText.quoteLiteral(range.getLast()))
                .distinct()
                .toList();
    }
}
