package dev.lockstep.worker;

import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.worker.checkpoint.CheckpointLoader;
import dev.lockstep.worker.checkpoint.CheckpointLoader.RestoredState;
import dev.lockstep.worker.checkpoint.PartAccess;
import dev.lockstep.worker.checkpoint.RestartHint;
import dev.lockstep.worker.shard.ReplicaSupervisor;
import dev.lockstep.worker.shard.ShardThread;
import dev.lockstep.worker.storage.BlobAccess;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's shards of a layout, from the start of their restore. They only read until a {@link Replica} is attached, so a restore
 * may start before the topology is known.
 */
final class ShardGroup implements ReplicaSupervisor.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardGroup.class);

    private final WorkerContext context;
    private final long generation;
    private final int groupIndex;
    private final Checkpoint checkpoint;
    private final ReplicaSupervisor supervisor;
    private final BlobAccess blobs;
    private final PartAccess parts;
    private final List<ShardThread> threads;

    private ReplicaSupervisor.@Nullable Listener replica;
    private @Nullable Consumer<RestoredState> restoreReceiver;
    private @Nullable RestoredState restoredState;
    private boolean isClosed;

    /** Starts restoring {@code checkpoint}. {@code manifest} is that of a {@link RestartHint}, or null to read it from the log. */
    ShardGroup(WorkerContext context, Layout layout, Checkpoint checkpoint, byte @Nullable [] manifest) {
        this.context = context;
        this.generation = layout.generation();
        this.groupIndex = layout.findGroup(context.messenger().getLocalAddress());
        this.checkpoint = checkpoint;
        supervisor = new ReplicaSupervisor(
                context.getEnvironment(),
                context.coordinator(),
                generation,
                context.configuration().dataflow().semantics(),
                this);
        blobs = new BlobAccess(context.getEnvironment(), context.sequencers().getLogClient());
        parts = context.createPartAccess();
        threads = context.createThreads(layout, groupIndex, parts, supervisor, this::abandonReplica);
        LOGGER.info(
                "Restoring group={} of generation={} at timestamp={}", groupIndex, generation, checkpoint.timestamp());
        ShardRange groupRange = new ShardRange(groupIndex, layout.getGroupCount());
        new CheckpointLoader(blobs, parts, checkpoint, groupRange, threads, this::finishRestore).start(manifest);
    }

    ReplicaSupervisor getSupervisor() {
        return supervisor;
    }

    BlobAccess getBlobs() {
        return blobs;
    }

    PartAccess getParts() {
        return parts;
    }

    List<ShardThread> getThreads() {
        return threads;
    }

    /** Returns whether a replica of {@code layout} that starts from {@code current} can use these shards. */
    boolean isUsableFor(Layout layout, Checkpoint current) {
        return !isClosed
                && current.equals(checkpoint)
                && layout.generation() == generation
                && layout.findGroup(context.messenger().getLocalAddress()) == groupIndex;
    }

    /** Passes the shards' events to {@code listener}, and the restored state to {@code receiver}, never inline. */
    void attachReplica(ReplicaSupervisor.Listener listener, Consumer<RestoredState> receiver) {
        replica = listener;
        restoreReceiver = receiver;
        if (restoredState != null) {
            context.getEnvironment().getScheduler().execute(this::deliverState);
        }
    }

    /** Stops the shards and frees their state. Idempotent. */
    void close() {
        if (!isClosed) {
            isClosed = true;
            blobs.close();
            threads.forEach(thread -> thread.close(context.idleExecutors()::add));
            parts.close();
        }
    }

    /** See {@link ShardThread#freeState}. */
    void freeState() {
        threads.forEach(ShardThread::freeState);
    }

    @Override
    public void resumeShards() {
        if (replica != null) {
            replica.resumeShards();
        }
    }

    @Override
    public void abandonReplica() {
        if (replica != null) {
            replica.abandonReplica();
        }
        close();
    }

    private void finishRestore(RestoredState state) {
        LOGGER.info("Restored group={} of generation={}", groupIndex, generation);
        restoredState = state;
        deliverState();
    }

    private void deliverState() {
        if (!isClosed && restoreReceiver != null && restoredState != null) {
            restoreReceiver.accept(restoredState);
            restoredState = null;
        }
    }
}
