package dev.lockstep.simulation.client;

import dev.lockstep.gateway.ingest.IngestService;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.simulation.Workload;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * The Java client's protocols and HTTP producers against a whole cluster: competing, restarted and paused producers of the same ids, while
 * their table is dropped and revoked. A run ends with a restore of all disks.
 */
public final class ClientWorkload implements Workload {
    private static final int PRODUCER_ID_COUNT = 3;

    /** Longer than the records that AS OF needs are retained, so that the replies to retries expire. */
    private static final Duration LONG_PAUSE = Duration.ofSeconds(140);

    private final Simulation simulation;
    private final EngineCluster engine;
    private final LedgerSchema schema;
    private final LedgerSubscriber subscriber;
    private final List<ProducerInstance> producers = new ArrayList<>();
    private final List<RequestProducer> requestProducers = new ArrayList<>();
    private final Set<Long> epochIds = new HashSet<>();
    private final boolean hasLongPause;
    private boolean isSubscribed;
    private boolean isStartingProducers = true;

    public ClientWorkload(Simulation simulation, EnvironmentDecorator decorator) {
        this(simulation, decorator, false);
    }

    /** @param hasLongPause whether all producers first pause until their original replies are no longer kept */
    public ClientWorkload(Simulation simulation, EnvironmentDecorator decorator, boolean hasLongPause) {
        this.hasLongPause = hasLongPause;
        this.simulation = simulation;
        this.engine =
                new EngineCluster(simulation, decorator, EngineShape.createWithShortRetention(simulation.getRandom()));
        this.schema = new LedgerSchema(simulation, engine::pickGateway);
        this.subscriber = new LedgerSubscriber(simulation, engine::pickGateway);
        schema.start();
        startClients();
    }

    @Override
    public SimulatedCluster getCluster() {
        return engine.getCluster();
    }

    @Override
    public BooleanSupplier expectProgress() {
        long startTimestamp = simulation.getWallMillis();
        return () -> hasSubscriberReached(startTimestamp)
                && producers.stream().anyMatch(producer -> producer.history.getHighestTimestamp() > startTimestamp);
    }

    @Override
    public void prepareFaults() {
        if (!hasLongPause) {
            return;
        }
        for (int round = 0; round < 3; round++) {
            simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(1_000)));
            producers.forEach(producer -> producer.pauseFor(LONG_PAUSE));
        }
        isStartingProducers = false;
        simulation.runFor(LONG_PAUSE);
        isStartingProducers = true;
    }

    @Override
    public void checkHistory() {
        isStartingProducers = false;
        producers.forEach(ProducerInstance::abort);
        long endTimestamp = simulation.getWallMillis() + SimulatedClient.MAX_REQUEST_DELAY.toMillis();
        Scenario.waitUntil(simulation, Invariant.RECOVERY, "the feed", () -> hasSubscriberReached(endTimestamp));
        ReplyChecker checker = new ReplyChecker(subscriber.applications);
        producers.forEach(checker::checkProducer);
        producers.forEach(producer -> checker.checkFencing(producer, producers));
        requestProducers.forEach(producer -> producer.checkReplies(subscriber));
        isStartingProducers = true;
        new RestoreCheck(engine, subscriber).checkRestore(this::expectProgress, () -> List.copyOf(producers));
    }

    private boolean hasSubscriberReached(long timestamp) {
        Invariant.EXACTLY_ONCE_FEED.check(subscriber.getEnd() == null, "the feed ended with %s", subscriber.getEnd());
        return subscriber.history.getHighestTimestamp() > timestamp;
    }

    private void startClients() {
        if (!isSubscribed && !schema.getTables().isEmpty()) {
            isSubscribed = true;
            subscriber.start();
        }
        if (isStartingProducers
                && !subscriber.cursors.isEmpty()
                && simulation.getRandom().nextInt(15) == 0) {
            openRequestEpoch();
        }
        String producerId = "producer-" + simulation.getRandom().nextInt(PRODUCER_ID_COUNT);
        boolean isRunning = producers.stream()
                .anyMatch(producer -> producer.getEnd() == null && producer.producerId.equals(producerId));
        if (!subscriber.cursors.isEmpty()
                && (!isRunning || simulation.getRandom().nextInt(6) == 0)) {
            engine.pickGateway()
                    .getIngest()
                    .getLastSequence(ProducerIds.qualify(LedgerSchema.USER, producerId))
                    .thenAccept(lastSequence ->
                            simulation.schedule(Duration.ZERO, () -> startProducer(producerId, lastSequence)));
        }
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(200)), this::startClients);
    }

    /** Some epochs start at a number that another has used. */
    private void openRequestEpoch() {
        IngestService ingest = engine.pickGateway().getIngest();
        ingest.getLastSequence(RequestProducer.PRODUCER_ID).thenAccept(lastSequence -> {
            long firstSequence = Math.max(1, simulation.getRandom().nextInt(3) == 0 ? lastSequence : lastSequence + 1);
            ingest.getEpochs()
                    .openEpoch(RequestProducer.PRODUCER_ID, firstSequence)
                    .thenAccept(history -> simulation.schedule(
                            Duration.ZERO, () -> startRequestProducer(history.getEpochId(), firstSequence)));
        });
    }

    private void startRequestProducer(long epochId, long firstSequence) {
        Invariant.EPOCH_FENCING.check(epochIds.add(epochId), "epochId=%d was issued twice", epochId);
        requestProducers.add(
                new RequestProducer(simulation, engine::pickGateway, schema.getTables(), epochId, firstSequence));
        requestProducers.getLast().sendNextRequest();
    }

    private void startProducer(String producerId, long lastSequence) {
        RandomGenerator random = simulation.getRandom();
        boolean isReplaying = random.nextInt(3) > 0;
        boolean isShared = isReplaying && random.nextBoolean();
        if (isStartingProducers) {
            producers.add(new ProducerInstance(
                    simulation,
                    engine::pickGateway,
                    producerId,
                    Math.max(1, lastSequence + 1 - (isShared ? random.nextInt(10) : 0)),
                    isShared ? ProducerInstance.SHARED_AUTHOR : producers.size() + 1L,
                    isReplaying,
                    schema.getTables()));
            producers.getLast().start();
        }
    }
}
