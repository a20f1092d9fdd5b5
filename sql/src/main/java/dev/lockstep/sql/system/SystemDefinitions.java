package dev.lockstep.sql.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The system views and functions, which are written in SQL and parsed on first use. */
public final class SystemDefinitions {
    private static final Pattern DEFINITION = Pattern.compile(
            "CREATE (?<kind>VIEW|TABLE|FUNCTION) (?<name>[\\w.]+) ?(?:\\((?<fields>[^)]*)\\))?\\s*(?:AS|RETURN)?(?<body>.*?);\n",
            Pattern.DOTALL);
    private static final Map<String, Supplier<QuerySyntax>> RELATIONS = new HashMap<>();
    private static final Map<Signature, Supplier<SystemFunction>> FUNCTIONS = new HashMap<>();

    /** A column or parameter. The type {@code any} accepts every argument. */
    public record Field(String name, String typeName) {}

    public record SystemFunction(List<Field> parameters, ExpressionSyntax body) {}

    private record Signature(String name, int parameterCount) {}

    static {
        for (String fileName :
                List.of("pg-catalog.sql", "information-schema.sql", "empty-catalogs.sql", "functions.sql")) {
            DEFINITION.matcher(readResource(fileName)).results().forEach(SystemDefinitions::addDefinition);
        }
    }

    private SystemDefinitions() {}

    public static @Nullable SystemFunction findFunction(String name, int argumentCount) {
        Supplier<SystemFunction> function = FUNCTIONS.get(new Signature(name, argumentCount));
        return function == null ? null : function.get();
    }

    static @Nullable QuerySyntax findRelation(String qualifiedName) {
        Supplier<QuerySyntax> query = RELATIONS.get(qualifiedName);
        return query == null ? null : query.get();
    }

    /** A table stands for a catalog without rows. */
    private static void addDefinition(MatchResult match) {
        String name = match.group("name");
        List<Field> fields = Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(Strings.nullToEmpty(match.group("fields")))
                .map(field ->
                        new Field(field.substring(0, field.indexOf(' ')), field.substring(field.indexOf(' ') + 1)))
                .toList();
        switch (match.group("kind")) {
            case "VIEW" -> RELATIONS.put(name, parseLazily(match.group("body")));
            case "TABLE" ->
                RELATIONS.put(
                        name,
                        parseLazily(fields.stream()
                                .map(field -> "NULL::%s AS %s".formatted(field.typeName, field.name))
                                .collect(Collectors.joining(", ", "SELECT ", " WHERE false"))));
            default ->
                FUNCTIONS.put(
                        new Signature(name, fields.size()),
                        Suppliers.memoize(
                                () -> new SystemFunction(fields, SqlParser.parseExpression(match.group("body")))));
        }
    }

    private static Supplier<QuerySyntax> parseLazily(String text) {
        return Suppliers.memoize(() -> ((StatementSyntax.QueryStatement)
                        SqlParser.parse(text).getFirst().syntax())
                .query());
    }

    private static String readResource(String fileName) {
        try {
            return Resources.toString(Resources.getResource(SystemDefinitions.class, fileName), UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
