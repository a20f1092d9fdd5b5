package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextOutput;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * The table of one view, and the view's consolidated changes that are not written yet. A view is a multiset without a
 * known key, so an indexed column with 128 bits of each row's SHA-256 finds the rows to delete.
 */
final class TargetTable {
    private static final String HASH_COLUMN = "lockstep_row_hash";
    private static final int HASH_DIGIT_COUNT = 32;
    private static final int ROW_OVERHEAD_BYTES = 96;
    private static final int COPY_BUFFER_BYTES = 1 << 16;

    private final Connection connection;
    private final String name;
    private final List<Column> columns;
    private final ColumnCodec codec = new ColumnCodec();
    private final ValuePool pool = new ValuePool();

    /** A key is a row in COPY's text format, with a tab after each value. */
    private Map<String, Long> weightsByRow = new HashMap<>();

    private long bufferedBytes;

    TargetTable(Connection connection, String qualifiedName, List<Column> columns) {
        this.connection = connection;
        this.name = qualifiedName;
        this.columns = columns;
    }

    /** Returns whether the table exists. If so, it must be a sink's, with the view's columns. */
    boolean checkExisting() throws SQLException {
        List<String> existing = queryRows(
                connection, """
                SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
                WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped""", row -> SqlText.quoteIdentifier(row.getString(1)) + " " + row.getString(2), name);
        List<String> missing = listColumnDefinitions();
        missing.removeAll(existing);
        if (!existing.isEmpty() && !missing.isEmpty()) {
            throw ConnectorException.createPermanent(
                    "table %s exists without the columns %s; drop it, and the sink creates it", name, missing);
        }
        return !existing.isEmpty();
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    void addRows(byte[] encodedRows) {
        Batch rows = new Batch(columns.size());
        codec.decodeBatch(new ByteReader(encodedRows), rows, pool);
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            String row = formatRow(rows, rowIndex);
            int previousRowCount = weightsByRow.size();
            weightsByRow.merge(row, rows.getWeight(rowIndex), (left, right) -> left + right == 0 ? null : left + right);
            bufferedBytes += (long) (weightsByRow.size() - previousRowCount) * (row.length() + ROW_OVERHEAD_BYTES);
        }
        pool.sweep();
    }

    /** Creates the table or deletes its rows. TRUNCATE would show an empty table to the readers of earlier snapshots. */
    void prepareSnapshot() throws SQLException {
        if (checkExisting()) {
            executeUpdate(connection, "DELETE FROM " + name);
            return;
        }
        executeUpdate(connection, "CREATE TABLE %s (%s)".formatted(name, String.join(", ", listColumnDefinitions())));
        // Without a replica identity, a publication of all tables would forbid deletes.
        executeUpdate(connection, "ALTER TABLE %s REPLICA IDENTITY FULL".formatted(name));
        executeUpdate(connection, "CREATE INDEX ON %s (%s)".formatted(name, HASH_COLUMN));
    }

    void writeChanges() throws SQLException {
        deleteRetractedRows();
        if (weightsByRow.values().stream().anyMatch(weight -> weight > 0)) {
            copyInsertedRows();
        }
        weightsByRow = new HashMap<>();
        bufferedBytes = 0;
    }

    private List<String> listColumnDefinitions() {
        List<String> definitions = new ArrayList<>();
        for (Column column : columns) {
            DataType type = column.type().kind() == DataType.UNKNOWN.kind() ? DataType.TEXT : column.type();
            definitions.add(SqlText.quoteIdentifier(column.name()) + " " + type);
        }
        definitions.add(SqlText.quoteIdentifier(HASH_COLUMN) + " uuid");
        return definitions;
    }

    private void deleteRetractedRows() throws SQLException {
        List<Map.Entry<String, Long>> retractions = weightsByRow.entrySet().stream()
                .filter(entry -> entry.getValue() < 0)
                .toList();
        if (retractions.isEmpty()) {
            return;
        }
        long expectedCount =
                retractions.stream().mapToLong(entry -> -entry.getValue()).sum();
        long deletedCount = executeUpdate(
                connection,
                """
                DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
                    SELECT copies.ctid FROM unnest(?::uuid[], ?::bigint[]) AS retracted (hash, row_count), LATERAL (
                        SELECT ctid FROM %1$s target WHERE target.%2$s = retracted.hash LIMIT retracted.row_count) copies))""".formatted(name, HASH_COLUMN),
                retractions.stream().map(entry -> hashRow(entry.getKey())).toArray(String[]::new),
                retractions.stream().mapToLong(entry -> -entry.getValue()).toArray());
        if (deletedCount != expectedCount) {
            throw ConnectorException.createPermanent(
                    "table %s has %d of the %d rows to delete, so something else has changed it;"
                            + " drop it, and the sink creates it again",
                    name, deletedCount, expectedCount);
        }
    }

    private void copyInsertedRows() throws SQLException {
        String columnList = columns.stream()
                .map(column -> SqlText.quoteIdentifier(column.name()) + ", ")
                .collect(Collectors.joining());
        CopyIn copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY %s (%s%s) FROM STDIN".formatted(name, columnList, HASH_COLUMN));
        ByteWriter buffer = new ByteWriter();
        for (Map.Entry<String, Long> entry : weightsByRow.entrySet()) {
            for (long remainingCount = entry.getValue(); remainingCount > 0; remainingCount--) {
                buffer.writeRaw((entry.getKey() + hashRow(entry.getKey()) + "\n").getBytes(UTF_8));
                if (buffer.getSize() >= COPY_BUFFER_BYTES) {
                    copy.writeToCopy(buffer.getArray(), 0, buffer.getSize());
                    buffer.clear();
                }
            }
        }
        copy.writeToCopy(buffer.getArray(), 0, buffer.getSize());
        copy.endCopy();
    }

    private String formatRow(Batch rows, int rowIndex) {
        StringBuilder row = new StringBuilder();
        for (int column = 0; column < columns.size(); column++) {
            long word = rows.getWord(column, rowIndex);
            DataType type = columns.get(column).type();
            String text = word == Words.NULL ? "\\N" : TextOutput.format(word, type, pool);
            row.append(word != Words.NULL && type.isText() ? escapeText(text) : text)
                    .append('\t');
        }
        return row.toString();
    }

    private static String escapeText(String text) {
        return text.replace("\\", "\\\\")
                .replace("\t", "\\t")
                .replace("\n", "\\n")
                .replace("\r", "\\r");
    }

    private static String hashRow(String row) {
        return Hashing.sha256().hashString(row, UTF_8).toString().substring(0, HASH_DIGIT_COUNT);
    }
}
