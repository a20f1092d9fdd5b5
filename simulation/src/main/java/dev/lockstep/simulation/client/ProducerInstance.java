package dev.lockstep.simulation.client;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.client.Commit;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.client.session.ProducerProtocol;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.binary.ProducerSession;
import dev.lockstep.query.Login;
import dev.lockstep.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One instance of the Java client's producer, from its creation until it fails or is aborted. */
final class ProducerInstance extends SimulatedClient implements ProducerProtocol.Listener {
    /** The author of the transactions that several instances replay with the same content. */
    static final long SHARED_AUTHOR = 0;

    private static final int MAX_UNACKNOWLEDGED_COUNT = 12;
    private static final int SCRATCH_INTERVAL = 8;

    final String producerId;

    final long author;
    final boolean isReplaying;
    final List<CompletableFuture<Commit>> commits = new ArrayList<>();

    /** Zero until the epoch is open, unless the instance is replaying. */
    long firstSequence;

    /** The simulated time at which the instance was created. */
    final long creationNanos;

    /** The simulated time at which it learned that its epoch was open. */
    long epochOpenNanos = Long.MAX_VALUE;

    long endNanos = Long.MAX_VALUE;

    private final ProducerProtocol protocol;
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final List<TableDefinition> tables;
    private @Nullable LockstepException end;

    /** @param tables the table to which every transaction adds a row, and the one to which some do */
    ProducerInstance(
            Simulation simulation,
            Supplier<Gateway> gateways,
            String producerId,
            long firstSequence,
            long author,
            boolean isReplaying,
            List<TableDefinition> tables) {
        super(simulation, gateways);
        this.producerId = producerId;
        this.firstSequence = isReplaying ? firstSequence : 0;
        this.creationNanos = simulation.getNanos();
        this.author = author;
        this.isReplaying = isReplaying;
        this.tables = tables;
        this.protocol = new ProducerProtocol(producerId, isReplaying ? firstSequence : null, random, this);
        tables.forEach(protocol::declareTable);
    }

    @Nullable
    LockstepException getEnd() {
        return end;
    }

    void abort() {
        protocol.abort(new LockstepException(ErrorCode.OUTCOME_UNKNOWN, "the producer is closed"));
    }

    @Override
    void runStep() {
        boolean hasCapacity = commits.size() < MAX_UNACKNOWLEDGED_COUNT
                || commits.get(commits.size() - MAX_UNACKNOWLEDGED_COUNT).isDone();
        if (firstSequence > 0 && hasCapacity) {
            addSegment();
            protocol.sendWaiting();
        }
        if (random.nextInt(150) == 0) {
            abort();
        }
    }

    private void addSegment() {
        int firstIndex = commits.size();
        int transactionCount = random.nextInt(1, 4);
        for (int count = 0; count < transactionCount; count++) {
            long sequence = firstSequence + commits.size();
            if (sequence % SCRATCH_INTERVAL == 0) {
                insertRow(tables.getLast(), sequence);
                if (transactionCount == 1) {
                    protocol.addSegment(builder.buildChunk().getBytes(), List.of());
                }
            }
            insertRow(tables.getFirst(), sequence);
            builder.commitTransaction();
            commits.add(new CompletableFuture<>());
        }
        protocol.addSegment(
                builder.buildSegment().getBytes(), List.copyOf(commits.subList(firstIndex, commits.size())));
    }

    private void insertRow(TableDefinition table, long sequence) {
        LedgerSchema.insertRow(builder, table, producerId, sequence, author);
    }

    @Override
    void serveRequest(Link connection, Message request) {
        if (request instanceof Message.OpenEpoch open) {
            connection.runWhenDone(
                    ProducerSession.openEpoch(connection.gateway, LedgerSchema.USER, open), connection::sendMessage);
        } else {
            Login login = new Login(
                    LedgerSchema.USER_NAME,
                    connection.gateway.getCachedCatalog().getVersion());
            ProducerSession session =
                    new ProducerSession(connection.gateway, login, (Message.OpenProducer) request, connection);
            connection.requestHandler = session::handleMessage;
            connection.closeHandler = session::close;
        }
    }

    @Override
    void handleOpen() {
        protocol.handleOpen();
    }

    @Override
    void handleMessage(Message message) {
        if (message instanceof Message.Acknowledgment acknowledgment) {
            history.recordCursor(acknowledgment.cursor());
        }
        protocol.handleMessage(message);
        protocol.sendWaiting();
    }

    @Override
    void handleDisconnect(LockstepException cause) {
        protocol.handleDisconnect(cause);
    }

    @Override
    public void sendMessage(Message message) {
        sendRequest(message);
    }

    @Override
    public void handleEpochOpen(long openedFirstSequence) {
        firstSequence = openedFirstSequence;
        epochOpenNanos = simulation.getNanos();
    }

    @Override
    public void releaseBytes(long sizeBytes) {}

    @Override
    public void handleEnd(LockstepException cause) {
        end = cause;
        endNanos = simulation.getNanos();
        stop();
    }

    @Override
    public String toString() {
        return "producer=%s, author=%d, firstSequence=%d, isReplaying=%s"
                .formatted(producerId, author, firstSequence, isReplaying);
    }
}
