package dev.lockstep.gateway.ingest;

import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.SegmentSummary;
import dev.lockstep.change.SegmentValidator;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.gateway.access.Authenticator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.query.write.TableUse;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A segment that is safe to put into the log while its tables meet its needs.
 *
 * @param rowBytes the memory that its inserts take in tables with a primary key, which may be far more than their encoding
 * @param userName the user who must still be allowed to write the tables at the commit, or null for the system
 * @param checkedVersion the catalog version under which that was checked, or 0
 * @param requiredGrants the other grants that the user must still hold at the commit
 * @param sourceId the source that must still exist at the commit, or null
 * @param catalogCheck prevents the commit by throwing a LockstepException for its catalog, on the event loop; or null
 */
public record ValidSegment(
        byte[] bytes,
        int transactionCount,
        List<TableUse> tables,
        long rowBytes,
        @Nullable String userName,
        long checkedVersion,
        Set<Grant> requiredGrants,
        @Nullable Integer sourceId,
        @Nullable Consumer<Catalog> catalogCheck) {
    /** Validators keep their buffers. They are pooled, not thread-local, because HTTP requests run on virtual threads. */
    private static final Queue<SegmentValidator> IDLE_VALIDATORS = new ArrayBlockingQueue<>(16);

    /** A validator whose buffers may have grown beyond this is not pooled. */
    private static final long MAX_POOLED_WORD_COUNT = 1 << 18;

    private static final long INDEX_ENTRY_BYTES = 16;

    public ValidSegment(byte[] bytes, int transactionCount, List<TableDefinition> tables) {
        this(
                bytes,
                transactionCount,
                tables.stream().map(TableUse::forAnyChanges).toList(),
                estimateRowBytes(bytes, tables),
                null,
                0,
                Set.of(),
                null,
                null);
    }

    /** Returns a segment that commits only while the user may write its tables and holds grants. */
    public ValidSegment withUser(String name, Set<Grant> grants) {
        return new ValidSegment(
                bytes, transactionCount, tables, rowBytes, name, 0, Set.copyOf(grants), sourceId, catalogCheck);
    }

    /** Returns a segment that commits only while the source with this id exists. */
    public ValidSegment withSource(int id) {
        return new ValidSegment(
                bytes, transactionCount, tables, rowBytes, userName, 0, requiredGrants, id, catalogCheck);
    }

    /** Returns a segment that commits only under a catalog that check accepts. */
    public ValidSegment withCatalogCheck(Consumer<Catalog> check) {
        return new ValidSegment(
                bytes, transactionCount, tables, rowBytes, userName, 0, requiredGrants, sourceId, check);
    }

    /** Validates a client's segment on the calling thread, against the tables and the user's grants in catalog. */
    public static ValidSegment validate(ChangeSegment segment, Catalog catalog, String userName) {
        return validate(segment, catalog, userName, _ -> {});
    }

    /** Also passes each table to tableCheck, which may throw, before its changes are validated. */
    public static ValidSegment validate(
            ChangeSegment segment, Catalog catalog, String userName, Consumer<CatalogRelation> tableCheck) {
        SegmentValidator validator =
                Objects.requireNonNullElseGet(IDLE_VALIDATORS.poll(), SegmentValidator::forUntrustedInput);
        Map<Integer, TableDefinition> tablesById = new TreeMap<>();
        Function<Integer, TableDefinition> resolver = id -> {
            CatalogRelation relation = catalog.getRelation(id);
            tableCheck.accept(relation);
            return getWritableTable(catalog, userName, relation.name());
        };
        SegmentSummary summary = requireTransaction(validator.validate(
                segment,
                id -> tablesById.computeIfAbsent(id, resolver),
                id -> catalog.getTable(id).getOriginalColumnCount()));
        List<TableUse> uses = TableUse.listUses(validator.getChanges(), catalog);
        uses.forEach(use -> use.checkDeferredDefaults(use.checkTable(catalog), System.currentTimeMillis()));
        List<TableDefinition> tables = List.copyOf(tablesById.values());
        long rowBytes = estimateRowBytes(validator.getChanges(), tables);
        long maxColumnCount = 0;
        for (TableDefinition table : tables) {
            maxColumnCount = Math.max(maxColumnCount, table.columns().size());
        }
        if (summary.changeCount() * maxColumnCount <= MAX_POOLED_WORD_COUNT) {
            IDLE_VALIDATORS.offer(validator);
        }
        return new ValidSegment(
                segment.getBytes(),
                summary.transactionCount(),
                uses,
                rowBytes,
                userName,
                catalog.getVersion(),
                Set.of(),
                null,
                null);
    }

    static ValidSegment validate(ChangeSegment segment, SegmentValidator validator, Catalog catalog) {
        IntFunction<TableDefinition> tables = id -> catalog.getTable(id).definition();
        SegmentSummary summary = requireTransaction(
                validator.validate(segment, tables, id -> catalog.getTable(id).getOriginalColumnCount()));
        List<TableDefinition> written =
                summary.tableIds().stream().sorted().map(tables::apply).toList();
        long rowBytes = estimateRowBytes(validator.getChanges(), written);
        return new ValidSegment(
                segment.getBytes(),
                summary.transactionCount(),
                TableUse.listUses(validator.getChanges(), catalog),
                rowBytes,
                null,
                0,
                Set.of(),
                null,
                null);
    }

    private static long estimateRowBytes(byte[] segment, List<TableDefinition> tables) {
        ChangeList changes = new ChangeList();
        if (tables.stream().anyMatch(TableDefinition::hasPrimaryKey)) {
            ChangeSegment.wrap(segment).appendTo(changes, new ColumnCodec(), new ValuePool());
        }
        return estimateRowBytes(changes, tables);
    }

    private static long estimateRowBytes(ChangeList changes, List<TableDefinition> tables) {
        Set<Integer> keyedIds = tables.stream()
                .filter(TableDefinition::hasPrimaryKey)
                .map(TableDefinition::id)
                .collect(Collectors.toSet());
        return changes.getGroups().stream()
                .filter(group -> group.shape().getKind().isInsert()
                        && keyedIds.contains(group.shape().getTableId()))
                .mapToLong(group -> group.words().getRowCount()
                        * (INDEX_ENTRY_BYTES + (long) Long.BYTES * group.words().getColumnCount()))
                .sum();
    }

    private static SegmentSummary requireTransaction(SegmentSummary summary) {
        if (summary.transactionCount() == 0) {
            throw new LockstepException(ErrorCode.PROTOCOL_VIOLATION, "a segment must hold at least one transaction");
        }
        return summary;
    }

    /** Throws unless the entry's tables and source still exist in catalog, and its user still holds the grants that it needs. */
    static void checkWritable(Catalog catalog, long loginVersion, PendingEntry entry) {
        String userName = entry.userName;
        CatalogUser user = userName == null ? null : catalog.getUser(userName, loginVersion);
        if (entry.checkedVersion == catalog.getVersion()) {
            return;
        }
        Integer sourceId = entry.sourceId;
        if (sourceId != null && catalog.getConnectors().stream().noneMatch(source -> source.id() == sourceId)) {
            throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "the source with id=%d was dropped", sourceId);
        }
        entry.catalogChecks.forEach(check -> check.accept(catalog));
        for (TableUse use : entry.tables) {
            CatalogTable table = use.checkTable(catalog);
            if (userName != null) {
                getWritableTable(catalog, userName, table.name());
            }
        }
        if (user != null) {
            // Dropping a relation removes the grants on it, which does not revoke what was read from it.
            entry.requiredGrants.stream()
                    .filter(grant -> grant.relationId() == Grant.ALL_RELATIONS
                            || catalog.findRelation(grant.relationId()) != null)
                    .forEach(grant -> catalog.checkGrant(user, grant));
        }
    }

    /** Returns the table, or throws unless the user may write it. */
    public static TableDefinition getWritableTable(Catalog catalog, String userName, String tableName) {
        CatalogTable table = catalog.getWritableTable(tableName);
        catalog.checkGrant(Authenticator.requireUser(catalog, userName), new Grant(Privilege.WRITE, table.id()));
        return table.definition();
    }
}
