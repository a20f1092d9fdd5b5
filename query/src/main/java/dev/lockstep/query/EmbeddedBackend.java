package dev.lockstep.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.SegmentValidator;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.query.write.TableUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A backend in one process with no durability, for tests. Every commit is a timestamp of its own, one millisecond
 * after the last, and time passes only through commits and {@link #advanceTime}.
 */
public final class EmbeddedBackend implements Backend, AutoCloseable {
    public static final String USER_NAME = "lockstep";

    private LocalEngine engine;
    private final SegmentValidator validator = SegmentValidator.forBoundStatements();
    private Consumer<List<StepOutput>> outputListener = _ -> {};
    private volatile Map<Integer, FailureCause> failedViews = Map.of();
    private final Map<Long, WriteOutcome> writeOutcomes = new HashMap<>();
    private long timestamp;

    public EmbeddedBackend(int shardCount) {
        this(new LocalEngine(shardCount, false), System.currentTimeMillis());
    }

    /** Takes over an engine that has run no step. */
    public EmbeddedBackend(LocalEngine engine, long startTimestamp) {
        this.engine = engine;
        timestamp = startTimestamp;
        CatalogUser user = new CatalogUser(USER_NAME, null, true, List.of());
        runStep(0, List.of(), Catalog.EMPTY.buildNextVersion().putUser(user).build());
    }

    /** Opens a superuser's session. */
    public SqlSession openSession() {
        return new SqlSession(this, USER_NAME);
    }

    /** Passes the outputs of all shards to {@code listener} after each step. */
    public synchronized void setOutputListener(Consumer<List<StepOutput>> listener) {
        outputListener = listener;
    }

    /** Continues on an engine with the same state, such as one restored from a checkpoint, and closes the current one. */
    public synchronized void replaceEngine(UnaryOperator<LocalEngine> replacement) {
        try (LocalEngine previous = engine) {
            engine = replacement.apply(previous);
        }
    }

    public synchronized long getTimestamp() {
        return timestamp;
    }

    /** Runs a step without transactions. */
    public synchronized void advanceTime(long millis) {
        runStep(millis, List.of(), null);
    }

    @Override
    public synchronized Catalog getCachedCatalog() {
        return engine.getActiveCatalog();
    }

    @Override
    public CompletableFuture<Catalog> fetchCatalog() {
        return completedFuture(getCachedCatalog());
    }

    @Override
    public CompletableFuture<Long> commitCatalog(CatalogCommit commit) {
        return callLocked(() -> commitCatalog(commit, List.of()));
    }

    @Override
    public CompletableFuture<Void> awaitCatalogVersion(long version) {
        return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Boolean> isCatalogActive(long version, long snapshotTimestamp) {
        return completedFuture(true);
    }

    @Override
    public CompletableFuture<Runnable> pauseInput() {
        return completedFuture(() -> {});
    }

    @Override
    public CompletableFuture<Snapshot> acquireSnapshot(ReadOptions options) {
        return callLocked(() -> {
            long readTimestamp = options.asOfTimestamp() != null ? options.asOfTimestamp() : timestamp;
            if (readTimestamp > timestamp) {
                throw LockstepException.format(
                        ErrorCode.INVALID_REQUEST, "timestamp=%d is in the future", readTimestamp);
            }
            return new Snapshot(readTimestamp, getCachedCatalog());
        });
    }

    @Override
    public RowScan openScan(Snapshot snapshot, ReadRequest request) {
        return () -> callLocked(() -> new RowScan.Result(readAllPages(request), true));
    }

    @Override
    public TransactionWriter beginTransaction() {
        List<ChangeSegment> chunks = new ArrayList<>();
        return new TransactionWriter() {
            private Consumer<Catalog> catalogCheck = _ -> {};

            @Override
            public void requireCatalog(Consumer<Catalog> check) {
                catalogCheck = check;
            }

            @Override
            public CompletableFuture<Void> appendChunk(ChangeSegment chunk) {
                chunks.add(chunk);
                return CompletableFuture.allOf();
            }

            @Override
            public void setUser(String userName, long loginVersion) {
                // Only a cluster checks the grants again at the commit.
            }

            @Override
            public void requireGrants(Set<Grant> grants) {
                // As in setUser.
            }

            @Override
            public void setCatalog(Catalog pendingCatalog) {
                // The chunks are validated at the commit.
            }

            @Override
            public CompletableFuture<PreparedWrites> prepare(ChangeSegment lastChunk) {
                chunks.add(lastChunk);
                return completedFuture(commit -> callLocked(() -> commitCatalog(commit, chunks)));
            }

            @Override
            public CompletableFuture<Long> commit(ChangeSegment lastChunk) {
                chunks.add(lastChunk);
                return callLocked(() -> {
                    catalogCheck.accept(getCachedCatalog());
                    validateChunks(chunks, getCachedCatalog()).forEach(use -> use.checkTable(getCachedCatalog()));
                    runStep(1, chunks, null);
                    return timestamp;
                });
            }
        };
    }

    @Override
    public CompletableFuture<WriteOutcome> fetchWriteOutcome(long commitTimestamp, long transactionId) {
        return callLocked(() -> requireNonNull(writeOutcomes.remove(transactionId)));
    }

    @Override
    public CompletableFuture<List<ShardStatistics>> fetchStatistics() {
        return callLocked(() -> {
            // No thread runs between the calls, and a session that waits for an index polls this one.
            engine.getShards().forEach(Shard::buildIndexSlice);
            return engine.getShards().stream().map(Shard::getStatistics).toList();
        });
    }

    @Override
    public Map<Integer, FailureCause> getFailedViews() {
        return failedViews;
    }

    @Override
    public synchronized void close() {
        engine.close();
    }

    private long commitCatalog(CatalogCommit commit, List<ChangeSegment> chunks) {
        if (commit.catalog().getVersion() != getCachedCatalog().getVersion() + 1
                || (commit.readTimestamp() != 0 && commit.readTimestamp() != timestamp)) {
            throw commit.createConflictError();
        }
        validateChunks(chunks, commit.catalog());
        runStep(1, chunks, commit.catalog());
        long commitTimestamp = timestamp;
        while (engine.isBackfilling()) {
            advanceTime(1);
        }
        Set<Integer> outdatedViewIds =
                Maps.filterValues(failedViews, FailureCause::isOutdated).keySet();
        if (!outdatedViewIds.isEmpty()) {
            // The other shards hear of a failure at the next timestamp.
            advanceTime(1);
            commitCatalog(new CatalogCommit(ViewRebuilds.upgradeViews(getCachedCatalog(), outdatedViewIds)), List.of());
        }
        return commitTimestamp;
    }

    private List<TableUse> validateChunks(List<ChangeSegment> chunks, Catalog catalog) {
        List<TableUse> uses = new ArrayList<>();
        for (ChangeSegment chunk : chunks) {
            validator.validate(
                    chunk,
                    id -> catalog.getTable(id).definition(),
                    id -> catalog.getTable(id).getOriginalColumnCount());
            uses.addAll(TableUse.listUses(validator.getChanges(), catalog));
        }
        return uses;
    }

    private List<ReadPage> readAllPages(ReadRequest request) {
        List<ReadPage> pages = new ArrayList<>();
        for (Shard shard : engine.getShards()) {
            pages.add(shard.read(request));
            while (!pages.getLast().isLast()) {
                pages.add(shard.read(request.withPosition(pages.getLast().nextPosition())));
            }
        }
        List<ViewError> errors = ViewError.combine(
                pages.stream().flatMap(page -> page.errors().stream()).toList());
        if (!errors.isEmpty()) {
            throw new LockstepException(
                    errors.getFirst().code(), errors.getFirst().getMessage());
        }
        return pages;
    }

    /** Runs a step with segments that are not validated, and a new catalog if it is not null. */
    public synchronized void runStep(long elapsedMillis, List<ChangeSegment> segments, @Nullable Catalog catalog) {
        timestamp += elapsedMillis;
        List<StepOutput> outputs = engine.step(timestamp, segments, catalog);
        failedViews = ViewError.listFailures(
                outputs.stream().flatMap(output -> output.errors().stream()).toList());
        publishOutputs(outputs);
        engine.getShards().forEach(Shard::buildIndexSlice);
    }

    private void publishOutputs(List<StepOutput> outputs) {
        writeOutcomes.putAll(WriteOutcome.decodeOutcomes(outputs.getFirst().deltas()));
        outputs.getFirst().deltas().removeIf(delta -> delta.viewId() == WriteOutcome.VIEW_ID);
        outputListener.accept(outputs);
    }

    private synchronized <T> CompletableFuture<T> callLocked(Supplier<T> action) {
        return CompletableFuture.supplyAsync(action, Runnable::run);
    }
}
