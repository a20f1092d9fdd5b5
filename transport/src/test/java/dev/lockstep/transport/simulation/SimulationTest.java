package dev.lockstep.transport.simulation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final Address FIRST = new Address("first", 1);
    private static final Address SECOND = new Address("second", 1);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final List<Environment> processes = new ArrayList<>();

    @Test
    void repeatsRunOfSameSeed() {
        assertEquals(recordDeliveries(5), recordDeliveries(5));
        assertNotEquals(recordDeliveries(5), recordDeliveries(6));
    }

    @Test
    void losesOnlyUnsyncedWritesOnPowerLoss() {
        Set<Integer> survivingLengths = new HashSet<>();
        for (int seed = 0; seed < 100; seed++) {
            Simulation simulation = new Simulation(seed);
            SimulatedNode node = simulation.addNode(FIRST, processes::add);
            simulation.runUntilComplete(appendBytes(0, new byte[] {1, 2}), TIMEOUT);
            simulation.runUntilComplete(getDisk().sync("file", Lane.LIVE), TIMEOUT);
            simulation.runUntilComplete(appendBytes(2, new byte[] {3, 4}), TIMEOUT);
            node.losePower();
            node.start();
            byte[] content = simulation.runUntilComplete(getDisk().read("file", 0, 10, Lane.LIVE), TIMEOUT);
            assertArrayEquals(new byte[] {1, 2}, Arrays.copyOf(content, 2));
            survivingLengths.add(content.length);
        }
        assertEquals(Set.of(2, 3, 4), survivingLengths);
    }

    @Test
    void failsWriteToFullDisk() {
        Simulation simulation = new Simulation(1);
        simulation.addNode(FIRST, processes::add).getDisk().setCapacityBytes(4);
        CompletableFuture<Void> write = appendBytes(0, new byte[5]);
        simulation.runUntil(write::isDone, TIMEOUT);
        assertInstanceOf(IOException.class, write.exceptionNow());
    }

    @Test
    void defersTasksWhilePaused() {
        Simulation simulation = new Simulation(1);
        SimulatedNode node = simulation.addNode(FIRST, processes::add);
        List<Integer> executed = new ArrayList<>();
        node.pause();
        processes.getLast().getScheduler().execute(() -> executed.add(1));
        processes.getLast().getScheduler().execute(() -> executed.add(2));
        simulation.runFor(TIMEOUT);
        assertEquals(List.of(), executed);
        node.resume();
        simulation.runFor(TIMEOUT);
        assertEquals(List.of(1, 2), executed);
    }

    @Test
    void reportsExceptionInCallbackWithSeed() {
        Simulation simulation = new Simulation(42);
        simulation.addNode(FIRST, processes::add);
        processes.getLast().whenComplete(getDisk().sync("absent", Lane.LIVE), _ -> {}, failure -> {
            throw new IllegalStateException(failure);
        });
        AssertionError error = assertThrows(AssertionError.class, () -> simulation.runFor(TIMEOUT));
        assertTrue(String.valueOf(error.getMessage()).startsWith("seed=42"));
    }

    private CompletableFuture<Void> appendBytes(long offset, byte[] data) {
        return getDisk().append("file", offset, List.of(ByteBuffer.wrap(data)), Lane.LIVE);
    }

    private Disk getDisk() {
        return processes.getLast().getDisk();
    }

    private List<Byte> recordDeliveries(long seed) {
        Simulation simulation = new Simulation(seed);
        simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(0.1, 0.1, 0.5, Duration.ofMillis(10)));
        List<Byte> deliveries = new ArrayList<>();
        simulation.addNode(
                SECOND,
                environment -> environment.getNetwork().setReceiver((_, message) -> deliveries.add(message[0])));
        simulation.addNode(FIRST, processes::add);
        for (byte index = 0; index < 100; index++) {
            processes.getLast().getNetwork().sendMessage(SECOND, Lane.LIVE, new byte[] {index});
        }
        simulation.runFor(TIMEOUT);
        return deliveries;
    }
}
