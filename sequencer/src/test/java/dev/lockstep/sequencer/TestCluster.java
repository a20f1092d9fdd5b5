package dev.lockstep.sequencer;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.node.LogNode;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.LogObjectStore;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.WriteLease;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sequencers, log nodes and one client in a simulation. */
final class TestCluster {
    static final Duration TIMEOUT = Duration.ofMinutes(1);
    static final Duration RETENTION = Duration.ofSeconds(20);

    final Simulation simulation;
    final List<SimulatedNode> sequencerMachines = new ArrayList<>();
    final List<SimulatedNode> logMachines = new ArrayList<>();
    final Map<Address, SequencerNode> sequencers = new HashMap<>();
    final Map<Address, LogNode> logNodes = new HashMap<>();
    final Map<Address, @Nullable Address> replacedMembers = new HashMap<>();
    final List<TimestampRecord> records = new ArrayList<>();
    final List<Address> members;
    private final int minLogCopyCount;
    private final Duration timestampInterval;
    SequencerClient client;
    private ObjectClient objects;
    boolean isReportingProgress = true;

    TestCluster(long seed, int logNodeCount) {
        this(seed, 3, logNodeCount);
    }

    TestCluster(long seed, int sequencerCount, int logNodeCount) {
        this(seed, sequencerCount, logNodeCount, Duration.ofMillis(20));
    }

    TestCluster(long seed, int sequencerCount, int logNodeCount, Duration timestampInterval) {
        this.timestampInterval = timestampInterval;
        members = IntStream.range(0, sequencerCount)
                .mapToObj(index -> new Address("sequencer", index))
                .toList();
        minLogCopyCount = logNodeCount;
        simulation = new Simulation(seed);
        members.forEach(address -> sequencerMachines.add(addSequencer(address, null)));
        IntStream.range(0, logNodeCount).forEach(_ -> addLogNode());
        simulation.addNode(new Address("client", 0), environment -> {
            client = new SequencerClient(
                    new Messenger(environment), members, describeNode(environment, NodeRole.GATEWAY));
            objects = new ObjectClient(
                    environment,
                    new LogObjectStore(client.getLogClient()),
                    new WriteLease(environment, client.getLeaseService(), "client", 0, () -> {}));
            client.followRecords(this::handleRecord);
        });
        waitUntil(() ->
                client.getLogClient().getPlacement().getView().members().size() == logNodeCount && !records.isEmpty());
        simulation.runFor(Duration.ofSeconds(1));
    }

    SimulatedNode addSequencer(Address address, @Nullable Address replacedMember) {
        return addSequencer(address, replacedMember, members);
    }

    SimulatedNode addSequencer(Address address, @Nullable Address replacedMember, List<Address> seeds) {
        replacedMembers.put(address, replacedMember);
        Supplier<SequencerConfiguration> configuration = () -> new SequencerConfiguration(
                seeds,
                replacedMembers.get(address),
                3,
                minLogCopyCount,
                timestampInterval,
                RETENTION,
                Duration.ofSeconds(5),
                100);
        return simulation.addNode(
                address,
                environment -> sequencers.put(
                        address,
                        new SequencerNode(
                                new Messenger(environment),
                                configuration.get(),
                                describeNode(environment, NodeRole.SEQUENCER))));
    }

    void addLogNode() {
        Address address = new Address("log", logMachines.size());
        logMachines.add(simulation.addNode(
                address,
                environment -> logNodes.put(
                        address,
                        new LogService(new Messenger(environment), members, describeNode(environment, NodeRole.LOG))
                                .getNode())));
    }

    SimulatedNode getLeaderMachine() {
        return sequencerMachines.stream()
                .filter(machine -> machine.isRunning()
                        && sequencers.get(machine.getAddress()).isLeader())
                .findFirst()
                .orElseThrow();
    }

    SequencerNode getLeader() {
        return sequencers.get(getLeaderMachine().getAddress());
    }

    List<SimulatedNode> getFollowerMachines() {
        SimulatedNode leader = getLeaderMachine();
        return sequencerMachines.stream().filter(machine -> machine != leader).toList();
    }

    /** Returns a new client of this cluster's one write lease. */
    ObjectClient createWriter() {
        return objects.createSibling("test");
    }

    /** Writes input, or else an empty manifest that the write lease retains. */
    BlobId writeBlob(BlobKind kind) {
        return kind == BlobKind.INPUT
                ? waitFor(client.getLogClient().write(new byte[100], kind))
                : writeManifest(createWriter(), List.of());
    }

    BlobId writeManifest(ObjectClient writer, List<BlobId> retainedBlobs) {
        CompletableFuture<ManifestTree> tree = new CompletableFuture<>();
        ManifestTree.EMPTY.writeVersion(
                writer, new ManifestTree.Content(new byte[0], retainedBlobs, List.of()), tree::complete);
        return waitFor(tree).getRoot();
    }

    boolean leaseAsRoot(BlobId manifest) {
        return updateLeases(
                LeaseUpdate.forAddition("root", new Lease(List.of(manifest), BlobRanges.EMPTY), BlobRanges.EMPTY));
    }

    boolean updateLeases(LeaseUpdate update) {
        return waitFor(client.getLeaseService().updateLeases(update));
    }

    InputEntry createEntry(@Nullable String producer, long firstSequence, int transactionCount, int skipCount) {
        return new InputEntry(
                producer,
                firstSequence,
                transactionCount,
                skipCount,
                List.of(new BlobSlice(writeBlob(BlobKind.INPUT), 0, 100)));
    }

    EntryOutcome submitEntry(InputEntry entry) {
        return waitFor(client.submit(List.of(entry), 0)).getFirst();
    }

    long countCopies(BlobId blob) {
        return logMachines.stream()
                .filter(machine -> machine.isRunning()
                        && logNodes.get(machine.getAddress()).containsBlob(blob))
                .count();
    }

    <T> T waitFor(CompletableFuture<T> future) {
        return simulation.runUntilComplete(future, TIMEOUT);
    }

    ErrorCode waitForFailure(CompletableFuture<?> future) {
        return LockstepException.from(waitFor(future.handle((_, failure) -> requireNonNull(failure))))
                .getCode();
    }

    void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, TIMEOUT);
    }

    private void handleRecord(TimestampRecord record) {
        records.add(record);
        if (isReportingProgress) {
            client.reportProgress(record.timestamp());
        }
    }

    private static NodeDescriptor describeNode(Environment environment, NodeRole role) {
        String name = environment.getNetwork().getLocalAddress().toString();
        return new NodeDescriptor(name, role, "", name);
    }
}
