package dev.lockstep.plan.catalog;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import java.util.List;

/** A table or view. All relations share one namespace and one id space, and ids are never reused. */
public sealed interface CatalogRelation permits CatalogTable, CatalogView {
    int id();

    String name();

    List<Column> columns();

    CatalogRelation withName(String newName);

    /** Returns this relation with a column renamed or dropped. */
    CatalogRelation withColumn(int index, Column column);

    default List<DataType> getColumnTypes() {
        return columns().stream().map(Column::type).toList();
    }
}
