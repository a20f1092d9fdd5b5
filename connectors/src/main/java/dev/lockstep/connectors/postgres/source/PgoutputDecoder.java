package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;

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
    /** The start of a transaction, whose commit record starts at commitLsn. */
    record Begin(long commitLsn, int xid) {
        /** Returns null for any other message. It leaves the message unread. */
        static @Nullable Begin peekMessage(ByteBuffer message) {
            return message.get(0) == 'B' ? new Begin(message.getLong(1), message.getInt(1 + 2 * Long.BYTES)) : null;
        }
    }

    record Commit(long endLsn, long commitTime) {
        /** Reads a Commit message after its type byte. */
        static Commit readFrom(ByteBuffer message) {
            message.get(); // flags
            message.getLong(); // start of the commit record
            return new Commit(message.getLong(), message.getLong());
        }
    }

    private final TransactionMerger merger;
    private final CatalogVerifier catalog;
    private final HistoryVerifier history;
    private final Map<Integer, ReplicatedTable> tablesByOid = new HashMap<>();

    private boolean isInTransaction;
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
        TransactionSplitter transactions = new TransactionSplitter(writer, state, new BulkWriter(cluster, writer));
        RecentRows recentRows = new RecentRows(transactions, writer);
        merger = new TransactionMerger(transactions, recentRows, catalog);
        for (TableMapping mapping : catalog.getMappings()) {
            TableWriter target = new TableWriter(mapping, writer.getBuilder(), transactions::sendIfFull);
            tablesByOid.put(
                    (int) mapping.source().oid(), new ReplicatedTable(cluster, writer, mapping, target, recentRows));
        }
    }

    boolean isInTransaction() {
        return isInTransaction;
    }

    TransactionMerger getMerger() {
        return merger;
    }

    /** Returns whether a column of the stream's tuples of a table is copied. */
    boolean isCopied(int tableOid, int sourceIndex) {
        ReplicatedTable table = tablesByOid.get(tableOid);
        return table != null && table.isCopied(sourceIndex);
    }

    void applyMessage(ByteBuffer message) throws SQLException {
        char type = (char) message.get();
        switch (type) {
            case 'B' -> beginTransaction(requireNonNull(Begin.peekMessage(message)));
            case 'C' -> commitTransaction(Commit.readFrom(message));
            case 'R' -> applyRelation(Relation.readFrom(message));
            case 'I', 'U', 'D' -> applyChange(type, message);
            case 'T' -> applyTruncate(message);
            case 'O', 'Y' -> {
                // Origins and type names do not affect rows.
            }
            default -> throw ConnectorException.createPermanent("unknown pgoutput message type='%c'", type);
        }
    }

    private void beginTransaction(Begin begin) {
        history.advanceTo(begin.commitLsn());
        xid = begin.xid();
        isInTransaction = true;
        if (history.isVerified()) {
            catalog.addTransaction(begin);
        }
    }

    private void commitTransaction(Commit commit) {
        isInTransaction = false;
        if (history.isVerified()) {
            merger.endTransaction(commit);
        } else {
            history.addRepeatedTransaction(commit);
        }
    }

    private void applyRelation(Relation relation) throws SQLException {
        describedRelation = relation;
        ReplicatedTable table = tablesByOid.get((int) relation.oid());
        if (table != null) {
            catalog.addRelation(table.getName(), relation, xid);
            if (!table.setRelation(relation)) {
                catalog.verifyTransactions();
            }
        }
    }

    /** Ignores the publication's other tables. */
    private void applyChange(char type, ByteBuffer message) {
        int oid = message.getInt();
        ReplicatedTable table = tablesByOid.get(oid);
        Relation relation = describedRelation;
        describedRelation = null;
        if (table != null && relation != null) {
            catalog.addRelation(table.getName(), relation, xid);
        }
        if (table != null && history.isVerified()) {
            Tuple first = table.readTuple(message);
            Tuple last = message.hasRemaining() ? table.readTuple(message) : first;
            catalog.getLabelVerifier(table.getMapping()).recordRow(last, xid);
            switch (type) {
                case 'I' -> table.applyInsert(first);
                case 'D' -> table.applyDelete(first);
                default -> table.applyUpdate(first, last);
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
                table.applyTruncate();
            }
        }
    }
}
