package dev.lockstep.sql.parser;

import com.google.common.base.Ascii;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.AlterConnector;
import dev.lockstep.sql.syntax.StatementSyntax.AlterOptions;
import dev.lockstep.sql.syntax.StatementSyntax.ColumnSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.CreateConnector;
import dev.lockstep.sql.syntax.StatementSyntax.CreateTable;
import dev.lockstep.sql.syntax.StatementSyntax.CreateView;
import dev.lockstep.sql.syntax.StatementSyntax.DropObjects;
import dev.lockstep.sql.syntax.StatementSyntax.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses CREATE, ALTER and DROP of tables, views, sources and sinks, each after its first keyword. */
final class SchemaParser {
    private static final Map<String, String> UNSUPPORTED_CONSTRAINTS = Map.of(
            "unique", "a UNIQUE constraint",
            "check", "a CHECK constraint",
            "references", "a FOREIGN KEY constraint",
            "foreign", "a FOREIGN KEY constraint",
            "generated", "a generated column",
            "collate", "COLLATE on a column",
            "like", "CREATE TABLE with LIKE");

    private final TokenStream tokens;
    private final QueryParser queries;

    SchemaParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    StatementSyntax parseCreate() {
        if (tokens.accept("or", "replace")) {
            boolean materialized = tokens.accept("materialized");
            tokens.expect("view");
            return parseCreateView(materialized, true);
        }
        ObjectKind kind = parseObjectKind("CREATE");
        return switch (kind) {
            case TABLE -> parseCreateTable();
            case VIEW -> parseCreateView(false, false);
            case MATERIALIZED_VIEW -> parseCreateView(true, false);
            case SOURCE, SINK -> parseCreateConnector(kind);
        };
    }

    StatementSyntax parseDrop() {
        ObjectKind kind = parseObjectKind("DROP");
        boolean ifExists = tokens.accept("if", "exists");
        List<String> names = tokens.parseList(tokens::expectRelationName);
        return new DropObjects(kind, names, ifExists, !tokens.accept("restrict") && tokens.accept("cascade"));
    }

    StatementSyntax parseRefresh() {
        tokens.expect("materialized");
        tokens.expect("view");
        tokens.accept("concurrently");
        String name = tokens.expectRelationName();
        tokens.refuse("WITH NO DATA", "with", "no", "data");
        tokens.accept("with", "data");
        return new StatementSyntax.RefreshView(name);
    }

    StatementSyntax parseComment() {
        tokens.expect("on");
        boolean isColumn = tokens.accept("column");
        ObjectKind kind = isColumn ? ObjectKind.TABLE : parseObjectKind("COMMENT ON");
        if (kind == ObjectKind.SOURCE || kind == ObjectKind.SINK) {
            throw SqlErrors.createUnsupported("COMMENT ON " + kind.getKeywords());
        }
        String name =
                isColumn && !tokens.peek(3).matches(".") ? tokens.expectIdentifier() : tokens.expectRelationName();
        String columnName = null;
        if (isColumn) {
            tokens.expect(".");
            columnName = tokens.expectLabel();
        }
        tokens.expect("is");
        return new StatementSyntax.SetComment(
                kind, name, columnName, tokens.accept("null") ? "" : tokens.expectString());
    }

    StatementSyntax parseAlter() {
        ObjectKind kind = parseObjectKind("ALTER");
        boolean ifExists = tokens.accept("if", "exists");
        tokens.accept("only");
        String name = tokens.expectRelationName();
        if (tokens.accept("owner", "to")) {
            return new ValidatedCommandParser(tokens, queries).parseOwner("ALTER " + kind.getKeywords(), name);
        }
        if (kind != ObjectKind.SOURCE && kind != ObjectKind.SINK) {
            return tokens.peek().matchesAny(AlterationParser.FIRST_KEYWORDS)
                    ? new StatementSyntax.AlterRelation(
                            kind,
                            name,
                            ifExists,
                            new AlterationParser(tokens, this, queries.getExpressionParser()).parseAlterations())
                    : parseAlterOptions(kind, name);
        }
        for (CatalogConnector.Request request : CatalogConnector.Request.values()) {
            if (tokens.accept(Ascii.toLowerCase(request.name()).split("_"))) {
                boolean hasOffsets = request == CatalogConnector.Request.ACCEPT_GAP && tokens.accept("at");
                return new AlterConnector(
                        new AlterOptions(kind, name, Map.of(), List.of()),
                        request,
                        hasOffsets ? tokens.expectString() : "");
            }
        }
        return new AlterConnector(parseAlterOptions(kind, name), CatalogConnector.Request.RETRY, "");
    }

    private AlterOptions parseAlterOptions(ObjectKind kind, String name) {
        if (tokens.isAt("set", "(") && tokens.accept("set")) {
            return new AlterOptions(kind, name, OptionParser.parseOptions(tokens), List.of());
        } else if (tokens.accept("reset")) {
            return new AlterOptions(kind, name, Map.of(), tokens.parseParenthesizedList(tokens::expectLabel));
        }
        throw SqlErrors.createUnsupported(
                "ALTER %s ... %s".formatted(kind.getKeywords(), Ascii.toUpperCase(tokens.expectLabel())));
    }

    private ObjectKind parseObjectKind(String command) {
        for (ObjectKind kind : ObjectKind.values()) {
            if (tokens.accept(Ascii.toLowerCase(kind.name()).split("_"))) {
                return kind;
            }
        }
        String prefix = tokens.accept("unique") ? command + " UNIQUE " : command + " ";
        throw SqlErrors.createUnsupported(prefix + Ascii.toUpperCase(tokens.expectLabel()));
    }

    private StatementSyntax parseCreateTable() {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = tokens.expectRelationName();
        if (!tokens.isAt("(") || tokens.peek(2).matchesAny(Set.of(",", ")"))) {
            return parseCreateTableAs(name, ifNotExists);
        }
        List<ColumnSyntax> columns = new ArrayList<>();
        List<String> primaryKey = new ArrayList<>();
        tokens.expect("(");
        do {
            skipConstraintName();
            if (acceptPrimaryKey(primaryKey)) {
                primaryKey.addAll(tokens.parseParenthesizedList(tokens::expectIdentifier));
            } else {
                columns.add(parseColumn(primaryKey));
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        tokens.refuse("PARTITION BY on a table", "partition", "by");
        return new CreateTable(name, ifNotExists, columns, primaryKey, OptionParser.parseWithOptions(tokens));
    }

    private StatementSyntax parseCreateTableAs(String name, boolean ifNotExists) {
        List<String> columnNames = tokens.parseOptionalIdentifiers();
        Map<String, String> options = OptionParser.parseWithOptions(tokens);
        tokens.expect("as");
        StatementSyntax.QueryStatement query = queries.parseQueryStatement();
        return new StatementSyntax.CreateTableAsSyntax(
                name,
                ifNotExists,
                columnNames,
                options,
                query,
                tokens.accept("with", "data") || !tokens.accept("with", "no", "data"));
    }

    ColumnSyntax parseColumn(List<String> primaryKey) {
        if (!tokens.peek().isIdentifier()) {
            refuseUnsupportedConstraints();
        }
        String name = tokens.expectIdentifier();
        TypeName type = TypeNameParser.parseTypeName(tokens);
        boolean notNull = false;
        ExpressionSyntax defaultValue = null;
        while (true) {
            skipConstraintName();
            refuseUnsupportedConstraints();
            if (acceptPrimaryKey(primaryKey)) {
                primaryKey.add(name);
            } else if (tokens.accept("not", "null")) {
                notNull = true;
            } else if (tokens.accept("default")) {
                defaultValue = queries.getExpressionParser().parseArithmetic();
            } else if (!tokens.accept("null")) {
                return new ColumnSyntax(name, type, notNull, defaultValue);
            }
        }
    }

    private boolean acceptPrimaryKey(List<String> primaryKey) {
        if (tokens.isAt("primary", "key") && !primaryKey.isEmpty()) {
            throw tokens.createSyntaxError("multiple primary keys are not allowed");
        }
        return tokens.accept("primary", "key");
    }

    void skipConstraintName() {
        if (tokens.accept("constraint")) {
            tokens.expectIdentifier();
        }
    }

    private void refuseUnsupportedConstraints() {
        UNSUPPORTED_CONSTRAINTS.forEach((keyword, construct) -> tokens.refuse(construct, keyword));
    }

    private CreateView parseCreateView(boolean materialized, boolean orReplace) {
        boolean ifNotExists = !orReplace && tokens.accept("if", "not", "exists");
        String name = tokens.expectRelationName();
        List<String> columnNames = tokens.parseOptionalIdentifiers();
        Map<String, String> options = OptionParser.parseWithOptions(tokens);
        tokens.expect("as");
        Token first = tokens.peek();
        QuerySyntax query = queries.parseQuery();
        String queryText = tokens.getTextSince(first);
        // A view is always maintained, so the REFRESH that follows in a dump has nothing to do.
        if (!tokens.accept("with", "no", "data")) {
            tokens.accept("with", "data");
        }
        return new CreateView(name, materialized, ifNotExists, orReplace, columnNames, options, query, queryText);
    }

    /** Parses {@code name FROM system [INTO tables]} for a source and {@code name FROM views INTO system} for a sink. */
    private StatementSyntax parseCreateConnector(ObjectKind kind) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = tokens.expectIdentifier();
        tokens.expect("from");
        List<String> relationNames = List.of();
        if (kind == ObjectKind.SINK) {
            relationNames = tokens.parseList(tokens::expectRelationName);
            tokens.expect("into");
        }
        String system = tokens.expectIdentifier();
        if (kind == ObjectKind.SOURCE && tokens.accept("into")) {
            relationNames = tokens.parseList(tokens::expectRelationName);
        }
        return new CreateConnector(
                kind, name, ifNotExists, system, relationNames, OptionParser.parseWithOptions(tokens));
    }
}
