package dev.lockstep.query;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.query.write.WriteTranslator;
import dev.lockstep.sql.statement.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The system table that one CREATE TABLE AS fills over many timestamps, so that no view waits for all its rows. The transaction's
 * DDL then gives it the final name.
 */
public final class StagingTable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StagingTable.class);

    private static final Duration MAX_AGE = Duration.ofHours(1);
    private static final Duration DROP_TIMEOUT = Duration.ofSeconds(1);
    private static final int CHUNKS_PER_PART = 4;

    private final Backend backend;
    private final Waiter waiter;
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final CatalogTable table;
    private CompletableFuture<?> previousPart = CompletableFuture.completedFuture(null);
    private TransactionWriter writer;
    private int chunkCount;

    /** Commits an empty table with the columns and the retention of {@code target}. */
    StagingTable(Backend backend, Waiter waiter, CatalogTable target) {
        this.backend = backend;
        this.waiter = waiter;
        Catalog committed = commitCatalog(
                waiter,
                base -> base.buildNextVersion()
                        .putRelation(copyTable(
                                target,
                                base.getNextId(),
                                Catalog.STAGING_PREFIX + base.getNextId() + "_" + backend.getKnownTimestamp()))
                        .build());
        table = committed.getTable(committed.getNextId() - 1);
        writer = backend.beginTransaction();
    }

    /** Returns the next version of {@code base} without the staging tables that failed gateways have left, or {@code base} if there are none. */
    public static Catalog dropAbandonedTables(Catalog base, long timestamp) {
        return dropTables(
                base,
                base.getTables().stream()
                        .filter(table -> isStaging(table)
                                && Long.parseLong(table.name()
                                                .substring(table.name().lastIndexOf('_') + 1))
                                        < timestamp - MAX_AGE.toMillis())
                        .map(CatalogTable::id)
                        .toList());
    }

    public static boolean isStaging(@Nullable CatalogRelation relation) {
        return relation != null && relation.name().startsWith(Catalog.STAGING_PREFIX);
    }

    /** Saves the rows of a query, and returns their number. */
    long copyRows(RowCursor rows) {
        ChangeShape shape = ChangeShape.forInsert(table.definition());
        long rowCount = WriteTranslator.convertRows(rows, table.definition(), builder.getPool(), words -> {
            builder.addChange(shape, words);
            if (builder.isFull()) {
                uploadChunk(++chunkCount % CHUNKS_PER_PART == 0);
            }
        });
        uploadChunk(true);
        awaitPreviousPart();
        return rowCount;
    }

    /** Returns {@code statement}, which was bound against {@code catalog}, with this table in place of the one that it creates. */
    Statement substituteTable(Catalog catalog, Statement statement) {
        if (!(statement instanceof Statement.CreateTableAs create)) {
            return statement;
        }
        String name = create.insert().table().name();
        if (catalog.findRelation(table.id()) == null) {
            throw WriteFailure.forCatalogConflict(name).toException();
        }
        return new Statement.ChangeCatalog(
                create.creation().commandTag(),
                catalog.buildNextVersion()
                        .putRenamedRelation(copyTable(table, table.id(), name))
                        .build(),
                List.of());
    }

    /** Drops the table unless a commit has given it its final name. It also works after a cancellation. */
    void dropUnlessCommitted() {
        Waiter dropWaiter = new Waiter(QueryResources.PROCESS, "", () -> {});
        dropWaiter.beginStatement(DROP_TIMEOUT.toMillis());
        try {
            commitCatalog(
                    dropWaiter,
                    base -> isStaging(base.findRelation(table.id())) ? dropTables(base, List.of(table.id())) : base);
        } catch (LockstepException failure) {
            LOGGER.info("table={} remains until it is {} old: {}", table.name(), MAX_AGE, failure.getMessage());
        }
    }

    /** Commits a part only once the previous one is published, so that no timestamp has more than one. */
    private void uploadChunk(boolean endsPart) {
        if (!endsPart) {
            waiter.await(writer.appendChunk(builder.buildChunk()));
            return;
        }
        awaitPreviousPart();
        previousPart =
                writer.commit(builder.buildChunk()).thenCompose(timestamp -> backend.isCatalogActive(0, timestamp));
        writer = backend.beginTransaction();
    }

    /** Waits for the last part. Whether or not a failed one was saved, the statement has no effect. */
    private void awaitPreviousPart() {
        try {
            waiter.await(previousPart);
        } catch (LockstepException failure) {
            throw failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
                    ? new LockstepException(
                            ErrorCode.UNAVAILABLE, "the copied rows could not be saved; repeat the statement", failure)
                    : failure;
        }
    }

    /** Commits a change of the newest catalog. Unlike other DDL, it does not wait for the backfills of other sessions. */
    private Catalog commitCatalog(Waiter commitWaiter, UnaryOperator<Catalog> change) {
        while (true) {
            Catalog base = commitWaiter.await(backend.fetchCatalog());
            Catalog next = change.apply(base);
            try {
                if (next.getVersion() != base.getVersion()) {
                    CatalogCommit commit = new CatalogCommit(next);
                    commitWaiter.await(commitWaiter
                            .await(backend.beginTransaction().prepare(new ChangeSegmentBuilder().buildChunk()))
                            .commit(commit));
                }
                return next;
            } catch (LockstepException failure) {
                if (failure.getCode() != ErrorCode.CATALOG_CONFLICT) {
                    throw failure;
                }
            }
        }
    }

    private static Catalog dropTables(Catalog base, List<Integer> tableIds) {
        Catalog.Builder next = base.buildNextVersion();
        tableIds.forEach(next::removeRelation);
        return tableIds.isEmpty() ? base : next.build();
    }

    private static CatalogTable copyTable(CatalogTable table, int id, String name) {
        return new CatalogTable(
                new TableDefinition(id, name, table.columns(), List.of()), table.defaults(), table.retention());
    }
}
