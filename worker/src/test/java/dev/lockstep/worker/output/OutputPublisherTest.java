package dev.lockstep.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.GroupTree;
import dev.lockstep.worker.topology.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A collector that follows one group of a layout large enough for relays, whose outputs are large. */
class OutputPublisherTest {
    private static final List<Address> REPLICAS = List.of(new Address("worker", 1), new Address("worker", 2));
    private static final Layout LAYOUT = new Layout(1, 1, Collections.nCopies(GroupTree.FAN_OUT + 1, REPLICAS));
    private static final ViewSelection SELECTION = ViewSelection.ofViews(List.of(1));

    private final Simulation simulation = new Simulation(1);
    private final List<OutputPublisher> publishers = new ArrayList<>();
    private final List<OutputMessage> received = new ArrayList<>();
    private final List<CompletedTimestamp> emitted = new ArrayList<>();

    @BeforeEach
    void startNodes() {
        REPLICAS.forEach(address -> simulation.addNode(address, environment -> {
            Messenger messenger = new Messenger(environment);
            OutputPublisher publisher = new OutputPublisher(messenger, 0, () -> {});
            messenger.register(
                    Subscription.TYPE,
                    (source, subscription) -> CompletableFuture.completedFuture(
                            publisher.handleSubscription(LAYOUT, source, subscription)));
            publishers.add(publisher);
        }));
        simulation.addNode(new Address("gateway", 1), environment -> {
            Messenger messenger = new Messenger(environment);
            GroupRange range = new GroupRange(0, 1);
            OutputCollector collector = new OutputCollector(messenger, List.of(range), false, emitted::add, () -> {});
            messenger.register(OutputMessage.TYPE, (source, message) -> {
                received.add(message);
                collector.acceptMessage(source, message);
            });
            collector.renewSubscription(LAYOUT, 1, SELECTION, 0);
        });
        simulation.runFor(Duration.ofMillis(10));
    }

    @Test
    void sendsDeltasOnce() {
        publishers.forEach(publisher -> publishOutput(publisher, 1));
        simulation.runFor(Duration.ofMillis(100));
        assertThat(received).extracting(OutputMessage::isDigest).containsExactlyInAnyOrder(true, false);
        assertThat(emitted)
                .singleElement()
                .satisfies(completed -> assertThat(completed.deltas()).hasSize(1));
    }

    @Test
    void takesDeltasFromWhicheverReplicaIsAhead() {
        for (int timestamp = 1; timestamp <= 4; timestamp++) {
            publishOutput(publishers.get(timestamp % 2), timestamp);
            simulation.runFor(Duration.ofMillis(30));
        }
        assertThat(emitted).extracting(CompletedTimestamp::timestamp).containsExactly(1L, 2L, 3L, 4L);
        assertThat(emitted).allMatch(completed -> completed.deltas().size() == 1);
    }

    private static void publishOutput(OutputPublisher publisher, long timestamp) {
        List<ViewDelta> deltas = List.of(new ViewDelta(1, 1, 0, new byte[100_000]));
        publisher.publishOutput(new CompletedTimestamp(
                timestamp, timestamp - 1, 1, 1, OutputChecksum.UNKNOWN, Long.MAX_VALUE, deltas, List.of()));
    }
}
