package dev.lockstep.sql.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.BoundQuery;
import dev.lockstep.sql.query.QueryBinder;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The relations and functions that describe the server: parts of {@code pg_catalog} and {@code information_schema}.
 * They show the catalog at the time of binding, so only ad hoc queries may read the relations.
 */
public final class SystemViews {
    private static final String DATABASE_NAME = "lockstep";
    private static final Map<String, String> FUNCTION_VALUES = Map.of(
            "version",
            "PostgreSQL 15.0 (Lockstep)",
            "current_database",
            DATABASE_NAME,
            "current_catalog",
            DATABASE_NAME,
            "current_schema",
            "public");

    private SystemViews() {}

    /** Finds a relation by its name as written; the schema {@code pg_catalog} is optional. */
    public static @Nullable BoundQuery findRelation(String name, BindingContext context) {
        QuerySyntax query = Definitions.QUERIES.get(name.contains(".") ? name : "pg_catalog." + name);
        return query != null
                ? QueryBinder.bind(query, context)
                : SystemTables.findTable(name, context.getCatalog().withoutRestoredTables());
    }

    /** Finds the value of a function without arguments. */
    public static Optional<Expression> findFunctionValue(String name) {
        return Optional.ofNullable(FUNCTION_VALUES.get(name)).map(value -> new Literal(value, DataType.TEXT));
    }

    /** Parses {@code system-views.sql} on first use. */
    private static final class Definitions {
        private static final Pattern DEFINITION = Pattern.compile("CREATE VIEW (\\S+) AS([^;]+);");
        static final Map<String, QuerySyntax> QUERIES = parseDefinitions();

        private static Map<String, QuerySyntax> parseDefinitions() {
            try {
                return DEFINITION
                        .matcher(
                                Resources.toString(Resources.getResource(SystemViews.class, "system-views.sql"), UTF_8))
                        .results()
                        .collect(Collectors.toMap(match -> match.group(1), match -> parseQuery(match.group(2))));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        private static QuerySyntax parseQuery(String text) {
            return ((StatementSyntax.QueryStatement)
                            SqlParser.parse(text).getFirst().syntax())
                    .query();
        }
    }
}
