package dev.lockstep.worker.replay;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.InputSegment;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.TableReplay;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.CorruptStateException;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.checkpoint.GroupManifest;
import dev.lockstep.worker.checkpoint.PartAccess;
import dev.lockstep.worker.checkpoint.PartPipeline;
import dev.lockstep.worker.history.HistoryPage;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.topology.Checkpoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a {@link TableReplay} its checkpoint, and then the log as far as reads ask for. Call it on the event loop. */
final class ShardReplay {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplay.class);
    private static final int READ_AHEAD_PART_COUNT = 4;
    private static final int FETCH_RECORD_COUNT = 256;

    /** The input that a replay holds on the heap at once, give or take a segment. Each shard of a worker may have a replay. */
    private static final long MAX_BATCH_BYTES = 8 << 20;

    private static final Duration FETCH_RETRY_DELAY = Duration.ofMillis(500);

    private final Environment environment;
    private final SequencerClient sequencers;
    private final OutcomeReader outcomes;
    private final SharedInput input;
    private final Executor executor;
    private final PartAccess partAccess;
    private final ObjectClient blobs;

    private long appliedTimestamp;
    private long targetTimestamp;
    private long lastReadMillis;
    private boolean isRestored;
    private boolean isApplying;
    private volatile boolean isClosed;

    /** Why the replay has stopped. Reads get it until the replay is closed for being idle. */
    private volatile @Nullable LockstepException failure;

    /** Confined to {@link #executor}. */
    private @Nullable TableReplay table;

    /** A unit of the replay, which may need a segment's bytes. */
    private record Task(@Nullable BlobSlice slice, BiConsumer<TableReplay, byte[]> action) {}

    /** Starts restoring {@code base}. */
    ShardReplay(
            Environment environment,
            SequencerClient sequencers,
            OutcomeReader outcomes,
            SharedInput input,
            PartAccess partAccess,
            Executor executor,
            ShardConfiguration configuration,
            int tableId,
            Checkpoint base) {
        this.environment = environment;
        this.sequencers = sequencers;
        this.outcomes = outcomes;
        this.input = input;
        this.partAccess = partAccess;
        this.executor = executor;
        this.blobs = new ObjectClient(environment, sequencers.getLogClient());
        this.appliedTimestamp = base.timestamp();
        GroupManifest.readManifests(
                blobs,
                base,
                group -> configuration
                        .getRange()
                        .overlaps(new ShardRange(group, base.manifests().size())),
                groups -> restoreTable(configuration, tableId, GroupManifest.decodeShardManifests(groups.values())));
    }

    /** Returns a page, or throws UNAVAILABLE while the replay is on its way to the request's timestamp. */
    CompletableFuture<ReadPage> readPage(ReadRequest request) {
        if (failure != null) {
            throw failure;
        }
        lastReadMillis = environment.getClock().getMonotonicMillis();
        targetTimestamp = Math.max(targetTimestamp, request.timestamp());
        fetchRecords();
        if (!isRestored || appliedTimestamp < request.timestamp()) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "the table is being rebuilt as of timestamp=%d after a recovery, and has reached timestamp=%d",
                    request.timestamp(),
                    appliedTimestamp);
        }
        CompletableFuture<ReadPage> result = new CompletableFuture<>();
        submitTask(() -> {
            try {
                ReadPage page = getTable().read(request);
                return () -> result.complete(page);
            } catch (LockstepException refusal) {
                return () -> result.completeExceptionally(refusal);
            }
        });
        return result;
    }

    boolean isClosed() {
        return isClosed;
    }

    long getIdleMillis() {
        return environment.getClock().getMonotonicMillis() - lastReadMillis;
    }

    void close() {
        isClosed = true;
        blobs.close();
        partAccess.close();
        executor.execute(this::freeState);
    }

    void freeState() {
        if (table != null) {
            table.close();
            table = null;
        }
    }

    private void restoreTable(ShardConfiguration configuration, int tableId, List<CheckpointManifest> manifests) {
        submitTask(() -> {
            table = new TableReplay(configuration.withPartSource(partAccess), tableId, manifests);
            List<CheckpointManifest.Part> parts = table.getParts();
            return () -> PartPipeline.loadParts(
                    partAccess, parts, READ_AHEAD_PART_COUNT, this::loadPart, this::finishRestore);
        });
    }

    private void loadPart(byte[] bytes, Runnable listener) {
        submitTask(() -> {
            getTable().acceptPart(bytes);
            return listener;
        });
    }

    private void finishRestore() {
        submitTask(() -> {
            getTable().finishRestore();
            return () -> {
                isRestored = true;
                fetchRecords();
            };
        });
    }

    private void fetchRecords() {
        if (isRestored && !isApplying && !isClosed && appliedTimestamp < targetTimestamp) {
            isApplying = true;
            environment.whenComplete(
                    sequencers.fetchRecords(appliedTimestamp, FETCH_RECORD_COUNT),
                    records -> environment.whenComplete(
                            outcomes.readOutcomes(appliedTimestamp),
                            page -> applyRecords(records, page),
                            _ -> retryLater()),
                    _ -> retryLater());
        }
    }

    private void retryLater() {
        environment.getScheduler().schedule(FETCH_RETRY_DELAY, () -> finishBatch(appliedTimestamp));
    }

    private void applyRecords(List<TimestampRecord> records, HistoryPage page) {
        List<TimestampRecord> batch = records.stream()
                .filter(record ->
                        record.previousTimestamp() < targetTimestamp && record.timestamp() <= page.throughTimestamp())
                .toList();
        if (batch.isEmpty()) {
            retryLater();
            return;
        }
        Deque<Task> tasks = new ArrayDeque<>();
        for (int index = 0; index < batch.size(); index++) {
            addTasks(batch.get(index), page.timestamps().get(index).deltas(), tasks);
        }
        runTasks(tasks, batch.getLast().timestamp());
    }

    /** The tasks decode the catalog and the outcomes, which is too slow for the event loop. */
    private static void addTasks(TimestampRecord record, List<ViewDelta> encodedOutcomes, Deque<Task> tasks) {
        StoredCatalog catalog = record.catalog();
        Supplier<Map<Long, WriteOutcome>> outcomes =
                Suppliers.memoize(() -> WriteOutcome.decodeOutcomes(encodedOutcomes));
        tasks.add(new Task(
                null,
                (replay, _) -> replay.beginTimestamp(record.timestamp(), catalog == null ? null : catalog.bytes())));
        int segmentCount = 0;
        for (InputEntry entry : record.entries()) {
            for (BlobSlice slice : entry.chunks()) {
                int order = segmentCount++;
                tasks.add(new Task(
                        slice,
                        (replay, bytes) -> replay.addSegments(
                                List.of(new InputSegment(order, ChangeSegment.wrap(bytes), entry.skipCount())),
                                outcomes.get())));
            }
        }
        tasks.add(new Task(null, (replay, _) -> replay.finishTimestamp()));
    }

    /** Runs {@code tasks}, which end with {@code lastTimestamp}, in batches of bounded input. */
    private void runTasks(Deque<Task> tasks, long lastTimestamp) {
        List<Task> batch = new ArrayList<>();
        List<CompletableFuture<byte[]>> reads = new ArrayList<>();
        for (long sizeBytes = 0; !tasks.isEmpty() && sizeBytes < MAX_BATCH_BYTES; ) {
            batch.add(tasks.removeFirst());
            BlobSlice slice = batch.getLast().slice;
            reads.add(slice == null ? CompletableFuture.completedFuture(new byte[0]) : input.readSlice(slice));
            sizeBytes += slice == null ? 0 : slice.length();
        }
        Runnable continuation =
                tasks.isEmpty() ? () -> finishBatch(lastTimestamp) : () -> runTasks(tasks, lastTimestamp);
        Futures.collectAll(reads)
                .thenAccept(inputs -> submitTask(() -> {
                    for (int index = 0; index < batch.size(); index++) {
                        batch.get(index).action.accept(getTable(), inputs.get(index));
                    }
                    return continuation;
                }));
    }

    private void finishBatch(long timestamp) {
        appliedTimestamp = timestamp;
        isApplying = false;
        fetchRecords();
    }

    /** Runs {@code task} on the replay's thread, and the callback that it returns on the event loop. */
    private void submitTask(Supplier<Runnable> task) {
        if (!isClosed) {
            executor.execute(() -> runTask(task));
        }
    }

    /**
     * Corrupt state closes the replay. The reads in progress time out, and their retries start a new one. Any other exception would
     * recur, so it fails the retries. It must not end the worker, because the read would go on to the other replicas.
     */
    private void runTask(Supplier<Runnable> task) {
        try {
            if (!isClosed && failure == null) {
                environment.getScheduler().execute(task.get());
            }
        } catch (CorruptStateException corruption) {
            LOGGER.error("Discarding the state of a replay: {}", corruption.getMessage());
            isClosed = true;
            environment.getScheduler().execute(this::close);
        } catch (RuntimeException cause) {
            LOGGER.error("A replay has failed", cause);
            failure = new LockstepException(ErrorCode.INTERNAL_ERROR, "rebuilding the table threw " + cause, cause);
        }
    }

    private TableReplay getTable() {
        return requireNonNull(table, "the restore has not begun");
    }
}
