package dev.lockstep.sql.query;

import com.google.common.collect.MapMaker;
import dev.lockstep.core.Column;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The SQL text from which a view can be created again. */
public final class ViewText {
    /** Every query of a system catalog needs the definition of every view. Weak keys compare by identity. */
    private static final Map<CatalogView, String> DEFINITIONS =
            new MapMaker().weakKeys().makeMap();

    private ViewText() {}

    /** Returns a query with the rows, order and column names of {@code view}: its own text with the offsets of its times, unless a column list has renamed an output. */
    public static String formatDefinition(CatalogView view, Catalog catalog) {
        String definition = DEFINITIONS.get(view);
        if (definition == null) {
            String text = ZonedConstants.addOffsets(view, catalog);
            definition = hasNamesOfQuery(view, catalog)
                    ? text
                    : "SELECT * FROM (%s) AS %s %s".formatted(text, quoteName(view.name()), formatColumnList(view));
            DEFINITIONS.put(view, definition);
        }
        return definition;
    }

    /** Returns the quoted column names in parentheses, or an empty string for a view without columns. */
    public static String formatColumnList(CatalogView view) {
        return view.columns().isEmpty()
                ? ""
                : view.columns().stream()
                        .map(column -> quoteName(column.name()))
                        .collect(Collectors.joining(", ", "(", ")"));
    }

    public static String quoteName(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    private static boolean hasNamesOfQuery(CatalogView view, Catalog catalog) {
        try {
            return SqlParser.parse(view.queryText()).getFirst().syntax() instanceof QueryStatement statement
                    && listOutputNames(statement.query(), catalog)
                            .equals(view.columns().stream().map(Column::name).toList());
        } catch (LockstepException _) {
            // This release refuses the stored text. A column list is correct for any query.
            return false;
        }
    }

    /** Binds {@code query} only if its syntax does not show the names. */
    private static List<String> listOutputNames(QuerySyntax query, Catalog catalog) {
        if (SelectList.getNamingQuery(query) instanceof SelectSyntax select
                && select.items().stream().noneMatch(item -> item.expression() instanceof AllColumns)) {
            return select.items().stream().map(SelectList::getName).toList();
        }
        BindingContext context = new BindingContext(catalog, List.of(), SqlTimeZone.UTC);
        return QueryBinder.bindQuery(query, Scope.createRoot(context, Namespace.EMPTY))
                .names();
    }
}
