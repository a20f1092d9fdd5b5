package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.sql.parser.QueryText;
import dev.lockstep.sql.query.Namespace.NamedValue;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.QuerySyntax.SelectItem;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Edits a query so that it keeps its meaning when one relation gets new columns or other column names. It expands each {@code *} and
 * qualifies the affected names, as the binder resolves them.
 */
public final class ColumnQualifier {
    private final CatalogRelation altered;
    private final Set<String> newNames = new HashSet<>();
    /** By variable, the columns of the relation that get another name. */
    private final Map<NamedValue, String> renamedColumns = new HashMap<>();

    private final IdentityHashMap<ExpressionSyntax, String> replacements = new IdentityHashMap<>();

    private ColumnQualifier(CatalogRelation relation, CatalogRelation altered) {
        this.altered = altered;
        altered.columns().forEach(column -> newNames.add(column.name()));
        relation.columns().forEach(column -> newNames.remove(column.name()));
    }

    /** Returns the edited {@code queryText}, which is valid in {@code catalog}. {@code altered} has the columns of its relation under any names. */
    public static String editText(String queryText, Catalog catalog, CatalogRelation altered) {
        ColumnQualifier qualifier = new ColumnQualifier(catalog.getRelation(altered.id()), altered);
        return QueryText.replaceColumns(queryText, query -> {
            BindingContext context = new BindingContext(catalog, List.of(), SqlTimeZone.UTC);
            context.setColumnQualifier(qualifier);
            LenientBinding.callLeniently(
                    () -> QueryBinder.bindQuery(query, Scope.createRoot(context, Namespace.EMPTY)));
            return qualifier.replacements;
        });
    }

    /** {@code columns} are the visible ones of {@code relation}. */
    void recordRelation(CatalogRelation relation, List<NamedValue> columns) {
        Iterator<NamedValue> visible = columns.iterator();
        for (int index = 0;
                relation.id() == altered.id() && index < relation.columns().size();
                index++) {
            if (!relation.columns().get(index).isDropped()) {
                NamedValue column = visible.next();
                String newName = altered.columns().get(index).name();
                if (!column.name().equals(newName)) {
                    renamedColumns.put(column, newName);
                }
            }
        }
    }

    void recordName(ColumnName name, Expression value, Scope scope) {
        NamedValue column = new NamedValue(name.name(), value);
        if (renamedColumns.containsKey(column) || newNames.contains(name.name())) {
            replacements.put(name, formatColumn(column, scope));
        }
    }

    /** Must follow the binding of the item's expression, whose outputs are {@code columns}. */
    void recordItem(SelectItem item, List<NamedValue> columns, Scope scope) {
        if (item.expression() instanceof AllColumns
                || (item.expression() instanceof ColumnName && item.alias() == null)) {
            replacements.put(
                    item.expression(),
                    columns.stream().map(column -> formatOutput(column, scope)).collect(Collectors.joining(", ")));
        }
    }

    private String formatOutput(NamedValue column, Scope scope) {
        return formatColumn(column, scope)
                + (renamedColumns.containsKey(column) ? " AS " + QueryText.formatIdentifier(column.name()) : "");
    }

    private String formatColumn(NamedValue column, Scope scope) {
        String name = QueryText.formatIdentifier(renamedColumns.getOrDefault(column, column.name()));
        for (Scope current = scope; current != null; current = current.parent()) {
            for (String alias : new TreeSet<>(current.namespace().tables().keySet())) {
                if (current.getTableColumns(alias).contains(column)) {
                    return QueryText.formatIdentifier(alias) + "." + name;
                }
            }
        }
        return name;
    }
}
