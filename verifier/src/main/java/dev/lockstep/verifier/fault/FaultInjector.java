package dev.lockstep.verifier.fault;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import dev.lockstep.verifier.Polling;
import dev.lockstep.verifier.actor.Context;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.protocol.Gateway;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Injects faults in a seeded order that covers each kind and role before it repeats any, and requires recovery from each. */
public final class FaultInjector {
    private static final Duration RESIZE_TIMEOUT = Duration.ofMinutes(6);
    private static final Duration WORKER_DRAIN_TIMEOUT = Duration.ofMinutes(4);

    private static final int MAX_CHECKPOINT_OFFSET_MILLIS = 200;
    private static final ImmutableList<Fault> NODE_FAULTS =
            ImmutableList.of(Fault.KILL, Fault.PAUSE, Fault.EMPTY_DISK, Fault.OLD_DISK);

    /** Longer than a heartbeat, so that the status no longer describes the time before the fault. */
    private static final Duration SETTLING_DELAY = Duration.ofSeconds(1);

    /** {@code recoveryMillis} runs from the start of the fault until the cluster is healthy, downtime included. */
    public record Result(Fault fault, long recoveryMillis, long maxStallMillis) {}

    private record Step(Fault fault, Node.Role role) {}

    private final LocalCluster cluster;
    private final Context context;
    private final Random random;
    private final Set<Fault> faults;
    private final Duration recoveryTimeout;
    private final NodeFaults nodeFaults;
    private final List<Step> steps = new ArrayList<>();
    private LocalCluster.Status status;

    public FaultInjector(
            LocalCluster cluster, Context context, Random random, Set<Fault> faults, Duration recoveryTimeout)
            throws IOException, InterruptedException {
        this.cluster = cluster;
        this.context = context;
        this.random = random;
        this.faults = faults;
        this.recoveryTimeout = recoveryTimeout;
        this.nodeFaults = new NodeFaults(cluster, random, context.findings());
        this.status = cluster.getStatus();
        var _ = cluster.findUnexpectedExits(status);
    }

    /** Returns once the cluster is healthy again. */
    public Result injectNextFault() throws IOException, InterruptedException, TimeoutException {
        if (steps.isEmpty()) {
            planSteps();
        }
        Step step = steps.removeLast();
        context.findings().logMessage("fault " + step.fault());
        waitUntilHealthy();
        long startNanos = System.nanoTime();
        var _ = context.timing().takeMaxStallMillis();
        injectFault(step);
        Thread.sleep(SETTLING_DELAY);
        waitUntilHealthy();
        context.findings()
                .incrementCount("faults_" + Ascii.toLowerCase(step.fault().name()));
        Result result = new Result(
                step.fault(),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                context.timing().takeMaxStallMillis());
        context.findings()
                .logMessage("recovered after %d ms, longest stall %d ms"
                        .formatted(result.recoveryMillis(), result.maxStallMillis()));
        return result;
    }

    private void injectFault(Step step) throws IOException, InterruptedException, TimeoutException {
        switch (step.fault()) {
            case KILL, PAUSE, EMPTY_DISK, OLD_DISK, CORRUPT_DISK ->
                nodeFaults.injectFault(step.fault(), List.of(pickNode(step.role())));
            case GROUP_LOSS -> nodeFaults.injectFault(Fault.EMPTY_DISK, pickReplicaGroup(_ -> true));
            case DOUBLE -> injectDoubleFault();
            case DURING_CHECKPOINT -> killDuringCheckpoint();
            case DURING_RECOVERY -> killDuringRecovery();
            case RESIZE -> resizeCluster();
            case ROLLING_RESTART -> restartEachNode();
            case RESTORE -> throw new IllegalArgumentException("fault=RESTORE cannot run during the traffic");
            case FULL_RESTART -> nodeFaults.injectFault(Fault.KILL, status.getNodes());
        }
    }

    /** A node that has exited by itself is a failure. */
    public void waitUntilHealthy() throws IOException, InterruptedException, TimeoutException {
        waitForStatus(LocalCluster.Status::isHealthy, recoveryTimeout, "the cluster was healthy");
    }

    private void waitForStatus(Predicate<LocalCluster.Status> condition, Duration timeout, String description)
            throws IOException, InterruptedException, TimeoutException {
        Polling.waitUntil(
                () -> {
                    status = cluster.getStatus();
                    restartExitedNodes();
                    return condition.test(status);
                },
                timeout,
                () -> description + ": " + status.describeHealth());
    }

    private void restartExitedNodes() throws IOException, InterruptedException {
        List<Node> exitedNodes = cluster.findUnexpectedExits(status);
        if (!exitedNodes.isEmpty()) {
            context.findings()
                    .addViolation(Promise.RECOVERY, "nodes=%s have exited by themselves".formatted(exitedNodes));
            cluster.startNodes();
        }
    }

    private void planSteps() {
        for (Fault fault : EnumSet.copyOf(faults)) {
            Arrays.stream(Node.Role.values())
                    .limit(fault.isPerRole() || fault == Fault.DOUBLE ? Node.Role.values().length : 1)
                    .forEach(role -> steps.add(new Step(fault, role)));
        }
        steps.removeIf(step -> step.fault() == Fault.RESTORE);
        Collections.shuffle(steps, random);
    }

    private void injectDoubleFault() throws IOException, InterruptedException {
        Node first = pickAnyNode();
        Node second = pickElement(
                status.getNodes().stream().filter(node -> !node.equals(first)).toList());
        Fault secondFault =
                pickElement(first.getRole() == second.getRole() ? List.of(Fault.KILL, Fault.PAUSE) : NODE_FAULTS);
        nodeFaults.injectFaults(Map.of(first, pickElement(NODE_FAULTS), second, secondFault));
    }

    /** Predicts the next checkpoint from the interval between two. */
    private void killDuringCheckpoint() throws IOException, InterruptedException, TimeoutException {
        long firstTimestamp = waitForCheckpoint();
        long secondTimestamp = waitForCheckpoint();
        long targetTimestamp = 2 * secondTimestamp - firstTimestamp + random.nextInt(MAX_CHECKPOINT_OFFSET_MILLIS);
        Thread.sleep(Math.max(0, targetTimestamp - context.history().getKnownTimestamp()));
        List<Node> nodes = new ArrayList<>(pickReplicaGroup(_ -> true));
        nodes.add(pickNode(random.nextBoolean() ? Node.Role.LOG : Node.Role.SEQUENCER));
        nodeFaults.injectFault(Fault.KILL, nodes);
    }

    private long waitForCheckpoint() throws IOException, InterruptedException, TimeoutException {
        long previousTimestamp = status.getCheckpointTimestamp();
        waitForStatus(
                next -> next.getCheckpointTimestamp() > previousTimestamp,
                recoveryTimeout,
                "a checkpoint was complete");
        return status.getCheckpointTimestamp();
    }

    private void killDuringRecovery() throws IOException, InterruptedException {
        Set<String> groupIds =
                pickReplicaGroup(_ -> true).stream().map(Node::getId).collect(Collectors.toSet());
        Predicate<Node> isInGroup = node -> groupIds.contains(node.getId());
        cluster.killNodes(status.getNodes().stream().filter(isInGroup).toList());
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> restart = executor.submit(() -> {
                cluster.startNodes();
                return null;
            });
            do {
                status = cluster.getStatus();
            } while (!restart.isDone() && !status.getNodes().stream().allMatch(Node::isRunning));
            Thread.sleep(random.nextInt(1_500));
            List<Node> nodes = List.of(
                    pickNode(Node.Role.WORKER), pickNode(random.nextBoolean() ? Node.Role.LOG : Node.Role.SEQUENCER));
            context.findings().logMessage("killing %s while %s restore".formatted(nodes, groupIds));
            cluster.killNodes(nodes);
        }
        // The first start may have failed, because its nodes were killed.
        cluster.startNodes();
    }

    private void resizeCluster() throws IOException, InterruptedException, TimeoutException {

        int groupCount = status.getReplicaGroupCount();
        cluster.startNodes(
                "--workers=" + (countNodes(Node.Role.WORKER) + 2),
                "--log-nodes=" + (countNodes(Node.Role.LOG) + 1),
                "--gateways=" + (countNodes(Node.Role.GATEWAY) + 1));
        context.gateways().add(new Gateway(cluster.getGatewayUrls().getLast(), Optional.empty()));
        waitForStatus(
                next -> next.getReplicaGroupCount() > groupCount && next.isHealthy() && !next.isResizing(),
                RESIZE_TIMEOUT,
                "the cluster had grown");
        drainNode(pickNode(Node.Role.LOG), recoveryTimeout);

        for (Node worker : pickReplicaGroup(Node::isInDefaultPool)) {
            drainNode(worker, WORKER_DRAIN_TIMEOUT);
        }
        waitForStatus(
                next -> next.getReplicaGroupCount() == groupCount && !next.isResizing(),
                RESIZE_TIMEOUT,
                "the cluster had shrunk");
    }

    private void drainNode(Node node, Duration timeout) throws IOException, InterruptedException {
        context.findings().logMessage("draining " + node);
        cluster.drainNode(node, timeout);
    }

    private void restartEachNode() throws IOException, InterruptedException, TimeoutException {
        for (Node node : status.getNodes()) {
            cluster.killNodes(List.of(node));
            cluster.startNodes();
            Thread.sleep(SETTLING_DELAY);
            waitUntilHealthy();
        }
    }

    private long countNodes(Node.Role role) {
        return status.getNodes().stream()
                .filter(node -> node.getRole() == role && node.isInDefaultPool())
                .count();
    }

    private Node pickAnyNode() {
        return pickNode(pickElement(List.of(Node.Role.values())));
    }

    /** Of the sequencers, it prefers the leader. */
    private Node pickNode(Node.Role role) {
        List<Node> nodes = status.getActiveNodes(role);
        Node node = pickElement(nodes);
        return random.nextBoolean()
                ? nodes.stream().filter(Node::isLeader).findFirst().orElse(node)
                : node;
    }

    private List<Node> pickReplicaGroup(Predicate<Node> filter) {
        List<Node> workers = status.getActiveNodes(Node.Role.WORKER).stream()
                .filter(node -> node.getReplicaGroup() >= 0 && filter.test(node))
                .toList();
        Node member = pickElement(workers);
        return workers.stream()
                .filter(node ->
                        node.getPool().equals(member.getPool()) && node.getReplicaGroup() == member.getReplicaGroup())
                .toList();
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
