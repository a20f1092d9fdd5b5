package dev.lockstep.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNetwork;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.exchange.Exchange;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Gateways whose keys keep changing share one relay group and its two child groups, on a lossy network. */
class SharedTreeTest {
    private static final int GROUP_COUNT = 3;
    private static final int KEY_COUNT = 20;
    private static final int VIEW_ID = 1;
    private static final Duration STEP = Duration.ofMillis(20);
    private static final Layout LAYOUT = new Layout(
            1,
            1,
            IntStream.range(0, GROUP_COUNT)
                    .mapToObj(group ->
                            List.of(new Address("worker", 2 * group + 1), new Address("worker", 2 * group + 2)))
                    .toList());

    private final Map<Address, LongConsumer> steps = new LinkedHashMap<>();
    private long timestamp;

    /** Checks that each output has, from every group, the keys that its selection version promises. */
    private static final class Gateway {
        private final Map<Long, Long> firstVersionsByKey = new TreeMap<>();
        private final OutputCollector collector;
        private long version;

        @Nullable
        CompletedTimestamp lastOutput;

        Gateway(Environment environment) {
            Messenger messenger = new Messenger(environment);
            collector = new OutputCollector(
                    messenger, List.of(new GroupRange(0, GROUP_COUNT)), false, this::checkOutput, () -> {});
            messenger.register(OutputMessage.TYPE, collector::acceptMessage);
            environment.getScheduler().scheduleRepeating(Subscription.RENEWAL_INTERVAL, this::renewSubscription);
        }

        void toggleKey(long key) {
            version++;
            firstVersionsByKey.merge(key, version, (_, _) -> null);
            renewSubscription();
        }

        private void renewSubscription() {
            ViewSelection selection = new ViewSelection.Builder()
                    .addKeys(VIEW_ID, 0, Longs.toArray(firstVersionsByKey.keySet()))
                    .build();
            collector.renewSubscription(LAYOUT, version, selection, 0);
        }

        private void checkOutput(CompletedTimestamp output) {
            lastOutput = output;
            List<Long> keys = listKeys(output);
            firstVersionsByKey.forEach((key, firstVersion) -> {
                if (firstVersion <= output.selectionVersion()) {
                    assertThat(Collections.frequency(keys, key))
                            .as("key=%d", key)
                            .isEqualTo(GROUP_COUNT);
                }
            });
        }
    }

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("lockstep.seedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void deliversTheKeysOfTheCoveredVersionAndFinallyNoOthers(long seed) {
        Simulation simulation = new Simulation(seed);
        RandomGenerator random = simulation.getRandom();
        List<SimulatedNode> workers = LAYOUT.getWorkers().stream()
                .map(address -> simulation.addNode(address, environment -> startWorker(address, environment)))
                .toList();
        List<Gateway> gateways = new ArrayList<>();
        IntStream.rangeClosed(1, 3)
                .forEach(port -> simulation.addNode(
                        new Address("gateway", port), environment -> gateways.add(new Gateway(environment))));
        simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(0.1, 0.1, 0.2, Duration.ofMillis(60)));
        for (int round = 0; round < 200; round++) {
            runSteps(simulation, 1 + random.nextInt(4));
            gateways.get(random.nextInt(gateways.size())).toggleKey(random.nextInt(KEY_COUNT));
            if (random.nextInt(20) == 0) {
                SimulatedNode worker = workers.get(random.nextInt(workers.size()));
                worker.kill();
                worker.start();
            }
        }
        simulation.getNetwork().setFaults(SimulatedNetwork.Faults.NONE);
        runSteps(simulation, 100);

        for (Gateway gateway : gateways) {
            assertThat(gateway.lastOutput.timestamp()).isEqualTo(timestamp);
            assertThat(gateway.lastOutput.selectionVersion()).isEqualTo(gateway.version);
            assertThat(listKeys(gateway.lastOutput)).hasSameElementsAs(gateway.firstVersionsByKey.keySet());
        }
    }

    private void runSteps(Simulation simulation, int stepCount) {
        for (int remaining = stepCount; remaining > 0; remaining--) {
            timestamp++;
            steps.values().forEach(step -> step.accept(timestamp));
            simulation.runFor(STEP);
        }
    }

    private void startWorker(Address address, Environment environment) {
        Messenger messenger = new Messenger(environment);
        OutputPublisher publisher = new OutputPublisher(messenger, LAYOUT.findGroup(address), () -> {});
        messenger.register(
                Subscription.TYPE,
                (source, subscription) ->
                        CompletableFuture.completedFuture(publisher.handleSubscription(LAYOUT, source, subscription)));
        messenger.register(OutputMessage.TYPE, publisher::handleChildOutput);
        environment.getScheduler().scheduleRepeating(Exchange.REPAIR_INTERVAL, publisher::expireLeases);
        steps.put(
                address, next -> environment.getScheduler().execute(() -> publisher.publishOutput(createOutput(next))));
    }

    /** Returns one row for each key. */
    private static CompletedTimestamp createOutput(long timestamp) {
        Batch rows = new Batch(1);
        LongStream.range(0, KEY_COUNT).forEach(key -> rows.appendRow(new long[] {key}, 1));
        ByteWriter writer = new ByteWriter();
        new DeltaCodec().encode(rows, new ValuePool(), writer);
        List<ViewDelta> deltas = List.of(new ViewDelta(VIEW_ID, KEY_COUNT, 0, writer.toByteArray()));
        return new CompletedTimestamp(
                timestamp, timestamp - 1, 1, 1, OutputChecksum.UNKNOWN, Long.MAX_VALUE, deltas, List.of());
    }

    private static List<Long> listKeys(CompletedTimestamp output) {
        return output.deltas().stream()
                .map(delta -> delta.decodeRows(new ValuePool()))
                .flatMap(rows ->
                        Arrays.stream(rows.getColumn(0), 0, rows.getRowCount()).boxed())
                .toList();
    }
}
