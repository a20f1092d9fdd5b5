package dev.lockstep.simulation.inputlog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.Pools;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.cluster.NodeProcess;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.LogObjectStore;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.WriteLease;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.StoredCodec;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a worker and the workers' coordinator. Each checkpoint shares most objects and pages with the previous one, retains
 * other blobs by range as feed history does, and advances the replay floor. Some attempts are abandoned, or lose their write lease.
 */
final class LogCheckpointer {
    private static final Duration INTERVAL = Duration.ofMillis(400);
    private static final StoredCodec<State> CODEC = StoredCodec.of(State.class);
    private static final String WRITER_NAME = "writer";

    /** The workers' register, which lists all blobs so that the checks do not depend on the manifests. */
    record State(List<BlobId> roots, List<BlobId> objects, List<BlobId> history) {
        static State decode(WorkerState stored) {
            return stored.version() == 0 ? new State(List.of(), List.of(), List.of()) : CODEC.decode(stored.value());
        }

        List<BlobId> listBlobs() {
            return Stream.of(roots, objects, history).flatMap(List::stream).toList();
        }
    }

    private final Environment environment;
    private final SequencerNode sequencer;
    private final InputLogOracle oracle;
    private final Predicate<BlobId> isGarbage;
    private final ObjectStore store;
    private @Nullable WriteLease lease;

    private LogCheckpointer(
            Environment environment, SequencerNode sequencer, InputLogOracle oracle, Predicate<BlobId> isGarbage) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.oracle = oracle;
        this.isGarbage = isGarbage;
        this.store = new LogObjectStore(sequencer.getClient().getLogClient());
    }

    /** {@code isGarbage} tells whether any log node takes a blob for garbage. */
    static void start(
            NodeProcess process, SequencerNode sequencer, InputLogOracle oracle, Predicate<BlobId> isGarbage) {
        Environment environment = process.messenger().getEnvironment();
        environment
                .getScheduler()
                .scheduleRepeating(
                        INTERVAL, new LogCheckpointer(environment, sequencer, oracle, isGarbage)::startCheckpoint);
    }

    /** All leaders use one lease name, so each revokes the write lease of its predecessor. */
    private void startCheckpoint() {
        if (!sequencer.isLeader()) {
            return;
        }
        WorkerState base = sequencer.getWorkerState(Pools.DEFAULT);
        if (lease == null || environment.getRandom().nextInt(20) == 0) {
            lease = new WriteLease(
                    environment,
                    sequencer.getClient().getLeaseService(),
                    WRITER_NAME,
                    base.version(),
                    () -> lease = null);
        }
        ObjectClient client = new ObjectClient(environment, store, lease);
        List<BlobId> roots = State.decode(base).roots;
        environment.whenComplete(
                roots.isEmpty()
                        ? completedFuture(ManifestTree.EMPTY)
                        : ManifestTree.EMPTY.readVersion(store, roots.getFirst()),
                tree -> writeCheckpoint(client, base, tree),
                _ -> {});
    }

    private void writeCheckpoint(ObjectClient client, WorkerState base, ManifestTree baseTree) {
        State previous = State.decode(base);
        replaceBlobs(
                client,
                BlobKind.CHECKPOINT,
                previous.objects,
                objects -> replaceBlobs(client, BlobKind.HISTORY, previous.history, history -> {
                    // The repetitions give the tree several pages.
                    List<BlobId> references = objects.stream()
                            .flatMap(blob -> Collections.nCopies(300, blob).stream())
                            .toList();
                    baseTree.writeVersion(
                            client,
                            new ManifestTree.Content(new byte[1], references, history),
                            tree -> commitCheckpoint(
                                    client, base, new State(List.of(tree.getRoot()), objects, history)));
                }));
    }

    /** Passes on most of {@code previous}, and a new blob. */
    private void replaceBlobs(
            ObjectClient client, BlobKind kind, List<BlobId> previous, Consumer<List<BlobId>> receiver) {
        byte[] data = new byte[environment.getRandom().nextInt(2_000)];
        environment.getRandom().nextBytes(data);
        client.writeObject(data, kind, object -> {
            oracle.observeWrite(object.blobs().getFirst(), data);
            receiver.accept(Stream.concat(
                            previous.stream()
                                    .filter(_ -> environment.getRandom().nextInt(12) > 0),
                            object.blobs().stream())
                    .toList());
        });
    }

    private void commitCheckpoint(ObjectClient client, WorkerState base, State next) {
        LeaseUpdate update = LeaseUpdate.forAddition(
                "checkpoint", new Lease(next.roots, BlobRanges.of(next.history)), client.getWrittenBlobs());
        if (environment.getRandom().nextInt(8) == 0) {
            client.releaseWrites();
            return;
        }
        List<BlobId> garbage = next.listBlobs().stream().filter(isGarbage).toList();
        environment.whenComplete(
                sequencer.compareAndSetWorkerState(
                        Pools.DEFAULT,
                        new WorkerState(base.version() + 1, CODEC.encode(next), oracle.getConsumedTimestamp()),
                        update),
                isCommitted -> {
                    Invariant.REACHABLE_IS_RETAINED.check(
                            !isCommitted || garbage.isEmpty(), "a checkpoint lists the garbage blobs=%s", garbage);
                    client.releaseWrites();
                },
                _ -> client.releaseWrites());
    }
}
