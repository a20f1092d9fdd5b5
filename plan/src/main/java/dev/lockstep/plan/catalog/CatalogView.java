package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.Hashing;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlanCodec;
import dev.lockstep.plan.logical.SortKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A view. A materialized view is maintained and is read through a {@code ViewScan}; the plan of a plain view is inlined
 * into the queries that use it.
 *
 * @param ordering the query's ORDER BY over the view's columns; empty if it has none or sorts on other values
 * @param queryText the defining query as written, with the names and columns that its inputs had then
 * @param dependencyIds the relations that the query names directly, plain views included
 * @param historyRetention how long feed cursors of a materialized view stay valid
 * @param bindingRevision the {@link #BINDING_REVISION} of the release that bound {@code plan}
 * @param inputSchemaHash the {@link #hashInputSchemas} under which {@code queryText} was bound, or 0 if it is unknown
 * @param revision counts the replacements of this view's query, and of those of the views that it reads
 */
public record CatalogView(
        int id,
        String name,
        List<Column> columns,
        boolean materialized,
        LogicalPlan plan,
        List<SortKey> ordering,
        String queryText,
        List<Integer> dependencyIds,
        Duration historyRetention,
        int bindingRevision,
        long inputSchemaHash,
        int revision)
        implements CatalogRelation {
    /** Grows with each release in which the binder gives a query another plan. */
    public static final int BINDING_REVISION = 2;

    public static final Duration DEFAULT_HISTORY_RETENTION = Duration.ofMinutes(10);

    /** Creates a view that this release has bound, whose input schemas are unknown. */
    public CatalogView(
            int id,
            String name,
            List<Column> columns,
            boolean materialized,
            LogicalPlan plan,
            List<SortKey> ordering,
            String queryText,
            List<Integer> dependencyIds,
            Duration historyRetention) {
        this(
                id,
                name,
                columns,
                materialized,
                plan,
                ordering,
                queryText,
                dependencyIds,
                historyRetention,
                BINDING_REVISION,
                0,
                0);
    }

    /** Returns a hash of the names that the view's inputs and their columns have in {@code catalog}. */
    public long hashInputSchemas(Catalog catalog) {
        ByteWriter writer = new ByteWriter();
        for (int dependencyId : dependencyIds) {
            CatalogRelation input = catalog.getRelation(dependencyId);
            writer.writeString(input.name())
                    .writeList(input.columns(), (column, _) -> writer.writeString(column.name()));
        }
        return Hashing.hashBytes(writer.getArray(), 0, writer.getSize());
    }

    /** Returns this view with the schemas that its inputs have in {@code catalog}. */
    public CatalogView withInputSchemas(Catalog catalog) {
        return copyQuery(id, name, columns, historyRetention, hashInputSchemas(catalog), revision);
    }

    /** Returns this definition as the next revision of {@code previous}. */
    public CatalogView toRevisionOf(CatalogView previous) {
        return copyQuery(previous.id, name, columns, historyRetention, inputSchemaHash, previous.revision + 1);
    }

    @Override
    public CatalogView withName(String newName) {
        return copyQuery(id, newName, columns, historyRetention, inputSchemaHash, revision);
    }

    @Override
    public CatalogView withColumn(int index, Column column) {
        List<Column> newColumns = new ArrayList<>(columns);
        newColumns.set(index, column);
        return copyQuery(id, name, List.copyOf(newColumns), historyRetention, inputSchemaHash, revision);
    }

    /** Returns this view with the columns and the plan of {@code bound}, as bound by this release. */
    public CatalogView withBinding(CatalogView bound) {
        return new CatalogView(
                id,
                name,
                bound.columns,
                materialized,
                bound.plan,
                bound.ordering,
                queryText,
                dependencyIds,
                historyRetention,
                BINDING_REVISION,
                bound.inputSchemaHash,
                revision);
    }

    public CatalogView withHistoryRetention(Duration retention) {
        return copyQuery(id, name, columns, retention, inputSchemaHash, revision);
    }

    private CatalogView copyQuery(
            int newId,
            String newName,
            List<Column> newColumns,
            Duration newRetention,
            long newSchemaHash,
            int newRevision) {
        return new CatalogView(
                newId,
                newName,
                newColumns,
                materialized,
                plan,
                ordering,
                queryText,
                dependencyIds,
                newRetention,
                bindingRevision,
                newSchemaHash,
                newRevision);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(id)
                .writeString(name)
                .writeList(columns, Column::writeTo)
                .writeBoolean(materialized);
        LogicalPlanCodec.write(plan, writer);
        writer.writeList(ordering, SortKey::writeTo)
                .writeString(queryText)
                .writeIntList(dependencyIds)
                .writeVarint(historyRetention.toMillis())
                .writeVarint(bindingRevision)
                .writeLong(inputSchemaHash)
                .writeVarint(revision);
    }

    static CatalogView readFrom(ByteReader reader, int formatVersion) {
        return new CatalogView(
                reader.readVarintAsInt(),
                reader.readString(),
                reader.readList(Column::readFrom),
                reader.readBoolean(),
                LogicalPlanCodec.read(reader),
                reader.readList(SortKey::readFrom),
                reader.readString(),
                reader.readIntList(),
                Duration.ofMillis(reader.readVarint()),
                formatVersion >= 3 ? reader.readVarintAsInt() : 1,
                formatVersion >= 4 ? reader.readLong() : 0,
                formatVersion >= 4 ? reader.readVarintAsInt() : 0);
    }
}
