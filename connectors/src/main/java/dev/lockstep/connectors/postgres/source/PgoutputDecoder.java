package dev.lockstep.connectors.postgres.source;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.source.BulkWriter;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the messages of pgoutput's protocol version 1, which sends whole transactions in commit order. PostgreSQL's
 * manual has the layouts under "Logical Replication Message Formats". Tables are matched by OID, not by name.
 */
final class PgoutputDecoder {
    private final TransactionSplitter transactions;
    private final RecentRows recentRows;
    private final CatalogVerifier catalog;
    private final HistoryVerifier history;
    private final Map<Integer, ReplicatedTable> tablesByOid = new HashMap<>();

    /** The last descriptions in transactions that were applied before, by OID. They count only if a new change relies on them. */
    private final Table<ReplicatedTable, Long, Relation> repeatedRelations = HashBasedTable.create();

    private boolean isInTransaction;
    private boolean hasTruncation;
    private int xid;

    /** What the previous message described. Before a partition's first change, that is the partition. */
    private @Nullable Relation describedRelation;

    PgoutputDecoder(
            GatewayAccess cluster,
            SourceWriter writer,
            SourceState state,
            CatalogVerifier catalog,
            HistoryVerifier history) {
        this.catalog = catalog;
        this.history = history;
        transactions = new TransactionSplitter(writer, state, new BulkWriter(cluster, writer));
        recentRows = new RecentRows(transactions, writer);
        for (TableMapping mapping : catalog.getMappings()) {
            TableWriter target = new TableWriter(mapping, writer.getBuilder(), transactions::sendIfFull);
            tablesByOid.put((int) mapping.source().oid(), new ReplicatedTable(cluster, mapping, target, recentRows));
        }
    }

    boolean isInTransaction() {
        return isInTransaction;
    }

    /** Returns whether {@code message} begins a transaction that commits at or after {@code lsn}. */
    static boolean beginsTransactionFrom(ByteBuffer message, long lsn) {
        return message.get(message.position()) == 'B' && message.getLong(message.position() + 1) >= lsn;
    }

    void applyMessage(ByteBuffer message) throws SQLException {
        char type = (char) message.get();
        switch (type) {
            case 'B' -> beginTransaction(message);
            case 'C' -> commitTransaction(message);
            case 'R' -> applyRelation(Relation.readFrom(message));
            case 'I', 'U', 'D' -> applyChange(type, message);
            case 'T' -> applyTruncate(message);
            case 'O', 'Y' -> {
                // Origins and type names do not affect rows.
            }
            default -> throw ConnectorException.createPermanent("unknown pgoutput message type='%c'", type);
        }
    }

    private void beginTransaction(ByteBuffer message) {
        history.advanceTo(message.getLong());
        message.getLong(); // commit time
        xid = message.getInt();
        isInTransaction = true;
        hasTruncation = false;
    }

    private void commitTransaction(ByteBuffer message) {
        message.get(); // flags
        message.getLong(); // start of the commit record
        long endLsn = message.getLong();
        long commitTime = message.getLong();
        isInTransaction = false;
        if (history.isVerified()) {
            catalog.addTransaction(xid);
            recentRows.endTransaction();
            transactions.commitTransaction(endLsn, commitTime);
        } else {
            history.addRepeatedTransaction(endLsn, commitTime);
        }
    }

    private void applyRelation(Relation relation) throws SQLException {
        describedRelation = relation;
        repeatedRelations.column(relation.oid()).clear();
        ReplicatedTable table = tablesByOid.get((int) relation.oid());
        if (table != null && !history.isVerified()) {
            repeatedRelations.put(table, relation.oid(), relation);
        } else if (table != null) {
            adoptRelation(table, relation);
        }
    }

    private void adoptRelation(ReplicatedTable table, Relation relation) throws SQLException {
        if (!table.setRelation(relation)) {
            catalog.addRelation(table.getName(), relation);
            catalog.verifyCatalog(false);
        }
    }

    private void adoptRepeatedRelations(ReplicatedTable table) throws SQLException {
        for (Relation relation : repeatedRelations.row(table).values()) {
            catalog.addRelation(table.getName(), relation);
            if (tablesByOid.get((int) relation.oid()) == table) {
                adoptRelation(table, relation);
            }
        }
        repeatedRelations.row(table).clear();
    }

    /** Ignores the publication's other tables. */
    private void applyChange(char type, ByteBuffer message) throws SQLException {
        ReplicatedTable table = tablesByOid.get(message.getInt());
        if (table != null && describedRelation != null && !history.isVerified()) {
            repeatedRelations.put(table, describedRelation.oid(), describedRelation);
        } else if (table != null && describedRelation != null) {
            catalog.addRelation(table.getName(), describedRelation);
        }
        boolean isRedescribed = describedRelation != null;
        describedRelation = null;
        if (table != null && history.isVerified()) {
            if (repeatedRelations.containsRow(table)) {
                adoptRepeatedRelations(table);
            }
            if (hasTruncation) {
                catalog.addChangeAfterTruncation(table.getName(), xid, isRedescribed);
            }
            Tuple first = table.readTuple(message);
            switch (type) {
                case 'I' -> table.applyInsert(first);
                case 'D' -> table.applyDelete(first);
                default -> table.applyUpdate(first, message.hasRemaining() ? table.readTuple(message) : first);
            }
        }
    }

    private void applyTruncate(ByteBuffer message) {
        describedRelation = null;
        int tableCount = message.getInt();
        message.get(); // CASCADE and RESTART IDENTITY
        for (int index = 0; index < tableCount; index++) {
            ReplicatedTable table = tablesByOid.get(message.getInt());
            if (table != null && history.isVerified()) {
                catalog.addTruncation(table.getName(), xid);
                table.applyTruncate();
                hasTruncation = true;
            }
        }
    }
}
