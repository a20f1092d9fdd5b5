package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.ShardStatistics.TableStatistics;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.DefinitionLimits;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.query.write.PendingWrites;
import dev.lockstep.query.write.TableBinding;
import dev.lockstep.sql.binder.TableReplacer;
import dev.lockstep.sql.statement.Statement.ChangeCatalog;
import dev.lockstep.sql.statement.Statement.TableRewrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The DDL of an open transaction, which commits as one catalog version. */
final class PendingCatalog {
    private static final int MAX_ATTEMPT_COUNT = 100;

    /** A check that outlasts the pause of all input this often is too slow for the rate at which its tables change. */
    private static final int MAX_EXPIRED_PAUSE_COUNT = 3;

    private static final long POLL_INTERVAL_MILLIS = 5;

    private static final Set<ErrorCode> BUILD_FAILURES =
            Set.of(ErrorCode.LIMIT_EXCEEDED, ErrorCode.INVALID_REQUEST, ErrorCode.VIEW_DROPPED);

    private static final DefinitionLimits DEFINITION_LIMITS = new DefinitionLimits();

    private final Backend backend;
    private final Waiter waiter;

    private final List<Function<Catalog, ChangeCatalog>> statements = new ArrayList<>();
    private final PlanPreparation preparation;
    private final NotNullChecks notNullChecks;

    /** By the id of a rewritten table, the snapshot from which its rows were copied. */
    private final Map<Integer, Snapshot> copySnapshots = new HashMap<>();

    /** In a transaction with a copy, the committed tables that the statements replaced when they were first bound. */
    private @Nullable List<CatalogTable> replacedTables;

    private final RewriteAttempts rewriteAttempts = new RewriteAttempts();

    /** The pause of all other input that the current attempt has requested. */
    private @Nullable CompletableFuture<Runnable> pause;

    private boolean isCommitted;

    private Catalog base;
    private Catalog catalog;

    /** The snapshot at which the outcomes of the transaction's writes were last checked. */
    private @Nullable Snapshot checkedSnapshot;

    private record CommittedCatalog(Catalog catalog, long timestamp) {}

    PendingCatalog(Backend backend, Waiter waiter) {
        this.backend = backend;
        this.waiter = waiter;
        preparation = new PlanPreparation(backend, waiter);
        notNullChecks = new NotNullChecks(backend, waiter);
        base = waiter.await(backend.fetchCatalog());
        catalog = base;
    }

    /** Returns the catalog with the statements so far. */
    Catalog getCatalog() {
        return catalog;
    }

    /** Returns the committed catalog that the statements follow. */
    Catalog getBase() {
        return base;
    }

    /** Applies a statement, given as a function that binds and authorizes it against any catalog. */
    ChangeCatalog apply(Function<Catalog, ChangeCatalog> statement) {
        ChangeCatalog change = bind(statement);
        statements.add(statement);
        requireSameEffect(change, this::findRewrittenTableId);
        return change;
    }

    /**
     * Makes the last statement conflict if binding it again gives another {@code effect} than {@code change} has. Its rows are copied only
     * after the first binding.
     */
    void requireSameEffect(ChangeCatalog change, Function<ChangeCatalog, Object> effect) {
        Object expected = effect.apply(change);
        statements.add(statements.removeLast().andThen(rebound -> {
            if (!effect.apply(rebound).equals(expected)) {
                throw WriteFailure.forConflict(
                                "concurrent DDL has changed which rows %s must copy".formatted(rebound.commandTag()))
                        .toException();
            }
            return rebound;
        }));
    }

    /** Returns the committed table whose rows {@code change} must copy. */
    private Optional<Integer> findRewrittenTableId(ChangeCatalog change) {
        return Optional.ofNullable(change.rewrite())
                .map(TableRewrite::tableId)
                .filter(id -> base.findRelation(id) != null);
    }

    /**
     * Throws unless the rows satisfy the NOT NULL constraints that the last statement, which followed {@code previous}, has added.
     *
     * @param writes returns the transaction's writes for a further statement
     */
    void checkNewConstraints(Catalog previous, Set<Integer> writtenTableIds, Supplier<PendingWrites> writes) {
        for (NotNullChecks.TableColumn column : notNullChecks.listColumns(previous, catalog)) {
            if (writtenTableIds.contains(column.tableId())) {
                notNullChecks.delegateColumn(column, catalog.getTable(column.tableId()), writes.get());
            } else if (!isUncommitted(column.tableId())) {
                Snapshot snapshot = waiter.await(backend.acquireSnapshot(ReadOptions.STRICT));
                // After concurrent DDL, the commit binds the statement again and checks it then.
                if (base.getTable(column.tableId()).equals(snapshot.catalog().findRelation(column.tableId()))) {
                    notNullChecks.checkColumns(snapshot, List.of(column), catalog, () -> fetchStatistics(snapshot));
                }
            }
        }
    }

    /** Must follow the rollback of the transaction's writes. */
    void forgetWrites() {
        notNullChecks.clearDelegations();
        copySnapshots.clear();
    }

    /** Returns the catalog that the next statement follows. */
    Catalog refreshCatalog() {
        // Without changes, the other statements of the transaction have been bound against the cached catalog.
        Catalog cached = backend.getCachedCatalog();
        if (!hasChanges() && cached.getVersion() > base.getVersion()) {
            rebindStatements(cached);
        }
        return catalog;
    }

    /** Returns whether the statements have replaced a materialized view or one of its inputs. */
    boolean isReplaced(int viewId) {
        return PlanPreparation.listReplacedViewIds(base, catalog).contains(viewId);
    }

    /** Returns {@code plan} with the initial values in place of the columns that the statements have added, and that {@code committed} therefore lacks. */
    LogicalPlan replaceUncommittedColumns(LogicalPlan plan, Catalog committed) {
        return LogicalPlans.transform(plan, node -> {
            if (node instanceof LogicalPlan.TableScan(int id, List<DataType> types)
                    && committed.findRelation(id) instanceof CatalogTable stored
                    && stored.columns().size() < types.size()) {
                return createCommittedScan(catalog.getTable(id), types);
            }
            return node;
        });
    }

    /** Returns a scan of the first columns of {@code table}, which have {@code types}, with the initial values of those that are not committed. */
    LogicalPlan createCommittedScan(CatalogTable table, List<DataType> types) {
        int storedCount = base.getTable(table.id()).columns().size();
        return new LogicalPlan.Project(
                new LogicalPlan.TableScan(table.id(), types.subList(0, storedCount)),
                table.listColumnValues(storedCount).subList(0, types.size()));
    }

    int getStatementCount() {
        return statements.size();
    }

    /** Undoes all but the first {@code count} statements. */
    void truncateStatements(int count) {
        statements.subList(count, statements.size()).clear();
        rebindStatements(base);
    }

    /** Makes the commit depend on the table's rows being those of {@code snapshot}. */
    void recordCopy(int tableId, Snapshot snapshot) {
        checkUnchanged(tableId, snapshot.catalog());
        copySnapshots.merge(
                tableId, snapshot, (first, second) -> first.timestamp() <= second.timestamp() ? first : second);
    }

    RewriteAttempts getRewriteAttempts() {
        return rewriteAttempts;
    }

    /** Applies {@link #recordCopy} to the copied tables that the statements replace, and makes the commit conflict if binding them again replaces others. */
    void recordReplacedSources(TransactionBindings bindings, Snapshot snapshot) {
        if (bindings.getCopiedTableIds().isEmpty()) {
            return;
        }
        replacedTables = listReplacedTables();
        for (CatalogTable table : replacedTables) {
            bindings.checkNoSuccessor(table, snapshot, base);
            if (bindings.getCopiedTableIds().contains(table.id())) {
                recordCopy(table.id(), snapshot);
            }
        }
    }

    /** Returns the committed tables that the statements take their name from, or that of a column, or rows by a stricter retention. */
    private List<CatalogTable> listReplacedTables() {
        List<CatalogTable> tables = new ArrayList<>();
        for (int id : catalog.listChangedTableIds(base)) {
            if (base.findRelation(id) instanceof CatalogTable before
                    && !(catalog.findRelation(id) instanceof CatalogTable after
                            && TableBinding.forAllColumns(before).keepsNames(after)
                            && (after.retention() == null || !after.retention().isStricterThan(before.retention())))) {
                tables.add(before);
            }
        }
        return tables;
    }

    /** Throws a conflict unless the statements, as they are bound now, replace the tables that they did when their rows were copied. */
    private void checkReplacedTables() {
        copySnapshots.forEach((id, source) ->
                TransactionBindings.checkUnchanged(source.catalog().getTable(id), base));
        if (replacedTables != null
                && !Set.copyOf(Lists.transform(replacedTables, CatalogTable::id))
                        .equals(Set.copyOf(Lists.transform(listReplacedTables(), CatalogTable::id)))) {
            throw WriteFailure.forConflict("concurrent DDL has changed which tables the transaction's copy replaces")
                    .toException();
        }
    }

    boolean hasChanges() {
        return catalog.getVersion() != base.getVersion();
    }

    /** Returns whether the statements have assigned the id. In a committed catalog it then means another relation, or none. */
    boolean isUncommitted(int relationId) {
        return relationId >= base.getNextId() || preparation.hasReservedId(base, relationId);
    }

    /** Throws a conflict unless {@code committed} defines a relation as the catalog does on which the statements are based. */
    void checkUnchanged(int relationId, Catalog committed) {
        CatalogRelation relation = base.findRelation(relationId);
        if (relation != null && !relation.equals(committed.findRelation(relationId))) {
            throw WriteFailure.forCatalogConflict(relation.name()).toException();
        }
    }

    /** Commits DDL without writes, waits until it is active, and returns the timestamp of the commit. */
    long commit() {
        try {
            CommittedCatalog committed = discardPlanOnFailure(
                    () -> commitWithRetries(null, next -> new CommittedCatalog(next, commitDefinitions(next))));
            awaitDefinitions(committed.catalog);
            return committed.timestamp;
        } catch (LockstepException failure) {
            // The failure of a lone statement's backfill or move is that statement's outcome.
            throw statements.size() == 1 && BUILD_FAILURES.contains(failure.getCode())
                    ? failure
                    : describeFailure(failure);
        }
    }

    /** Any other error than OUTCOME_UNKNOWN tells the client that the transaction has no effect. */
    private LockstepException describeFailure(LockstepException failure) {
        return isCommitted ? CommitFailures.createPartialFailure("the transaction has committed", failure) : failure;
    }

    private void awaitDefinitions(Catalog committed) {
        CompletableFuture<Void> activation = backend.awaitCatalogChange(base, committed)
                .thenCompose(_ -> PoolChanges.awaitViews(backend, base, committed));
        if (statements.size() == 1) {
            ViewRebuilds.watchBackfill(backend, waiter, base, committed, activation);
        }
        waiter.awaitCommit(activation);
        if (statements.size() == 1) {
            ViewRebuilds.checkBuiltView(backend, waiter, base, committed);
            ViewRebuilds.checkNotDropped(backend, waiter, base, committed);
        }
        ViewRebuilds.awaitRebuilds(backend, waiter, committed.getVersion());
        IndexBuilds.awaitIndexes(backend, waiter, base, committed);
    }

    /**
     * Commits the DDL and {@code writes} in one record, waits until the DDL is active, and returns the timestamp.
     *
     * @param writeCheck throws unless the writes may follow a committed catalog
     * @param repeater null unless all writes result from the DDL; it discards them, and applies the statements again
     */
    long commitWithWrites(
            PendingWrites writes,
            Consumer<Catalog> writeCheck,
            @Nullable Snapshot readSnapshot,
            @Nullable Consumer<List<Function<Catalog, ChangeCatalog>>> repeater) {
        try {
            return discardPlanOnFailure(() -> {
                while (true) {
                    try {
                        return commitAndAwaitWrites(writes, writeCheck, readSnapshot);
                    } catch (LockstepException failure) {
                        if (repeater == null || isCommitted || !rewriteAttempts.allowsRepetition(failure)) {
                            throw failure;
                        }
                    }
                    repeater.accept(removeStatements());
                }
            });
        } catch (LockstepException failure) {
            throw describeFailure(failure);
        } finally {
            resumeInput();
        }
    }

    /** Prepares another copy of the rewritten tables, which must have kept their definitions, and returns the statements. A prepared plan stays. */
    private List<Function<Catalog, ChangeCatalog>> removeStatements() {
        resumeInput();
        if (rewriteAttempts.beginRepetition()) {
            pauseInput();
        }
        List<Function<Catalog, ChangeCatalog>> removed = List.copyOf(statements);
        statements.clear();
        rebindStatements(waiter.await(backend.fetchCatalog()));
        checkReplacedTables();
        checkedSnapshot = null;
        return removed;
    }

    private void pauseInput() {
        if (pause == null) {
            pause = backend.pauseInput();
        }
        waiter.await(pause);
    }

    private void resumeInput() {
        if (pause != null) {
            pause.thenAccept(Runnable::run);
            pause = null;
        }
    }

    private long commitAndAwaitWrites(
            PendingWrites writes, Consumer<Catalog> writeCheck, @Nullable Snapshot readSnapshot) {
        List<TableDefinition> tables = writes.getWrittenTableIds().stream()
                .map(id -> catalog.getTable(id).definition())
                .toList();
        Set<Integer> newTableIds = Set.copyOf(Sets.filter(writes.getWrittenTableIds(), this::isUncommitted));
        AtomicReference<Catalog> committed = new AtomicReference<>();
        long timestamp = writes.commitWithCatalog(
                catalog,
                prepared -> commitWithRetries(writes, next -> {
                    committed.set(next);
                    tables.forEach(table -> checkWritable(table, newTableIds.contains(table.id()), next));
                    writeCheck.accept(base);
                    checkReplacedTables();
                    boolean readsExpiringRows = tables.stream()
                            .anyMatch(table -> base.findRelation(table.id()) instanceof CatalogTable stored
                                    && stored.retention() != null);
                    return commitCheckedWrites(writes, prepared, next, readsExpiringRows, readSnapshot);
                }));

        waiter.awaitCommit(backend.awaitCatalogChange(base, requireNonNull(committed.get())));
        waiter.awaitCommit(PoolChanges.awaitViews(backend, base, requireNonNull(committed.get())));
        IndexBuilds.awaitIndexes(backend, waiter, base, requireNonNull(committed.get()));
        return timestamp;
    }

    private long commitDefinitions(Catalog next) {
        awaitLongBackfill(next);
        return notNullChecks.listColumns(base, next).isEmpty()
                ? waiter.awaitCommit(backend.commitCatalog(new CatalogCommit(next)))
                : commitDuringPause(next, false, (_, commit) -> backend.commitCatalog(commit));
    }

    /** Returns the next version with its plan, once the workers have prepared that if they must. */
    private Catalog planNextVersion(Set<Integer> writtenTableIds) {
        while (true) {
            List<Integer> suspendedIds = PlanPreparation.listReplacedViewIds(base, catalog).stream()
                    .filter(backend.getFailedViews()::containsKey)
                    .toList();
            Catalog bound = catalog.withRebuiltViews(suspendedIds).withVersion(base.getVersion() + 1);
            // A prepared plan runs before the commit, and so cannot rely on a new constraint.
            Catalog relaxed = bound;
            for (NotNullChecks.TableColumn column : notNullChecks.listColumns(base, bound)) {
                CatalogTable table = relaxed.getTable(column.tableId());
                relaxed = relaxed.withTables(List.of(table.withColumn(
                        column.columnIndex(),
                        table.columns().get(column.columnIndex()).withNullable(true))));
            }
            Catalog planned = Optimizer.attachPlan(relaxed);
            Catalog next = planned.withTables(Lists.transform(relaxed.listChangedTableIds(bound), bound::getTable))
                    .withPhysicalPlan(planned.getPhysicalPlan(), planned.getViewGroups());
            DefinitionLimits.checkShardHeap(base, next, backend.getShardHeapBytes());
            PoolChanges.checkPools(backend, waiter, base, next);
            ColdScans.checkCatalogChange(backend, waiter, base, next);
            waiter.checkCanceled();
            if (preparation.tryComplete(base, next, writtenTableIds)) {
                return preparation.adoptPlan(base, next);
            }
            rebindStatements(waiter.await(backend.fetchCatalog()));
        }
    }

    /**
     * A new view restarts the backfill of a view whose operators it shares, so a stream of them would keep that from ending. The commit would wait for its end
     * anyway. A change that drops or replaces a view of that backfill does not wait, because the view may be what makes it slow.
     */
    private void awaitLongBackfill(Catalog next) {
        backend.findVersionBeforeLongBackfill().ifPresent(activeVersion -> {
            if (next.listDroppedRelations(base).stream()
                    .noneMatch(relation -> relation instanceof CatalogView view
                            && view.materialized()
                            && base.getCreationVersion(view.id()) > activeVersion)) {
                PhysicalPlan plan = next.getPhysicalPlan(Pools.DEFAULT);
                PhysicalPlan added = plan.selectViews(next.listChangedViews(base).stream()
                        .map(CatalogView::id)
                        .filter(id -> next.getCreationVersion(id) == next.getVersion())
                        .toList());
                for (CatalogView view : base.getMaterializedViews()) {
                    if (base.getCreationVersion(view.id()) > activeVersion
                            && plan.selectViews(List.of(view.id())).nodes().stream()
                                    .anyMatch(node -> added.findNode(node.fingerprint()) != null)) {
                        waiter.await(backend.awaitView(base, view.id(), null));
                    }
                }
            }
        });
    }

    private <T> T discardPlanOnFailure(Supplier<T> commit) {
        try {
            return commit.get();
        } catch (RuntimeException failure) {
            preparation.discardPlan();
            throw failure;
        }
    }

    /** Plans the dataflow and passes the catalog to {@code committer}. After a concurrent change, it binds the statements again. */
    private <T> T commitWithRetries(@Nullable PendingWrites writes, Function<Catalog, T> committer) {
        int expiredPauseCount = 0;
        for (int attempt = 1; ; attempt++) {
            Catalog planned = planNextVersion(writes == null ? Set.of() : writes.getWrittenTableIds());
            Catalog next = writes == null && RetentionChanges.hasNoOtherEffect(base, planned, statements.size())
                    ? RetentionChanges.addRamps(backend, waiter, base, planned)
                    : planned;
            try {
                T result = committer.apply(next);
                isCommitted = true;
                waiter.awaitCommit(backend.awaitWriteCatalogs());
                RetentionChanges.awaitRamps(backend, waiter, base, next);
                return result;
            } catch (LockstepException failure) {
                if (isCommitted || failure.getCode() != ErrorCode.CATALOG_CONFLICT || attempt == MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
                catalog = waiter.await(backend.fetchCatalog());
                if (catalog.getVersion() == base.getVersion() && ++expiredPauseCount == MAX_EXPIRED_PAUSE_COUNT) {
                    throw failure;
                }
            }
            rebindStatements(catalog);
        }
    }

    private void rebindStatements(Catalog newBase) {
        base = newBase;
        catalog = preparation.offerReservedIds(newBase);
        statements.forEach(this::bind);
    }

    /** Binding again gives a new table another id if a concurrent transaction has taken its own. */
    private void checkWritable(TableDefinition table, boolean isNew, Catalog next) {
        if (!next.hasTable(table) || isNew != isUncommitted(table.id())) {
            throw WriteFailure.forCatalogConflict(table.name()).toException();
        }
        if (base.findRelation(table.id()) != null) {
            base.getWritableTable(base.getRelation(table.id()).name());
        }
    }

    /**
     * The workers must not abort writes whose DDL is committed. So their outcomes are checked here, and they commit only if
     * nothing else was written since.
     */
    private long commitCheckedWrites(
            PendingWrites writes,
            TransactionWriter.PreparedWrites prepared,
            Catalog next,
            boolean readsExpiringRows,
            @Nullable Snapshot readSnapshot) {
        if (!writes.hasPreconditions(base)
                && copySnapshots.isEmpty()
                && notNullChecks.listColumns(base, next).isEmpty()) {
            writes.checkPreconditions(new Snapshot(0, base));
            return waiter.awaitCommit(prepared.commit(new CatalogCommit(next)));
        }
        return commitDuringPause(next, readsExpiringRows, (snapshot, commit) -> {
            copySnapshots.forEach((tableId, source) -> {
                if (!listNewerTables(Set.of(tableId), snapshot, TableStatistics::changeTimestamp, source)
                        .isEmpty()) {
                    throw WriteFailure.forConflict("table \"%s\" was written after the transaction had copied it"
                                    .formatted(
                                            source.catalog().getTable(tableId).name()))
                            .toException();
                }
            });
            // The vote cannot check the locks of single rows, because it must not abort.
            if (readSnapshot != null
                    && !listNewerTables(
                                    writes.getLockedTableIds(), snapshot, TableStatistics::lockTimestamp, readSnapshot)
                            .isEmpty()) {
                throw WriteFailure.ROW_CONFLICT.toException();
            }
            // A check that has outlasted its pause still holds if its rows have not changed.
            if (checkedSnapshot == null
                    || checkedSnapshot.catalog().getVersion() != base.getVersion()
                    || !writes.keepsPreconditions(
                            snapshot,
                            checkedSnapshot.timestamp(),
                            listNewerTables(
                                    writes.getWrittenTableIds(),
                                    snapshot,
                                    TableStatistics::changeTimestamp,
                                    checkedSnapshot))) {
                writes.checkPreconditions(snapshot);
            }
            checkedSnapshot = snapshot;
            return prepared.commit(commit);
        });
    }

    /** Pauses all other input, checks the new constraints at a snapshot, and lets {@code committer} commit on condition that it is still the newest. */
    private long commitDuringPause(
            Catalog next,
            boolean readsExpiringRows,
            BiFunction<Snapshot, CatalogCommit, CompletableFuture<Long>> committer) {
        try {
            pauseInput();
            Snapshot snapshot = waiter.await(backend.acquireSnapshot(ReadOptions.STRICT));
            CatalogCommit commit = new CatalogCommit(next, snapshot.timestamp(), readsExpiringRows);
            if (snapshot.catalog().getVersion() != base.getVersion()) {
                throw commit.createConflictError();
            }
            notNullChecks.checkColumns(
                    snapshot,
                    notNullChecks.listColumns(base, next),
                    next,
                    Suppliers.memoize(() -> fetchStatistics(snapshot)));
            return waiter.awaitCommit(committer.apply(snapshot, commit));
        } finally {
            resumeInput();
        }
    }

    /** Returns the committed tables whose {@code eventTimestamp}, as of {@code snapshot}, may be after that of {@code earlier}. */
    private Set<Integer> listNewerTables(
            Set<Integer> tableIds,
            Snapshot snapshot,
            ToLongFunction<TableStatistics> eventTimestamp,
            Snapshot earlier) {
        if (tableIds.isEmpty()) {
            return Set.of();
        }

        Set<Integer> newerIds = new HashSet<>();
        for (ShardStatistics shard : fetchStatistics(snapshot)) {
            for (int id : tableIds) {
                TableStatistics table = shard.tables().get(id);
                if (!isUncommitted(id) && (table == null || eventTimestamp.applyAsLong(table) > earlier.timestamp())) {
                    newerIds.add(id);
                }
            }
        }
        return newerIds;
    }

    /** Returns the statistics of all shards as of {@code snapshot} or later. */
    private List<ShardStatistics> fetchStatistics(Snapshot snapshot) {
        List<ShardStatistics> shards = waiter.await(backend.fetchStatistics());
        while (shards.stream().anyMatch(shard -> shard.timestamp() < snapshot.timestamp())) {
            waiter.await(new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
            shards = waiter.await(backend.fetchStatistics());
        }
        return shards;
    }

    private ChangeCatalog bind(Function<Catalog, ChangeCatalog> statement) {
        ChangeCatalog change = statement.apply(catalog);
        if (change.catalog() != null) {
            Catalog next = change.catalog();
            if (change.rewrite() != null) {
                int id = change.rewrite().tableId();
                next = base.findRelation(id) == null
                        ? next.withTables(List.of(next.getTable(id).toNewTable(id)))
                        : TableReplacer.replaceTable(next, id);
            }
            DEFINITION_LIMITS.checkGrowth(catalog, next);
            catalog = next;
        }
        return change;
    }
}
