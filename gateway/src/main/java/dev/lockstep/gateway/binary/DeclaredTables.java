package dev.lockstep.gateway.binary;

import com.google.common.collect.ImmutableSet;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableEvolution;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.query.write.TableUse;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** The definitions with which a producer writes. Its changes commit only while none of their names denotes another table or column. */
final class DeclaredTables {
    private static final int MAX_DECLARATION_COUNT = 1 << 16;
    private static final int MAX_COLUMN_COUNT = 1600;

    private final Map<Integer, DeclaredTable> tablesById = new HashMap<>();
    private int declarationCount;
    private volatile PersistentMap<Integer, BitSet> givenColumns = PersistentMap.createEmpty();

    /** The definitions of one table. Thread-safe. */
    private static final class DeclaredTable {
        final int tableId;
        final Set<Long> schemaHashes;

        /** A catalog version that has passed {@link #checkNames}. */
        volatile long checkedVersion;

        DeclaredTable(int tableId, Set<Long> schemaHashes) {
            this.tableId = tableId;
            this.schemaHashes = schemaHashes;
        }

        void checkNames(Catalog catalog) {
            CatalogRelation relation = catalog.findRelation(tableId);
            if (checkedVersion == catalog.getVersion() || relation == null) {
                return;
            }
            if (!(relation instanceof CatalogTable table)
                    || !schemaHashes.stream().allMatch(hash -> isWritableAs(table, hash, catalog))) {
                throw LockstepException.format(
                        ErrorCode.HISTORY_MISMATCH,
                        "the TableDefinition with id=%d is from another cluster or a discarded history, or one of its names now denotes another table or column; call getTable again, and use a new producer",
                        tableId);
            }
            checkedVersion = catalog.getVersion();
        }
    }

    void addDeclaration(Message.DeclareTable declaration) {
        DeclaredTable earlier = tablesById.get(declaration.tableId());
        Set<Long> hashes = earlier == null ? Set.of() : earlier.schemaHashes;
        if (hashes.contains(declaration.schemaHash())) {
            return;
        }
        if (earlier == null) {
            givenColumns = givenColumns.withValue(declaration.tableId(), new BitSet());
        }
        if (++declarationCount > MAX_DECLARATION_COUNT) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "a producer may write at most %d tables", MAX_DECLARATION_COUNT);
        }
        // No table accepts that many definitions, so further ones change no outcome.
        if (hashes.size() <= TableEvolution.MAX_SCHEMA_COUNT + 1) {
            tablesById.put(
                    declaration.tableId(),
                    new DeclaredTable(
                            declaration.tableId(),
                            ImmutableSet.<Long>builder()
                                    .addAll(hashes)
                                    .add(declaration.schemaHash())
                                    .build()));
        }
    }

    void addDeclaration(Message.DeclareColumn declaration) {
        BitSet earlier = givenColumns.get(declaration.tableId());
        if (earlier == null || declaration.columnIndex() < 0 || declaration.columnIndex() >= MAX_COLUMN_COUNT) {
            throw LockstepException.format(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "columnIndex=%d of tableId=%d is no column of a declared table",
                    declaration.columnIndex(),
                    declaration.tableId());
        }
        BitSet columns = (BitSet) earlier.clone();
        columns.set(declaration.columnIndex());
        givenColumns = givenColumns.withValue(declaration.tableId(), columns);
    }

    /** See {@link dev.lockstep.gateway.ingest.ClientStream#givenColumns}. Thread-safe. */
    PersistentMap<Integer, BitSet> getGivenColumns() {
        return givenColumns;
    }

    /** Throws HISTORY_MISMATCH unless the definitions that were declared for {@code tableId} are valid in {@code catalog}. */
    void checkTable(int tableId, Catalog catalog) {
        DeclaredTable table = tablesById.get(tableId);
        if (table != null) {
            table.checkNames(catalog);
        }
    }

    /** Returns a thread-safe {@link #checkTable} of the tables of {@code uses}. */
    Consumer<Catalog> createCheck(List<TableUse> uses) {
        List<DeclaredTable> tables = uses.stream()
                .map(use -> tablesById.get(use.tableId()))
                .filter(Objects::nonNull)
                .toList();
        return catalog -> tables.forEach(table -> table.checkNames(catalog));
    }

    private static boolean isWritableAs(CatalogTable table, long schemaHash, Catalog catalog) {
        return table.definition().computeSchemaHash() == schemaHash
                || table.evolution().earlierSchemas().stream()
                        .filter(schema -> schema.schemaHash() == schemaHash)
                        .anyMatch(schema -> Objects.requireNonNullElse(catalog.findRelation(schema.tableName()), table)
                                        .id()
                                == table.id());
    }
}
