package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import dev.lockstep.connectors.postgres.sink.ChangeBuffer.Change;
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
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * The table of one view, and the view's consolidated changes that are not written yet. A view is a multiset without a
 * known key, so an indexed column with 128 bits of each row's SHA-256 finds the rows to delete.
 */
final class TargetTable {
    static final String HASH_COLUMN = "lockstep_row_hash";
    private static final int HASH_DIGIT_COUNT = 32;
    private static final int MAX_DELETE_ROW_COUNT = 100_000;
    private static final int COPY_BUFFER_BYTES = 1 << 16;

    private record Deletion(String hash, long rowCount) {}

    private final Connection connection;
    private final String name;
    private final List<Column> columns;
    private final ColumnCodec codec = new ColumnCodec();
    private final ValuePool pool = new ValuePool();
    private final ChangeBuffer buffer = new ChangeBuffer();

    /** The sum of {@link #computeChecksum} over the written rows, modulo 2^64. Valid after a snapshot or {@link #loadChecksum}. */
    private long checksum;

    /** The server's count of inserted rows before the last scan, plus those that this sink has inserted since. Negative before a scan. */
    private long expectedInsertCount = Long.MIN_VALUE;

    TargetTable(Connection connection, String qualifiedName, List<Column> columns) {
        this.connection = connection;
        this.name = qualifiedName;
        this.columns = columns;
    }

    String getName() {
        return name;
    }

    ChangeBuffer getBuffer() {
        return buffer;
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

    long getChecksum() {
        return checksum;
    }

    /** Replaces the checksum with that of the table's rows, which it scans. */
    void loadChecksum() throws SQLException {
        checksum = queryRows(
                        connection,
                        "SELECT count(*) + coalesce(sum(('x' || left(%s::text, 8))::bit(32)::bigint), 0) FROM %s"
                                .formatted(HASH_COLUMN, name),
                        row -> row.getBigDecimal(1).longValue())
                .getFirst();
    }

    /** Calls {@link #loadChecksum} unless the server's statistics show only this sink's insertions since the last call. */
    void loadChecksumAfterForeignInserts() throws SQLException {
        // The second term counts the insertions that this session has not reported yet. -1 means that none are counted.
        long insertCount =
                queryRows(connection, """
                SELECT CASE WHEN current_setting('track_counts')::boolean
                    THEN pg_stat_get_tuples_inserted(target) + pg_stat_get_xact_tuples_inserted(target) ELSE -1 END
                FROM to_regclass(?) AS target""", row -> row.getLong(1), name).getFirst();
        if (insertCount < 0 || insertCount != expectedInsertCount) {
            loadChecksum();
            expectedInsertCount = insertCount;
        }
    }

    void addRows(byte[] encodedRows) {
        Batch rows = new Batch(columns.size());
        codec.decodeBatch(new ByteReader(encodedRows), rows, pool);
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            buffer.addChange(formatRow(rows, rowIndex), rows.getWeight(rowIndex));
        }
        pool.sweep();
    }

    /** Creates the table or deletes its rows. TRUNCATE would show an empty table to the readers of earlier snapshots. */
    void prepareSnapshot() throws SQLException {
        checksum = 0;
        if (checkExisting()) {
            executeUpdate(connection, "DELETE FROM " + name);
            return;
        }
        executeUpdate(connection, "CREATE TABLE %s (%s)".formatted(name, String.join(", ", listColumnDefinitions())));
        // Without a replica identity, a publication of all tables would forbid deletes.
        executeUpdate(connection, "ALTER TABLE %s REPLICA IDENTITY FULL".formatted(name));
        // No dump has an index of this name, so a restore into this table adds its own, which causes a snapshot.
        executeUpdate(
                connection,
                "CREATE INDEX %1$s_%2$016x ON %3$s (%1$s)"
                        .formatted(HASH_COLUMN, ThreadLocalRandom.current().nextLong(), name));
    }

    /** Deletes before it inserts, so that a unique index holds throughout if it holds afterward. */
    void writeChanges() throws IOException, SQLException {
        buffer.scanChanges(changes -> deleteRetractedRows(Iterators.filter(changes, change -> change.weight() < 0)));
        buffer.scanChanges(changes -> copyInsertedRows(Iterators.filter(changes, change -> change.weight() > 0)));
        buffer.clearChanges();
    }

    /** PostgreSQL cuts each name to 63 bytes in its own encoding. */
    private List<String> listColumnDefinitions() throws SQLException {
        List<String> names = queryRows(connection, "SELECT unnest(?::text[])::name", row -> row.getString(1), (Object)
                columns.stream().map(Column::name).toArray(String[]::new));
        List<String> definitions = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            DataType type = column.type().kind() == DataType.UNKNOWN.kind() ? DataType.TEXT : column.type();
            definitions.add(SqlText.quoteIdentifier(names.get(index)) + " " + type);
        }
        definitions.add(SqlText.quoteIdentifier(HASH_COLUMN) + " uuid");
        return definitions;
    }

    private void deleteRetractedRows(Iterator<Change> retractions) throws SQLException {
        Iterator<List<Deletion>> batches = Iterators.partition(
                Iterators.transform(retractions, change -> new Deletion(hashRow(change.row()), -change.weight())),
                MAX_DELETE_ROW_COUNT);
        while (batches.hasNext()) {
            deleteRows(batches.next());
        }
    }

    private void deleteRows(List<Deletion> deletions) throws SQLException {
        long expectedCount = deletions.stream().mapToLong(Deletion::rowCount).sum();
        deletions.forEach(deletion -> checksum -= deletion.rowCount * computeChecksum(deletion.hash));
        long deletedCount = executeUpdate(
                connection,
                """
                DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
                    SELECT copies.ctid FROM unnest(?::uuid[], ?::bigint[]) AS retracted (hash, row_count), LATERAL (
                        SELECT ctid FROM %1$s target WHERE target.%2$s = retracted.hash LIMIT retracted.row_count) copies))""".formatted(name, HASH_COLUMN),
                deletions.stream().map(Deletion::hash).toArray(String[]::new),
                deletions.stream().mapToLong(Deletion::rowCount).toArray());
        if (deletedCount != expectedCount) {
            throw ConnectorException.createPermanent(
                    "table %s has %d of the %d rows to delete, so something else has changed it;"
                            + " drop it, and the sink creates it again",
                    name, deletedCount, expectedCount);
        }
    }

    private void copyInsertedRows(Iterator<Change> insertions) throws SQLException {
        if (!insertions.hasNext()) {
            return;
        }
        String columnList = columns.stream()
                .map(column -> SqlText.quoteIdentifier(column.name()) + ", ")
                .collect(Collectors.joining());
        CopyIn copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY %s (%s%s) FROM STDIN".formatted(name, columnList, HASH_COLUMN));
        ByteWriter lines = new ByteWriter();
        while (insertions.hasNext()) {
            Change change = insertions.next();
            String hash = hashRow(change.row());
            expectedInsertCount += change.weight();
            checksum += change.weight() * computeChecksum(hash);
            byte[] line = (change.row() + hash + "\n").getBytes(UTF_8);
            for (long remainingCount = change.weight(); remainingCount > 0; remainingCount--) {
                lines.writeRaw(line);
                if (lines.getSize() >= COPY_BUFFER_BYTES) {
                    copy.writeToCopy(lines.getArray(), 0, lines.getSize());
                    lines.clear();
                }
            }
        }
        copy.writeToCopy(lines.getArray(), 0, lines.getSize());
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

    private static long computeChecksum(String rowHash) {
        return 1 + HexFormat.fromHexDigitsToLong(rowHash, 0, 8);
    }

    private static String hashRow(String row) {
        return Hashing.sha256().hashString(row, UTF_8).toString().substring(0, HASH_DIGIT_COUNT);
    }
}
