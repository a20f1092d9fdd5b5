package dev.lockstep.simulation.engine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.transport.simulation.Simulation;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An idempotent producer. A retry is segmented differently, and a settlement is uploaded slowly, chunk by chunk. */
final class BankProducer extends BankClient {
    private static final int MAX_UNACKNOWLEDGED_COUNT = 30;
    private static final int MIN_SETTLEMENT_SIZE = 20;

    private final String name;
    private final NavigableMap<Long, List<BankChange>> unacknowledged = new TreeMap<>();
    private long lastSequence;
    private @Nullable Upload upload;

    private final class Upload implements CommitListener {
        final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        final Catalog catalog;
        final IngestStream stream;
        long sendSequence = unacknowledged.isEmpty() ? lastSequence + 1 : unacknowledged.firstKey();
        long acknowledgmentSequence = sendSequence;
        int sentChangeCount;

        Upload(Gateway gateway) {
            catalog = gateway.getCachedCatalog();
            stream = gateway.getIngest().openProducer(name, sendSequence, this);
        }

        void sendSegment() {
            for (int count = random.nextInt(1, 8); count > 0 && isSmall(unacknowledged.get(sendSequence)); count--) {
                appendChanges(requireNonNull(unacknowledged.get(sendSequence++)));
                builder.commitTransaction();
            }
            List<BankChange> settlement = unacknowledged.get(sendSequence);
            if (builder.getTransactionCount() > 0) {
                stream.appendSegment(validateSegment(builder.buildSegment()));
            } else if (settlement != null) {
                sendChunk(settlement);
            }
        }

        private void sendChunk(List<BankChange> settlement) {
            int endIndex = Math.min(settlement.size(), sentChangeCount + random.nextInt(5, 25));
            appendChanges(settlement.subList(sentChangeCount, endIndex));
            ValidSegment chunk = validateSegment(builder.buildChunk());
            if (endIndex < settlement.size()) {
                sentChangeCount = endIndex;
                stream.appendChunk(chunk);
            } else {
                sentChangeCount = 0;
                sendSequence++;
                stream.appendSegment(chunk);
            }
        }

        private void appendChanges(List<BankChange> changes) {
            changes.forEach(
                    change -> change.appendTo(table -> BankChange.createDraft(catalog.getTable(table), builder)));
        }

        private ValidSegment validateSegment(ChangeSegment segment) {
            return ValidSegment.validate(segment, catalog, Gateway.SUPERUSER_NAME);
        }

        @Override
        public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
            deliver(() -> {
                for (int offset = 0; offset < transactionCount; offset++) {
                    oracle.observeAcknowledgment(name, acknowledgmentSequence++, timestamp, firstIndex + offset);
                }
                if (upload == this) {
                    unacknowledged.headMap(acknowledgmentSequence).clear();
                    recordProgress(timestamp);
                }
            });
        }

        @Override
        public void handleFailure(LockstepException failure) {
            deliver(() -> {
                checkFailure(failure, List.of(ErrorCode.ALREADY_APPLIED));
                if (upload == this) {
                    if (failure.getCode() == ErrorCode.ALREADY_APPLIED) {
                        unacknowledged.remove(acknowledgmentSequence);
                    }
                    disconnect();
                }
            });
        }
    }

    BankProducer(Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways, String name) {
        super(simulation, oracle, gateways, 40);
        this.name = name;
        this.lastSequence = oracle.countApplied(name);
    }

    @Override
    void connect(Gateway gateway) {
        upload = new Upload(gateway);
    }

    @Override
    void act(Gateway gateway) {
        for (int count = random.nextInt(3); count > 0 && unacknowledged.size() < MAX_UNACKNOWLEDGED_COUNT; count--) {
            int size = random.nextInt(40) == 0 ? random.nextInt(MIN_SETTLEMENT_SIZE, 100) : random.nextInt(1, 5);
            List<BankChange> changes = Stream.generate(
                            () -> BankChange.createRandom(random, simulation.getWallMillis()))
                    .limit(size)
                    .toList();
            unacknowledged.put(++lastSequence, changes);
            oracle.observeSubmission(name, lastSequence, changes);
        }
        requireNonNull(upload).sendSegment();
        if (random.nextInt(100) == 0) {
            disconnect();
        }
    }

    private static boolean isSmall(@Nullable List<BankChange> transaction) {
        return transaction != null && transaction.size() < MIN_SETTLEMENT_SIZE;
    }
}
