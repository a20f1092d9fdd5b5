package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlanCodec;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.logical.SortKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A view. A materialized view is maintained and is read through a {@code ViewScan}; the plan of a plain view is inlined
 * into the queries that use it.
 *
 * @param ordering the query's ORDER BY over the view's columns; empty if it has none or sorts on other values
 * @param queryText the defining query as written
 * @param dependencyIds the relations that the query names directly, plain views included
 * @param historyRetention how long feed cursors of a materialized view stay valid
 * @param bindingRevision the {@link #BINDING_REVISION} of the release that bound {@code plan}
 * @param zone that of the creating session. It may be null for a view that was created before binding revision 5, if the plan does not depend on it
 *     or was stored before catalog format 4.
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
        @Nullable SqlTimeZone zone)
        implements CatalogRelation {
    /** Grows with each release in which the binder or the optimizer corrects the plan of a query. */
    public static final int BINDING_REVISION = 5;

    public static final Duration DEFAULT_HISTORY_RETENTION = Duration.ofMinutes(10);

    /** Creates a view that this release has bound, in an unknown zone. */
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
                null);
    }

    public boolean hasOldBinding() {
        return bindingRevision < BINDING_REVISION;
    }

    /** Returns this view with a plan that yields the same columns, as bound by this release. */
    public CatalogView withPlan(LogicalPlan newPlan) {
        return new CatalogView(
                id,
                name,
                columns,
                materialized,
                newPlan,
                ordering,
                queryText,
                dependencyIds,
                historyRetention,
                BINDING_REVISION,
                zone);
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
                bound.zone == null ? zone : bound.zone);
    }

    public CatalogView withZone(@Nullable SqlTimeZone newZone) {
        return new CatalogView(
                id,
                name,
                columns,
                materialized,
                plan,
                ordering,
                queryText,
                dependencyIds,
                historyRetention,
                bindingRevision,
                newZone);
    }

    /** Returns this view with other names for itself and its columns. */
    public CatalogView withNames(String newName, List<Column> newColumns) {
        return new CatalogView(
                id,
                newName,
                newColumns,
                materialized,
                plan,
                ordering,
                queryText,
                dependencyIds,
                historyRetention,
                bindingRevision,
                zone);
    }

    /** Returns this view with another text, which names {@code newDependencyIds}. */
    public CatalogView withText(String newQueryText, List<Integer> newDependencyIds) {
        return new CatalogView(
                id,
                name,
                columns,
                materialized,
                plan,
                ordering,
                newQueryText,
                newDependencyIds,
                historyRetention,
                bindingRevision,
                zone);
    }

    public CatalogView withHistoryRetention(Duration retention) {
        return new CatalogView(
                id,
                name,
                columns,
                materialized,
                plan,
                ordering,
                queryText,
                dependencyIds,
                retention,
                bindingRevision,
                zone);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof CatalogView view
                        && listFieldsExceptPlan().equals(view.listFieldsExceptPlan())
                        && LogicalPlans.areEqual(plan, view.plan));
    }

    @Override
    public int hashCode() {
        return listFieldsExceptPlan().hashCode();
    }

    private List<Object> listFieldsExceptPlan() {
        return List.of(
                id,
                name,
                columns,
                materialized,
                ordering,
                queryText,
                dependencyIds,
                historyRetention,
                bindingRevision,
                Optional.ofNullable(zone));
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
                .writeNullable(zone, (value, _) -> writer.writeString(TimeZoneNames.getUnambiguousName(value)));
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
                formatVersion >= 4 ? reader.readNullable(_ -> TimeZoneNames.getZone(reader.readString())) : null);
    }
}
