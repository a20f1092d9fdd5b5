package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.plan.catalog.CatalogTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the messages of pgoutput's protocol version 1, which sends whole transactions in commit order. PostgreSQL's
 * manual has the layouts under "Logical Replication Message Formats". Tables are matched by OID, not by name.
 */
final class PgoutputDecoder {
    private static final int COMMIT_END_LSN_OFFSET = 9;

    private final SourceWriter writer;
    private final Map<Integer, ReplicatedTable> tablesByOid = new HashMap<>();
    private final SetMultimap<String, Long> streamedPartitions = HashMultimap.create();
    private boolean isInTransaction;

    /** The table that the previous message described, if any. */
    private @Nullable ReplicatedTable describedTable;

    PgoutputDecoder(ConnectorContext context, SourceWriter writer) {
        this.writer = writer;
        for (CatalogTable table : context.getRelations(CatalogTable.class)) {
            tablesByOid.put(
                    (int) new Positions(writer).getOid(table.name()),
                    new ReplicatedTable(context.getCluster(), table.definition(), writer));
        }
    }

    boolean isInTransaction() {
        return isInTransaction;
    }

    /** Returns the OIDs that were described directly after a table, as a partition is before its first change. */
    SetMultimap<String, Long> getStreamedPartitions() {
        return streamedPartitions;
    }

    void applyMessage(ByteBuffer message) {
        char type = (char) message.get();
        trackPartitions(type, message);
        switch (type) {
            case 'B' -> isInTransaction = true;
            case 'C' -> commitTransaction(message.getLong(message.position() + COMMIT_END_LSN_OFFSET));
            case 'R' -> applyToTable(message, table -> applyRelation(message, table));
            case 'I' -> applyToTable(message, table -> table.applyInsert(readTuple(message, table)));
            case 'D' -> applyToTable(message, table -> table.applyDelete(readTuple(message, table)));
            case 'U' -> applyToTable(message, table -> applyUpdate(message, table));
            case 'T' -> applyTruncate(message);
            case 'O', 'Y' -> {
                // Origins and type names do not affect rows.
            }
            default -> throw ConnectorException.createPermanent("unknown pgoutput message type='%c'", type);
        }
    }

    private void trackPartitions(char type, ByteBuffer message) {
        if (type == 'R') {
            int oid = message.getInt(message.position());
            if (describedTable != null && !tablesByOid.containsKey(oid)) {
                streamedPartitions.put(describedTable.getName(), Integer.toUnsignedLong(oid));
            }
            describedTable = tablesByOid.get(oid);
        } else if (type != 'Y') {
            describedTable = null;
        }
    }

    private void commitTransaction(long endLsn) {
        tablesByOid.values().forEach(ReplicatedTable::endTransaction);
        writer.commitTransaction(Positions.LSN, endLsn);
        isInTransaction = false;
    }

    /** Reads an OID, and ignores the publication's other tables. */
    private void applyToTable(ByteBuffer message, Consumer<ReplicatedTable> action) {
        ReplicatedTable table = tablesByOid.get(message.getInt());
        if (table != null) {
            action.accept(table);
        }
    }

    private static void applyUpdate(ByteBuffer message, ReplicatedTable table) {
        Tuple first = readTuple(message, table);
        if (message.hasRemaining()) {
            table.applyUpdate(first, readTuple(message, table));
        } else {
            table.applyUpdate(first, first);
        }
    }

    private void applyTruncate(ByteBuffer message) {
        int tableCount = message.getInt();
        message.get(); // CASCADE and RESTART IDENTITY
        for (int index = 0; index < tableCount; index++) {
            applyToTable(message, ReplicatedTable::applyTruncate);
        }
    }

    private static void applyRelation(ByteBuffer message, ReplicatedTable table) {
        readString(message); // schema
        readString(message); // table
        boolean isIdentityFull = message.get() == 'f';
        List<SourceColumn> columns = new ArrayList<>();
        for (int remainingCount = message.getShort(); remainingCount > 0; remainingCount--) {
            boolean isKey = (message.get() & 1) != 0;
            columns.add(new SourceColumn(readString(message), message.getInt(), message.getInt(), isKey));
        }
        table.setColumns(columns, !isIdentityFull);
    }

    /** In a tuple of the kind 'K', NULL stands for every column outside the replica identity. */
    private static Tuple readTuple(ByteBuffer message, ReplicatedTable table) {
        boolean isKeyOnly = message.get() == 'K';
        Tuple tuple = new Tuple(new String[table.getColumnCount()], new BitSet());
        int sourceColumnCount = message.getShort();
        for (int sourceIndex = 0; sourceIndex < sourceColumnCount; sourceIndex++) {
            int column = table.getMapping().getTargetIndex(sourceIndex);
            byte kind = message.get();
            int length = kind == 't' ? message.getInt() : 0;
            if (column != TableMapping.UNMAPPED && kind == 't') {
                tuple.values()[column] = decodeText(message, length);
            } else if (column != TableMapping.UNMAPPED && (kind == 'u' || isKeyOnly)) {
                tuple.missingColumns().set(column);
            }
            message.position(message.position() + length);
        }
        return tuple;
    }

    private static String readString(ByteBuffer message) {
        int length = 0;
        while (message.get(message.position() + length) != 0) {
            length++;
        }
        String text = decodeText(message, length);
        message.position(message.position() + length + 1);
        return text;
    }

    private static String decodeText(ByteBuffer message, int length) {
        byte[] bytes = new byte[length];
        message.get(message.position(), bytes);
        return new String(bytes, UTF_8);
    }
}
