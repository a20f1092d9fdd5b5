package dev.lockstep.worker.replay;

import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.InputSegment;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.StepInput;
import dev.lockstep.dataflow.TableReplay;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.CorruptStateException;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.checkpoint.GroupManifest;
import dev.lockstep.worker.checkpoint.PartAccess;
import dev.lockstep.worker.checkpoint.PartPipeline;
import dev.lockstep.worker.history.HistoryPage;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.storage.BlobAccess;
import dev.lockstep.worker.topology.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a {@link TableReplay} its checkpoint, and then the log as far as reads ask for. Call it on the event loop. */
final class ShardReplay {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplay.class);
    private static final int READ_AHEAD_PART_COUNT = 4;
    private static final int FETCH_RECORD_COUNT = 256;
    private static final long MAX_BATCH_BYTES = 8 << 20;

    /** A replay holds a timestamp's whole input on the heap, and each shard of a worker may have one. */
    private static final long MAX_TIMESTAMP_BYTES =
            Math.max(2 * MAX_BATCH_BYTES, Runtime.getRuntime().maxMemory() / 64);

    private static final Duration FETCH_RETRY_DELAY = Duration.ofMillis(500);

    private final Environment environment;
    private final SequencerClient sequencers;
    private final OutcomeReader outcomes;
    private final SharedInput input;
    private final Executor executor;
    private final BlobAccess blobs;
    private final PartAccess partAccess;

    private long appliedTimestamp;
    private long targetTimestamp;
    private long lastReadMillis;
    private long oversizedTimestamp;
    private boolean isRestored;
    private boolean isApplying;
    private volatile boolean isClosed;

    /** Confined to {@link #executor}. */
    private @Nullable TableReplay table;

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
        this.blobs = new BlobAccess(environment, sequencers.getLogClient());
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
        lastReadMillis = environment.getClock().getMonotonicMillis();
        if (oversizedTimestamp > 0 && request.timestamp() > targetTimestamp) {
            throw LockstepException.format(
                    ErrorCode.TIMESTAMP_COMPACTED,
                    "the table cannot be rebuilt as of timestamp=%d after a recovery, because timestamp=%d has over %d bytes of input",
                    request.timestamp(),
                    oversizedTimestamp,
                    MAX_TIMESTAMP_BYTES);
        }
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
                            page -> readInput(selectBatch(records, page.throughTimestamp()), page),
                            _ -> retryLater()),
                    _ -> retryLater());
        }
    }

    private void retryLater() {
        environment.getScheduler().schedule(FETCH_RETRY_DELAY, () -> finishBatch(appliedTimestamp));
    }

    /** Returns the leading records, through the one that reaches the target or the size limit. */
    private List<TimestampRecord> selectBatch(List<TimestampRecord> records, long maxTimestamp) {
        List<TimestampRecord> batch = new ArrayList<>();
        long sizeBytes = 0;
        for (TimestampRecord record : records) {
            if (record.previousTimestamp() < targetTimestamp
                    && record.timestamp() <= maxTimestamp
                    && sizeBytes < MAX_BATCH_BYTES) {
                long recordBytes = record.entries().stream()
                        .mapToLong(InputEntry::getSizeBytes)
                        .sum();
                if (recordBytes > MAX_TIMESTAMP_BYTES) {
                    oversizedTimestamp = record.timestamp();
                    targetTimestamp = record.previousTimestamp();
                    break;
                }
                batch.add(record);
                sizeBytes += recordBytes;
            }
        }
        return batch;
    }

    private void readInput(List<TimestampRecord> records, HistoryPage page) {
        if (records.isEmpty()) {
            retryLater();
            return;
        }
        Futures.collectAll(records.stream().map(this::readSegments).toList())
                .thenAccept(inputs -> submitTask(() -> {
                    for (int index = 0; index < inputs.size(); index++) {
                        getTable()
                                .applyTimestamp(
                                        inputs.get(index).get(),
                                        WriteOutcome.decodeOutcomes(
                                                page.timestamps().get(index).deltas()));
                    }
                    return () -> finishBatch(records.getLast().timestamp());
                }));
    }

    /** The supplier decodes the catalog, which is too slow for the event loop. */
    private CompletableFuture<Supplier<StepInput>> readSegments(TimestampRecord record) {
        List<CompletableFuture<InputSegment>> segments = new ArrayList<>();
        for (InputEntry entry : record.entries()) {
            for (BlobSlice slice : entry.chunks()) {
                int order = segments.size();
                segments.add(input.readSlice(slice)
                        .thenApply(bytes -> new InputSegment(
                                order, ChangeSegment.wrap(bytes, 0, bytes.length), entry.skipCount())));
            }
        }
        StoredCatalog catalog = record.catalog();
        return Futures.collectAll(segments)
                .thenApply(all -> () -> new StepInput(
                        record.timestamp(), all, catalog == null ? null : CatalogCodec.decode(catalog.bytes())));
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

    /** Corrupt state closes the replay. The reads in progress time out, and their retries start a new one. */
    private void runTask(Supplier<Runnable> task) {
        try {
            if (!isClosed) {
                environment.getScheduler().execute(task.get());
            }
        } catch (CorruptStateException corruption) {
            LOGGER.error("Discarding the state of a replay: {}", corruption.getMessage());
            isClosed = true;
            environment.getScheduler().execute(this::close);
        }
    }

    private TableReplay getTable() {
        return requireNonNull(table, "the restore has not begun");
    }
}
