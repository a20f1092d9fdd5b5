package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.sink.ChangeBuffer;
import dev.lockstep.connectors.sink.ChangeBuffer.Change;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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

    /** Larger changes use COPY, which is faster for each row, but takes round trips of its own. */
    private static final int MAX_PIPELINED_BYTES = 256 << 10;

    private record Deletion(String hash, long rowCount) {}

    private final Connection connection;
    private final StatementPipeline pipeline;
    private final String name;
    private final List<Column> columns;
    private final ColumnCodec codec = new ColumnCodec();
    private final ValuePool pool = new ValuePool();
    private final ChangeBuffer buffer = new ChangeBuffer();

    /** The sum of {@link #computeChecksum} over the written rows, modulo 2^64. Valid after a snapshot or {@link #loadChecksum}. */
    private long checksum;

    TargetTable(Connection connection, StatementPipeline pipeline, String qualifiedName, List<Column> columns) {
        this.connection = connection;
        this.pipeline = pipeline;
        this.name = qualifiedName;
        this.columns = columns;
    }

    String getName() {
        return name;
    }

    ChangeBuffer getBuffer() {
        return buffer;
    }

    /** Returns whether the table exists. If so, it must be a sink's, with the view's columns, which may have bounds that the view's have lost. */
    boolean checkExisting() throws SQLException {
        checkOrdinaryTable();
        List<String> existing = fetchColumnDefinitions();
        List<String> missing = listColumnDefinitions();
        missing.removeAll(existing);
        missing.removeAll(Lists.transform(existing, TargetTable::removeBounds));
        if (!existing.isEmpty() && !missing.isEmpty()) {
            throw ConnectorException.createPermanent(
                    "table %s exists without the columns %s; drop it, and the sink creates it", name, missing);
        }
        checkNoChildren();
        return !existing.isEmpty();
    }

    /**
     * Removes the bounds that the view's columns lack. PostgreSQL alters no column on which another object depends, so such a numeric
     * stays if it has the view's scale. It then refuses what it cannot hold.
     */
    void widenColumns() throws SQLException {
        List<String> expected = listColumnDefinitions();
        for (String definition : fetchColumnDefinitions()) {
            int index = expected.indexOf(removeBounds(definition));
            if (index >= 0 && !expected.contains(definition)) {
                DataType type = getTargetType(index);
                if (!type.isFixedPoint()
                        || !definition.endsWith("," + type.scale() + ")")
                        || !hasDependents(columns.get(index))) {
                    executeUpdate(
                            connection,
                            "ALTER TABLE %s ALTER COLUMN %s TYPE %s"
                                    .formatted(
                                            name,
                                            SqlText.quoteIdentifier(
                                                    columns.get(index).name()),
                                            type));
                }
            }
        }
    }

    private boolean hasDependents(Column column) throws SQLException {
        return !queryRows(connection, """
                SELECT FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
                WHERE refclassid = 'pg_class'::regclass AND attrelid = to_regclass(?) AND attname = ?::name AND deptype = 'n'""", _ -> true, name, column.name()).isEmpty();
    }

    private static String removeBounds(String columnDefinition) {
        return columnDefinition.replaceFirst("( numeric| character varying)\\([\\d,-]+\\)$", "$1");
    }

    private List<String> fetchColumnDefinitions() throws SQLException {
        return queryRows(
                connection, """
                SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
                WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped""", row -> SqlText.quoteIdentifier(row.getString(1)) + " " + row.getString(2), name);
    }

    /** The triggers guard no partition or other table behind a relation, and a ctid identifies a row only within one table. */
    private void checkOrdinaryTable() throws SQLException {
        if (!queryRows(
                        connection,
                        "SELECT FROM pg_class WHERE oid = to_regclass(?) AND relkind <> 'r'",
                        _ -> true,
                        name)
                .isEmpty()) {
            throw ConnectorException.createPermanent(
                    "%s is partitioned or not a table, so the sink cannot keep other writers out; drop or rename it, and the sink creates an ordinary table",
                    name);
        }
    }

    /** A child's rows appear in the table without firing its triggers, and a snapshot would delete them. */
    private void checkNoChildren() throws SQLException {
        List<String> childNames = queryRows(connection, """
                SELECT inhrelid::regclass FROM pg_inherits WHERE inhparent = to_regclass(?)""", row -> row.getString(1), name);
        if (!childNames.isEmpty()) {
            throw ConnectorException.createPermanent(
                    "table %s has the inheritance children %s; remove them with ALTER TABLE ... NO INHERIT",
                    name, childNames);
        }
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

    void addRows(byte[] encodedRows) {
        Batch rows = new Batch(columns.size());
        codec.decodeBatch(new ByteReader(encodedRows), rows, pool);
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            buffer.addChange(formatRow(rows, rowIndex), rows.getWeight(rowIndex));
        }
        pool.sweep();
    }

    /** Creates the table or deletes its rows. TRUNCATE would show an empty table to the readers of earlier snapshots. */
    void prepareSnapshot(WriteGuard guard) throws SQLException {
        checksum = 0;
        if (checkExisting()) {
            // Nobody can disable a trigger under this lock.
            executeUpdate(connection, "LOCK TABLE %s IN ROW EXCLUSIVE MODE".formatted(name));
            guard.protectTable(name);
            executeUpdate(connection, "DELETE FROM " + name);
            return;
        }
        executeUpdate(connection, "CREATE TABLE %s (%s)".formatted(name, String.join(", ", listColumnDefinitions())));
        // Without a replica identity, a publication of all tables would forbid deletes.
        executeUpdate(connection, "ALTER TABLE %s REPLICA IDENTITY FULL".formatted(name));
        executeUpdate(connection, "CREATE INDEX ON %s (%s)".formatted(name, HASH_COLUMN));
        guard.protectTable(name);
    }

    /** Deletes before it inserts, so that a unique index holds throughout if it holds afterward. */
    void writeChanges() throws IOException, SQLException {
        buffer.scanChanges(changes -> deleteRetractedRows(Iterators.filter(changes, change -> change.weight() < 0)));
        ChangeBuffer.ChangeReader inserter = isPipelined() ? this::insertRows : this::copyInsertedRows;
        buffer.scanChanges(changes -> inserter.readChanges(Iterators.filter(changes, change -> change.weight() > 0)));
        buffer.clearChanges();
    }

    /** PostgreSQL cuts each name to 63 bytes in its own encoding. */
    private List<String> listColumnDefinitions() throws SQLException {
        List<String> names = queryRows(connection, "SELECT unnest(?::text[])::name", row -> row.getString(1), (Object)
                columns.stream().map(Column::name).toArray(String[]::new));
        List<String> definitions = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            definitions.add(SqlText.quoteIdentifier(names.get(index)) + " " + getTargetType(index));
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
            if (!isPipelined()) {
                pipeline.executeStatements();
            }
        }
    }

    private void deleteRows(List<Deletion> deletions) throws SQLException {
        long expectedCount = deletions.stream().mapToLong(Deletion::rowCount).sum();
        deletions.forEach(deletion -> checksum -= deletion.rowCount * computeChecksum(deletion.hash));
        pipeline.addStatement(
                """
                DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
                    SELECT copies.ctid FROM unnest(?::uuid[], ?::bigint[]) AS retracted (hash, row_count), LATERAL (
                        SELECT ctid FROM %1$s target WHERE target.%2$s = retracted.hash LIMIT retracted.row_count) copies))""".formatted(name, HASH_COLUMN),
                deletedCount -> checkDeletedCount(deletedCount, expectedCount),
                deletions.stream().map(Deletion::hash).toArray(String[]::new),
                deletions.stream().mapToLong(Deletion::rowCount).toArray());
    }

    private void checkDeletedCount(long deletedCount, long expectedCount) {
        if (deletedCount != expectedCount) {
            throw ConnectorException.createPermanent(
                    "table %s has %d of the %d rows to delete, so something else has changed it;"
                            + " drop it, and the sink creates it again",
                    name, deletedCount, expectedCount);
        }
    }

    private DataType getTargetType(int columnIndex) {
        DataType type = columns.get(columnIndex).type();
        return type.kind() == DataType.UNKNOWN.kind() ? DataType.TEXT : type;
    }

    private boolean isPipelined() {
        return !buffer.hasSpilled() && buffer.getMemoryBytes() <= MAX_PIPELINED_BYTES;
    }

    private String formatColumnList() {
        return columns.stream()
                .map(column -> SqlText.quoteIdentifier(column.name()) + ", ")
                .collect(Collectors.joining("", "", HASH_COLUMN));
    }

    /** Adds one INSERT with an array for each column. */
    private void insertRows(Iterator<Change> insertions) throws SQLException {
        List<Change> changes = ImmutableList.copyOf(insertions);
        if (changes.isEmpty()) {
            return;
        }
        List<String[]> rows =
                changes.stream().map(change -> change.row().split("\t", -1)).toList();
        List<Object> arrays = new ArrayList<>();
        StringBuilder values = new StringBuilder();
        StringBuilder aliases = new StringBuilder();
        for (int index = 0; index < columns.size(); index++) {
            int columnIndex = index;
            arrays.add(rows.stream().map(row -> parseField(row[columnIndex])).toArray(String[]::new));
            values.append("c%d::%s, ".formatted(index, getTargetType(index)));
            aliases.append("c%d, ".formatted(index));
        }
        String[] hashes = changes.stream().map(change -> hashRow(change.row())).toArray(String[]::new);
        for (int index = 0; index < hashes.length; index++) {
            checksum += changes.get(index).weight() * computeChecksum(hashes[index]);
        }
        arrays.add(hashes);
        arrays.add(changes.stream().mapToLong(Change::weight).toArray());
        pipeline.addStatement(
                """
                INSERT INTO %s (%s) SELECT %s hash
                FROM unnest(%s ?::uuid[], ?::bigint[]) AS inserted (%s hash, weight), generate_series(1, weight)""".formatted(name, formatColumnList(), values, "?::text[], ".repeat(columns.size()), aliases),
                _ -> {},
                arrays.toArray());
    }

    private static @Nullable String parseField(String copyText) {
        return copyText.equals("\\N") ? null : copyText.translateEscapes();
    }

    private void copyInsertedRows(Iterator<Change> insertions) throws SQLException {
        if (!insertions.hasNext()) {
            return;
        }
        pipeline.executeStatements();
        CopyIn copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY %s (%s) FROM STDIN".formatted(name, formatColumnList()));
        ByteWriter lines = new ByteWriter();
        while (insertions.hasNext()) {
            Change change = insertions.next();
            String hash = hashRow(change.row());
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
