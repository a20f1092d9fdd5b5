package dev.lockstep.worker.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.ShardControl;
import dev.lockstep.dataflow.ShardRestorer;
import dev.lockstep.dataflow.StepInput;
import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.FailureProposal;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.state.SharedValueSize;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.memory.CorruptStateException;
import dev.lockstep.transport.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that owns one {@link Shard}. Call it on the event loop, where its callbacks also run, except for the
 * receiver of a stage's result: that runs on the shard's thread, and may start the next stage from there.
 *
 * <p>Steps have priority. Reads run between steps: without limit while no step waits, and otherwise for a fraction of the
 * last step's duration, so that they never starve. Checkpoint slices also use the waits between the stages of a step.
 *
 * <p>A stage that needs offloaded rows blocks the thread while they are read. The result of a stage is
 * held back while a failure that the shard has proposed is undecided.
 */
public final class ShardThread {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardThread.class);
    private static final int READ_SHARE_DIVISOR = 5;
    private static final long MIN_READ_NANOS = 500_000;

    private final Environment environment;
    private final Executor executor;
    private final ShardConfiguration configuration;
    private final ReplicaSupervisor supervisor;
    private final Runnable corruptionListener;
    private volatile boolean isStepWaiting;
    private volatile boolean isStageWaiting;
    private volatile boolean isClosed;
    private volatile long shardLeasedTimestamp = ChunkLog.NO_LEASE;

    /** The timestamps of the confirmations that the shard has yet to handle. Confined to the event loop. */
    private final Deque<Long> queuedConfirmations = new ArrayDeque<>();

    // Confined to the shard's thread.
    private final Deque<Runnable> urgentReads = new ArrayDeque<>();
    private final Deque<Runnable> otherReads = new ArrayDeque<>();

    private @Nullable ShardRestorer restorer;
    private @Nullable Shard shard;

    private @Nullable Runnable blockedStage;
    private boolean isInStep;
    private boolean isBuildingIndexes;

    private long stepStartNanos;
    private long readDeadlineNanos;

    /** What a shard hands back after a stage: payloads by destination shard, and the output once the step has ended. */
    public record StageResult(byte[][] outbox, @Nullable FinishedStep finishedStep) {}

    /** A step's output, what is active and logged after it, and the control record that the shard proposes. */
    public record FinishedStep(
            StepOutput output,
            Catalog catalog,
            boolean isBackfilling,
            SemanticsVersion semantics,
            long loggedFailureId,
            VoteChecksum votes,
            long pinnedTimestamp,
            SharedValueSize sharedValueSize,
            ControlRecord proposal) {}

    public ShardThread(
            Environment environment,
            Executor executor,
            ShardConfiguration configuration,
            ReplicaSupervisor supervisor,
            Runnable corruptionListener) {
        this.corruptionListener = corruptionListener;
        this.supervisor = supervisor;
        this.environment = environment;
        this.executor = executor;
        this.configuration = configuration;
    }

    /** Starts {@linkplain ShardRestorer#preloadTables preloading} a checkpoint, and returns the parts to load. */
    public void beginRestore(List<CheckpointManifest> manifests, Consumer<List<CheckpointManifest.Part>> receiver) {
        submitTask(
                () -> {
                    restorer = ShardRestorer.preloadTables(configuration, manifests);
                    return restorer.getParts();
                },
                receiver);
    }

    /** Selects the checkpoint to restore after the preload, and returns its remaining parts. */
    public void continueRestore(List<CheckpointManifest> manifests, Consumer<List<CheckpointManifest.Part>> receiver) {
        submitTask(
                () -> {
                    requireNonNull(restorer).continueWith(manifests);
                    return restorer.getParts();
                },
                receiver);
    }

    /** Loads the next of the returned parts. */
    public void restorePart(byte[] bytes, Runnable listener) {
        execute(() -> {
            if (!isClosed) {
                requireNonNull(restorer).acceptPart(bytes);
                runOnEventLoop(listener);
            }
        });
    }

    /** Creates the shard after the last part, or an empty one if no restore has begun, and returns its active catalog. */
    public void finishRestore(Consumer<Catalog> receiver) {
        submitTask(
                () -> {
                    shard = restorer == null ? new Shard(configuration) : restorer.finish();
                    shard.getControl().setSupervisor(supervisor);
                    shardLeasedTimestamp = shard.getLeasedTimestamp();
                    restorer = null;
                    return shard.getActiveCatalog();
                },
                receiver);
    }

    /** See {@link Shard#confirmCheckpoint}. A step may be in progress. */
    public void confirmCheckpoint(CheckpointManifest manifest) {
        queuedConfirmations.add(manifest.timestamp());
        submitTask(
                () -> {
                    getShard().confirmCheckpoint(manifest);
                    shardLeasedTimestamp = getShard().getLeasedTimestamp();
                    return manifest;
                },
                _ -> queuedConfirmations.remove());
    }

    /** Returns the oldest checkpoint whose parts the shard reads or is about to, or {@link ChunkLog#NO_LEASE}. */
    public long getLeasedTimestamp() {
        return Math.min(
                shardLeasedTimestamp,
                queuedConfirmations.isEmpty() ? ChunkLog.NO_LEASE : queuedConfirmations.element());
    }

    /** Begins a step and runs its stage 0. {@code input} is evaluated on the shard's thread. */
    public void beginStep(Supplier<StepInput> input, Consumer<StageResult> receiver) {
        isStepWaiting = true;
        submitStage(
                () -> {
                    isStepWaiting = false;
                    StepInput stepInput = input.get();

                    isInStep = true;
                    stepStartNanos = environment.getClock().getNanos();
                    getShard().beginStep(stepInput);
                    return getShard().runStage(0, List.of());
                },
                receiver);
    }

    /** Runs a stage after the first, and finishes the step if that stage is the last. */
    public void runStage(int stage, List<byte[]> inbox, Consumer<StageResult> receiver) {
        submitStage(() -> getShard().runStage(stage, inbox), receiver);
    }

    /** Lets a stage that waits for a decision check again. */
    public void resumeStage() {
        execute(this::retryBlockedStage);
    }

    /** Runs {@code task} before any stage that is started later. No stage may be in progress. */
    public void runBeforeNextStep(Consumer<Shard> task) {
        submitTask(
                () -> {
                    task.accept(getShard());
                    return task;
                },
                _ -> {});
    }

    /** Repeats {@code slice}, behind whatever else is queued and also within a step, until it returns a result. */
    public <T> void runSlices(Supplier<Optional<T>> slice, Consumer<T> receiver) {
        execute(() -> {
            if (!isClosed) {
                slice.get()
                        .ifPresentOrElse(
                                result -> runOnEventLoop(() -> receiver.accept(result)),
                                () -> runSlices(slice, receiver));
            }
        });
    }

    /** Runs {@code task} between steps. An exception fails only the future, unless the state is corrupt; after closing, it never completes. */
    public <T> CompletableFuture<T> runRead(Function<Shard, T> task, boolean isUrgent) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> {
            (isUrgent ? urgentReads : otherReads).add(() -> {
                try {
                    T value = task.apply(getShard());
                    runOnEventLoop(() -> result.complete(value));
                } catch (LockstepException refusal) {
                    runOnEventLoop(() -> result.completeExceptionally(refusal));
                } catch (RuntimeException | StackOverflowError cause) {
                    Throwables.throwIfInstanceOf(cause, CorruptStateException.class);
                    LOGGER.error("A read of shard={} has failed", configuration.shardIndex(), cause);
                    runOnEventLoop(() -> result.completeExceptionally(LockstepException.from(cause)));
                }
            });
            runQueuedTasks();
        });
        return result;
    }

    /** Drops all pending work, queues freeing the state, and passes the thread to {@code receiver} for reuse. */
    public void close(Consumer<Executor> receiver) {
        isClosed = true;
        execute(this::freeState);
        receiver.accept(executor);
    }

    /** Frees the state from the calling thread, which is safe only if the shard's thread has stopped. */
    public void freeState() {

        urgentReads.clear();
        otherReads.clear();

        if (restorer != null) {
            restorer.close();
            restorer = null;
        }
        if (shard != null) {
            shard.close();
            shard = null;
        }
    }

    private FinishedStep finishStep() {
        StepOutput output = getShard().finishStep();
        long nowNanos = environment.getClock().getNanos();
        readDeadlineNanos = nowNanos + Math.max(MIN_READ_NANOS, (nowNanos - stepStartNanos) / READ_SHARE_DIVISOR);
        isInStep = false;
        if (!isBuildingIndexes && getShard().isBuildingIndexes()) {
            queueIndexSlice();
        }
        shardLeasedTimestamp = getShard().getLeasedTimestamp();
        ShardControl control = getShard().getControl();
        return new FinishedStep(
                output,
                getShard().getActiveCatalog(),
                getShard().isBackfilling(),
                control.getSemantics(),
                control.getLoggedFailureId(),
                control.getVoteChecksum(),
                getShard().getPinnedTimestamp(),
                getShard().getSharedValueSize(),
                control.proposeControl());
    }

    /** Slices take turns with the reads. After one that has to wait, the next step queues another. */
    private void queueIndexSlice() {
        isBuildingIndexes = true;
        execute(() -> {
            otherReads.add(() -> {
                isBuildingIndexes = false;
                if (getShard().buildIndexSlice()) {
                    queueIndexSlice();
                }
            });
            runQueuedTasks();
        });
    }

    private void retryBlockedStage() {
        Runnable retry = blockedStage;
        blockedStage = null;
        if (retry != null) {
            retry.run();
        }
    }

    private void submitStage(Supplier<byte[][]> attempt, Consumer<StageResult> receiver) {
        isStageWaiting = true;
        execute(() -> attemptStage(attempt, receiver));
    }

    private void attemptStage(Supplier<byte[][]> attempt, Consumer<StageResult> receiver) {
        if (isClosed) {
            return;
        }
        isStageWaiting = false;
        try {
            byte[][] outbox = attempt.get();
            boolean isLast = !getShard().hasNextStage();
            if (!getShard().getControl().completeStage(outbox, isLast)) {
                blockedStage = () -> attemptStage(() -> outbox, receiver);
            } else {
                receiver.accept(new StageResult(outbox, isLast ? finishStep() : null));
                runDeferredOperators();
            }
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError cause) {
            FailureProposal proposal = getShard().getControl().describeCrash(cause);
            if (proposal == null
                    || cause instanceof CorruptStateException
                    || LockstepException.from(cause).getCode() == ErrorCode.DATA_CORRUPTED) {
                throw cause;
            }
            abandonStep(proposal, cause);
        }
        runQueuedTasks();
    }

    /** An unexpected exception may have left shared state inconsistent, so the timestamp must be replayed without the operator. */
    private void abandonStep(FailureProposal proposal, Throwable cause) {
        isClosed = true;
        freeState();
        LOGGER.error("An operator of viewIds={} has crashed", proposal.failure().viewIds(), cause);
        supervisor.reportCrash(proposal);
    }

    /** Overlaps the work for which no other shard waits with the exchange. */
    private void runDeferredOperators() {
        boolean hasWork = true;
        while (hasWork && !isStageWaiting) {
            hasWork = getShard().runDeferredOperator();
        }
    }

    /** Runs {@code task} on the shard's thread. If it finds the state corrupt, no later task uses that. */
    private void execute(Runnable task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (CorruptStateException corruption) {
                if (isClosed) {
                    // Closing has abandoned a read that the task waited for.
                    return;
                }
                LOGGER.error(
                        "Discarding the corrupt state of shard={}: {}",
                        configuration.shardIndex(),
                        corruption.getMessage());
                isClosed = true;
                freeState();
                environment
                        .getMetrics()
                        .counter("lockstep.worker.state.corruptions")
                        .increment();
                environment.getScheduler().execute(corruptionListener);
            }
        });
    }

    private <T> void submitTask(Supplier<T> task, Consumer<T> receiver) {
        execute(() -> {
            if (!isClosed) {
                T value = task.get();
                runOnEventLoop(() -> receiver.accept(value));
                runQueuedTasks();
            }
        });
    }

    private void runQueuedTasks() {

        while (!(urgentReads.isEmpty() && otherReads.isEmpty()) && isInGap()) {
            (urgentReads.isEmpty() ? otherReads : urgentReads).remove().run();
        }
    }

    /** Returns whether the shard is between steps, and the next one may still be delayed. */
    private boolean isInGap() {
        return !isInStep
                && !isClosed
                && (!isStepWaiting || environment.getClock().getNanos() < readDeadlineNanos);
    }

    /** Drops {@code callback} if the shard is closed first. Thread-safe. */
    void runOnEventLoop(Runnable callback) {
        environment.getScheduler().execute(() -> {
            if (!isClosed) {
                callback.run();
            }
        });
    }

    private Shard getShard() {
        return requireNonNull(shard, "the shard has not been restored");
    }
}
