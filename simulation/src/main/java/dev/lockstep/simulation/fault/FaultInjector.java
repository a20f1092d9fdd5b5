package dev.lockstep.simulation.fault;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNetwork;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects overlapping random faults into a cluster, in episodes between which the cluster recovers.
 *
 * <p>Faults stay within the failure model of docs/guarantees.md: in one episode, at most one log node and one sequencer
 * lose stored data (two of five sequencers, if their disks end up empty), and at most one sequencer's clock is wrong.
 * Everything else is unlimited.
 */
public final class FaultInjector {
    private static final long MAX_OUTAGE_MILLIS = 4_000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<Fault> enabledFaults;
    private final long meanGapMillis;
    private final Set<Runnable> pendingUndos = new LinkedHashSet<>();
    private final Map<SimulatedNode, SimulatedDisk.Snapshot> diskSnapshots = new HashMap<>();
    private final Map<NodeRole, List<Fault>> dataLosses = new EnumMap<>(NodeRole.class);
    private final List<String> history = new ArrayList<>();
    private @Nullable SimulatedNode skewedSequencer;

    public FaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        Fault required = pickElement(List.of(Fault.values()));
        this.enabledFaults = Stream.of(Fault.values())
                .filter(fault -> fault == required || random.nextBoolean())
                .toList();
        this.meanGapMillis = random.nextLong(100, 800);
    }

    /** Returns one line for each fault so far. */
    public List<String> getHistory() {
        return List.copyOf(history);
    }

    /** Runs the simulation for {@code duration} under faults, and then ends all of them. */
    public void runEpisode(Duration duration) {
        dataLosses.clear();
        long endNanos = simulation.getNanos() + duration.toNanos();
        while (simulation.getNanos() < endNanos) {
            saveDiskSnapshots();
            simulation.runFor(Duration.ofNanos(random.nextLong(2_000_000 * meanGapMillis)));
            injectFault(pickElement(enabledFaults), pickTarget());
        }
        simulation.runFor(drawOutage());
        List.copyOf(pendingUndos).forEach(this::runUndo);
        addHistory("all faults end");
    }

    private void injectFault(Fault fault, SimulatedNode target) {
        addHistory(fault + " " + target.getAddress());
        switch (fault) {
            case KILL -> stopNode(target, SimulatedNode::kill);
            case POWER_LOSS -> stopNode(target, SimulatedNode::losePower);
            case MASS_POWER_LOSS ->
                (random.nextBoolean() ? cluster.getNodes() : cluster.getNodes(cluster.getRole(target)))
                        .forEach(node -> stopNode(node, SimulatedNode::losePower));
            case PAUSE -> applyTemporarily(target::pause, target::resume);
            case PARTITION, ONE_WAY_PARTITION -> partitionNetwork(target, fault == Fault.ONE_WAY_PARTITION);
            case UNRELIABLE_NETWORK -> degradeNetwork();
            case SLOW_MACHINE -> slowMachine(target);
            case CLOCK_JUMP -> jumpClock(target);
            case FULL_DISK ->
                applyTemporarily(
                        () -> target.getDisk()
                                .setCapacityBytes(target.getDisk().getUsedBytes() + random.nextInt(2_000)),
                        () -> target.getDisk().setCapacityBytes(1L << 40));
            case EMPTY_DISK, ROLLED_BACK_DISK, CORRUPT_FILE, DESTROYED_MACHINE -> loseData(fault, target);
            case DISK_LOSS_AT_FAILOVER -> cluster.findLeader().ifPresent(this::loseDiskAtFailover);
        }
    }

    private void stopNode(SimulatedNode node, Consumer<SimulatedNode> stop) {
        applyTemporarily(() -> stop.accept(node), () -> {
            if (!node.isRunning() && cluster.getNodes().contains(node)) {
                addHistory("start " + node.getAddress());
                node.start();
            }
        });
    }

    private void partitionNetwork(SimulatedNode target, boolean isOneWay) {
        double companionProbability = random.nextInt(3) * 0.25;
        List<Address> inside = new ArrayList<>();
        List<Address> outside = new ArrayList<>();
        for (SimulatedNode node : cluster.getNodes()) {
            // Some machines are on neither side and reach both.
            if (node == target || random.nextDouble() < companionProbability) {
                inside.add(node.getAddress());
            } else if (random.nextInt(8) > 0) {
                outside.add(node.getAddress());
            }
        }
        SimulatedNetwork network = simulation.getNetwork();
        boolean blocksOutbound = !isOneWay || random.nextBoolean();
        applyTemporarily(
                () -> {
                    network.blockOneWay(blocksOutbound ? inside : List.of(), outside);
                    network.blockOneWay(outside, isOneWay && blocksOutbound ? List.of() : inside);
                },
                network::heal);
    }

    private void degradeNetwork() {
        SimulatedNetwork.Faults faults = new SimulatedNetwork.Faults(
                random.nextDouble(0.2),
                random.nextDouble(0.2),
                random.nextDouble(0.3),
                Duration.ofMillis(random.nextInt(1, 1_000)));
        SimulatedNetwork network = simulation.getNetwork();
        applyTemporarily(() -> network.setFaults(faults), () -> network.setFaults(SimulatedNetwork.Faults.NONE));
    }

    private void slowMachine(SimulatedNode node) {
        List<Consumer<Duration>> delays = List.of(
                node.getDisk()::setLatency,
                node::setComputeDelay,
                delay -> simulation.getNetwork().setExtraDelay(node.getAddress(), delay));
        Consumer<Duration> delay = pickElement(delays);
        applyTemporarily(
                () -> delay.accept(Duration.ofMillis(random.nextInt(5, 300))),
                () -> delay.accept(Duration.ofNanos(200_000)));
    }

    private void jumpClock(SimulatedNode node) {
        if (cluster.getRole(node) == NodeRole.SEQUENCER) {
            skewedSequencer = skewedSequencer == null ? node : skewedSequencer;
            if (skewedSequencer != node) {
                return;
            }
        }
        Duration offset = Duration.ofMillis(random.nextLong(-86_400_000, 86_400_000) >> random.nextInt(16));
        applyTemporarily(() -> node.jumpClock(offset), () -> node.jumpClock(offset.negated()));
    }

    private void loseData(Fault fault, SimulatedNode node) {
        if (!reserveDataLoss(fault, cluster.getRole(node))) {
            addHistory("skipped: beyond the failure model");
        } else if (fault == Fault.DESTROYED_MACHINE) {
            cluster.replaceNode(node);
        } else {
            stopNode(node, SimulatedNode::losePower);
            SimulatedDisk.Snapshot snapshot = diskSnapshots.get(node);
            if (fault == Fault.CORRUPT_FILE) {
                node.getDisk().corruptRandomFile();
            } else if (fault == Fault.ROLLED_BACK_DISK && snapshot != null) {
                node.getDisk().rollBack(snapshot);
            } else {
                node.getDisk().wipe();
            }
        }
    }

    private void loseDiskAtFailover(SimulatedNode leader) {
        List<SimulatedNode> followers = new ArrayList<>(cluster.getNodes(NodeRole.SEQUENCER));
        followers.remove(leader);
        Collections.shuffle(followers, random);
        SimulatedNode forgetful = followers.getLast();
        diskSnapshots.put(forgetful, forgetful.getDisk().takeSnapshot());
        List<Address> lagging = followers.stream()
                .limit(followers.size() / 2)
                .map(SimulatedNode::getAddress)
                .toList();
        applyTemporarily(
                () -> simulation.getNetwork().partition(List.of(leader.getAddress()), lagging),
                simulation.getNetwork()::heal);
        simulation.runFor(Duration.ofMillis(random.nextInt(300)));
        injectFault(pickElement(List.of(Fault.ROLLED_BACK_DISK, Fault.EMPTY_DISK)), forgetful);
        injectFault(pickElement(List.of(Fault.KILL, Fault.PAUSE)), leader);
    }

    private boolean reserveDataLoss(Fault fault, NodeRole role) {
        List<Fault> earlier = dataLosses.computeIfAbsent(role, _ -> new ArrayList<>());
        boolean isAllowed = switch (role) {
            case LOG -> earlier.isEmpty();
            case SEQUENCER ->
                earlier.isEmpty()
                        || (fault == Fault.EMPTY_DISK
                                && earlier.equals(List.of(fault))
                                && cluster.getNodes(role).size() >= 5);
            case WORKER, GATEWAY -> true;
        };
        return isAllowed && earlier.add(fault);
    }

    private void saveDiskSnapshots() {
        if (enabledFaults.contains(Fault.ROLLED_BACK_DISK)) {
            for (SimulatedNode node : cluster.getNodes()) {
                if (random.nextInt(4) == 0) {
                    diskSnapshots.put(node, node.getDisk().takeSnapshot());
                }
            }
        }
    }

    /** Picks each role equally often, and the leader for half of the sequencers' share. */
    private SimulatedNode pickTarget() {
        NodeRole role = pickElement(List.of(NodeRole.values()));
        SimulatedNode target = pickElement(cluster.getNodes(role));
        return role == NodeRole.SEQUENCER && random.nextBoolean()
                ? cluster.findLeader().orElse(target)
                : target;
    }

    private void applyTemporarily(Runnable fault, Runnable undo) {
        fault.run();
        pendingUndos.add(undo);
        simulation.schedule(drawOutage(), () -> runUndo(undo));
    }

    private void runUndo(Runnable undo) {
        if (pendingUndos.remove(undo)) {
            undo.run();
        }
    }

    private Duration drawOutage() {
        return Duration.ofMillis(random.nextLong(MAX_OUTAGE_MILLIS) >> random.nextInt(6));
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void addHistory(String event) {
        history.add("%8d ms  %s".formatted(simulation.getNanos() / 1_000_000, event));
    }
}
