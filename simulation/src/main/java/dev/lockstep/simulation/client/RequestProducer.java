package dev.lockstep.simulation.client;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.client.LedgerSubscriber.Application;
import dev.lockstep.simulation.client.LedgerSubscriber.TransactionId;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One epoch of an HTTP producer, each of whose requests is a stream of its own. It sends requests before earlier ones are
 * answered, and a proxy forwards copies of them seconds later, also after a refusal.
 */
final class RequestProducer {
    private static final String PRODUCER_NAME = "requests";
    static final String PRODUCER_ID = ProducerIds.qualify(LedgerSchema.USER, PRODUCER_NAME);

    private static final int SCRATCH_INTERVAL = 4;

    /** The author of a request that repeats an applied number with other content, and continues with the next. */
    private static final long CONFLICTING_AUTHOR = -1;

    private record Acknowledgment(long sequence, long timestamp) {}

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Supplier<Gateway> gateways;
    private final List<TableDefinition> tables;
    private final long firstSequence;
    private final List<Acknowledgment> acknowledgments = new ArrayList<>();

    private final NavigableMap<Long, LockstepException> refusalsBySequence = new TreeMap<>();

    /** It is also the author of the transactions, so they differ from those of all other epochs. */
    private final long epochId;

    private long nextSequence;

    RequestProducer(
            Simulation simulation,
            Supplier<Gateway> gateways,
            List<TableDefinition> tables,
            long epochId,
            long firstSequence) {
        this.simulation = simulation;
        this.random = simulation.getRandom();
        this.gateways = gateways;
        this.tables = tables;
        this.epochId = epochId;
        this.firstSequence = firstSequence;
        this.nextSequence = firstSequence;
    }

    /** Sends the next request, whose acknowledgment sends another. */
    void sendNextRequest() {
        long sequence = nextSequence;
        int lineCount = random.nextInt(1, 4);
        nextSequence += lineCount;
        simulation.schedule(Duration.ofMillis(random.nextInt(20)), () -> serveRequest(sequence, lineCount, epochId));
        simulation.schedule(
                Duration.ofNanos(random.nextLong(SimulatedClient.MAX_REQUEST_DELAY.toNanos())),
                () -> serveRequest(sequence, lineCount, epochId));
        if (random.nextInt(5) == 0) {
            sendNextRequest();
        }
    }

    void checkReplies(LedgerSubscriber subscriber) {
        Application successor = subscriber.applications.get(new TransactionId(PRODUCER_NAME, nextSequence));
        Invariant.STREAM_PREFIX.check(
                successor == null || successor.author() != CONFLICTING_AUTHOR,
                "sequence=%d is applied after a conflict",
                nextSequence);
        long prefixEndSequence = firstSequence;
        for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
            Application application = subscriber.applications.get(new TransactionId(PRODUCER_NAME, sequence));
            if (application != null && application.author() == epochId) {
                Invariant.STREAM_PREFIX.check(
                        sequence == prefixEndSequence++,
                        "epochId=%d has applied sequence=%d without its predecessor",
                        epochId,
                        sequence);
                Invariant.TRUTHFUL_REPLY.check(
                        refusalsBySequence.floorEntry(sequence) == null,
                        "epochId=%d has applied sequence=%d despite the refusal %s",
                        epochId,
                        sequence,
                        refusalsBySequence.floorEntry(sequence));
            }
        }
        for (Acknowledgment acknowledgment : acknowledgments) {
            Application application =
                    subscriber.applications.get(new TransactionId(PRODUCER_NAME, acknowledgment.sequence()));
            Invariant.TRUTHFUL_REPLY.check(
                    acknowledgment.timestamp() > subscriber.cursors.getLast().timestamp()
                            || new Application(epochId, acknowledgment.timestamp()).equals(application),
                    "epochId=%d got %s, which is applied as %s",
                    epochId,
                    acknowledgment,
                    application);
        }
    }

    private void serveRequest(long requestSequence, int lineCount, long author) {
        Gateway gateway = gateways.get();
        gateway.fetchCatalog().thenAccept(catalog -> uploadLines(gateway, catalog, requestSequence, lineCount, author));
    }

    private void uploadLines(Gateway gateway, Catalog catalog, long requestSequence, int lineCount, long author) {
        IngestStream stream = gateway.getIngest()
                .openProducer(PRODUCER_ID, epochId, requestSequence, null, new Reply(requestSequence, author));
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        for (long sequence = requestSequence; sequence < requestSequence + lineCount; sequence++) {
            for (TableDefinition table : sequence % SCRATCH_INTERVAL == 0 ? tables : tables.subList(0, 1)) {
                LedgerSchema.insertRow(builder, table, PRODUCER_NAME, sequence, author);
            }
            builder.commitTransaction();
            ChangeSegment segment = builder.buildSegment();
            try {
                stream.appendSegment(ValidSegment.validate(segment, catalog, LedgerSchema.USER_NAME));
            } catch (LockstepException refusal) {
                stream.appendRefused(segment, true, refusal);
            }
        }
    }

    private final class Reply implements CommitListener {
        private final long author;
        private final boolean isPredecessorAcknowledged;
        private long sequence;

        Reply(long sequence, long author) {
            this.author = author;
            this.sequence = sequence;
            this.isPredecessorAcknowledged = sequence == firstSequence
                    || acknowledgments.stream().anyMatch(earlier -> earlier.sequence() == sequence - 1);
        }

        @Override
        public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
            Invariant.TRUTHFUL_REPLY.check(author == epochId, "the conflicting sequence=%d was acknowledged", sequence);
            acknowledgments.add(new Acknowledgment(sequence++, timestamp));
            if (sequence == nextSequence && random.nextInt(10) == 0) {
                serveRequest(sequence - 1, 2, CONFLICTING_AUTHOR);
            } else if (sequence == nextSequence) {
                sendNextRequest();
            }
        }

        @Override
        public void handleFailure(LockstepException failure) {
            if (author == epochId
                    && !failure.getCode().isRetryable()
                    && failure.getCode() != ErrorCode.ALREADY_APPLIED) {
                Invariant.TRUTHFUL_REPLY.check(
                        failure.getCode() == ErrorCode.SEQUENCE_GAP
                                ? !isPredecessorAcknowledged
                                : ReplyChecker.EXPECTED_REFUSALS.contains(failure.getCode()),
                        "epochId=%d got %s for sequence=%d",
                        epochId,
                        failure,
                        sequence);
                refusalsBySequence.putIfAbsent(sequence, failure);
            }
        }
    }
}
