package dev.lockstep.connectors.postgres.source;

import com.google.common.collect.ImmutableSetMultimap;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.Connector;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Mirrors tables through logical replication. The position is the log sequence number (LSN) through which every source
 * transaction is applied. Lockstep's copy of it decides where a stream starts, because a crash of PostgreSQL can move
 * the slot backwards. Invariant: the slot's confirmed LSN is at most the saved position.
 */
public final class PostgresSource implements Connector {
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    private final ConnectorContext context;
    private final PostgresDatabase database;

    public PostgresSource(ConnectorContext context) {
        this.context = context;
        this.database = new PostgresDatabase(context);
    }

    @Override
    public void runAttempt() throws SQLException {
        try (Connection connection = database.connectExclusively();
                Connection replication = database.connectForReplication()) {
            ReplicationSlots slots = new ReplicationSlots(connection, database.getInstanceName());
            Publication publication = new Publication(context, connection);
            try (SourceWriter writer = SourceWriter.open(context)) {
                if (new SourceState(context, writer).isSnapshotRequired()
                        || new Positions(writer).isSnapshotRequired()) {
                    new InitialSnapshot(database, connection, writer).copyTables(publication, slots, replication);
                }
            }
            try (SourceWriter writer = SourceWriter.open(context)) {
                Positions positions = new Positions(writer);
                slots.checkSlot(positions.getSlotGeneration(), positions.getLsn());
                slots.dropSlotsBelow(positions.getSlotGeneration());
                publication.checkUnchanged(positions, ImmutableSetMultimap.of());
                PGReplicationStream stream =
                        startStream(replication, slots.getSlotName(positions.getSlotGeneration()), positions.getLsn());
                copyChanges(stream, writer, publication);
            }
        }
    }

    @Override
    public void releaseResources() throws SQLException {
        try (Connection connection = database.connectExclusively()) {
            new ReplicationSlots(connection, database.getInstanceName()).dropSlotsBelow(Long.MAX_VALUE);
        }
    }

    private PGReplicationStream startStream(Connection replication, String slotName, long lsn) throws SQLException {
        return replication
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(slotName)
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", SqlText.quoteIdentifier(context.getOption("publication")))
                .withStartPosition(LogSequenceNumber.valueOf(lsn))
                .withStatusInterval((int) STATUS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                .withAutomaticFlush(false)
                .start();
    }

    private void copyChanges(PGReplicationStream stream, SourceWriter writer, Publication publication)
            throws SQLException {
        Positions positions = new Positions(writer);
        PgoutputDecoder decoder = new PgoutputDecoder(context, writer);
        IntervalTimer statusTimer = new IntervalTimer(STATUS_INTERVAL);
        IntervalTimer checkTimer = new IntervalTimer(CHECK_INTERVAL);
        while (!Thread.currentThread().isInterrupted()) {
            // On an empty socket, the driver waits for a millisecond.
            ByteBuffer message = stream.readPending();
            if (message != null) {
                decoder.applyMessage(message);
            }
            if (!decoder.isInTransaction() && checkTimer.restartIfElapsed()) {
                publication.checkUnchanged(positions, decoder.getStreamedPartitions());
                // Keepalives pass the log of other tables, which the slot would otherwise retain.
                long receivedLsn = stream.getLastReceiveLSN().asLong();
                if (message == null && receivedLsn > positions.getLsn()) {
                    writer.commitTransaction(Positions.LSN, receivedLsn);
                }
            }
            if (message == null || !decoder.isInTransaction()) {
                writer.sendIfIdle();
            }
            if (statusTimer.restartIfElapsed()) {
                LogSequenceNumber savedLsn = LogSequenceNumber.valueOf(positions.getSavedLsn());
                stream.setFlushedLSN(savedLsn);
                stream.setAppliedLSN(savedLsn);
                context.reportPosition(savedLsn.asString());
            }
        }
    }
}
