package dev.lockstep.simulation.engine;

import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;

/** The clients of a cluster that continues another's log. */
final class SuccessorClients {
    private final Simulation simulation;
    private final EngineCluster engine;
    private final BankOracle oracle;
    private final BankReader reader;
    private final List<BankClient> clients = new ArrayList<>();

    SuccessorClients(EngineCluster engine, BankOracle oracle) {
        this.simulation = engine.getCluster().getSimulation();
        this.engine = engine;
        this.oracle = oracle;
        this.reader = new BankReader(simulation, oracle, engine::pickGateway);
        startClient(reader);
        engine.getCluster()
                .addTool(machine -> oracle.followLog(
                        machine,
                        new SequencerClient(
                                new Messenger(machine), engine.getCluster().getSequencerAddresses())));
    }

    BankOracle getOracle() {
        return oracle;
    }

    /** Resumes a feed of the other cluster. */
    void startSubscriber(BankSubscriber.Position position) {
        BankSubscriber subscriber = new BankSubscriber(simulation, oracle, engine::pickGateway, 0);
        subscriber.restorePosition(position);
        startClient(subscriber);
    }

    /** Continues the other cluster's producers, and waits until all clients have made progress and read the past. */
    void checkPrimary() {
        startClient(new BankProducer(simulation, oracle, engine::pickGateway, "first"));
        startClient(new BankProducer(simulation, oracle, engine::pickGateway, "second"));
        long timestamp = simulation.getWallMillis() + 2_000;
        Scenario.waitUntil(
                simulation, Invariant.AS_OF_WINDOW, "the successor's reads of the past", reader.expectPastReads());
        Scenario.waitUntil(simulation, Invariant.RECOVERY, "the successor's clients", () -> hasPassed(timestamp));
    }

    boolean hasPassed(long timestamp) {
        return oracle.getCheckedTimestamp() > timestamp
                && clients.stream().allMatch(client -> client.getProgressTimestamp() > timestamp);
    }

    private void startClient(BankClient client) {
        clients.add(client);
        client.start();
    }
}
