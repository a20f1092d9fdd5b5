package dev.lockstep.sql.parser;

import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.Negation;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ValidatedCommand;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import java.util.ArrayList;
import java.util.List;

/** Parses the statements that have no effect, but whose names must exist. */
record ValidatedCommandParser(TokenStream tokens, QueryParser queries) {
    private static final String OWNER_NAME = "lockstep";

    StatementSyntax parseCreateIndex() {
        tokens.accept("concurrently");
        tokens.accept("if", "not", "exists");
        if (!tokens.isAt("on")) {
            tokens.expectIdentifier();
        }
        tokens.expect("on");
        NamedTable table = parseTable();
        if (tokens.accept("using")) {
            tokens.expectIdentifier();
        }
        List<ExpressionSyntax> expressions = new ArrayList<>(tokens.parseParenthesizedList(this::parseIndexKey));
        if (tokens.accept("include")) {
            expressions.addAll(tokens.parseParenthesizedList(this::parseIndexKey));
        }
        OptionParser.parseWithOptions(tokens);
        if (tokens.accept("tablespace")) {
            tokens.expectIdentifier();
        }
        if (tokens.accept("where")) {
            expressions.add(new Negation(queries.getExpressionParser().parseExpression()));
        }
        return new ValidatedCommand(
                expressions.stream()
                        .<QuerySyntax>map(expression -> SelectSyntax.of(expression, List.of(table)))
                        .toList(),
                new Statement.ChangeCatalog(
                        "CREATE INDEX",
                        null,
                        List.of("CREATE INDEX has no effect: views build the indexes that they need")));
    }

    /** A reader needs no lock, because its snapshot includes the catalog. */
    StatementSyntax parseLock() {
        tokens.accept("table");
        List<QuerySyntax> tables = tokens.parseList(() -> QueryParser.createTableQuery(parseTable(), List.of()));
        if (!tokens.accept("in", "access", "share", "mode")) {
            throw SqlErrors.createUnsupported("LOCK in any mode but ACCESS SHARE");
        }
        tokens.accept("nowait");
        return new ValidatedCommand(tables, new Statement.NoOperation("LOCK TABLE"));
    }

    /** Parses what follows OWNER TO. */
    StatementSyntax parseOwner(String commandTag, String relationName) {
        if (!tokens.expectLabel().equals(OWNER_NAME)) {
            throw SqlErrors.createUnsupported("an owner other than " + OWNER_NAME);
        }
        return new ValidatedCommand(
                List.of(QueryParser.createTableQuery(new NamedTable(relationName, true), List.of())),
                new Statement.NoOperation(commandTag));
    }

    private NamedTable parseTable() {
        tokens.accept("only");
        return new NamedTable(tokens.expectRelationName(), true);
    }

    private ExpressionSyntax parseIndexKey() {
        ExpressionSyntax key = queries.getExpressionParser().parseExpression();
        if (tokens.peek().isIdentifier() && !tokens.isAt("nulls")) {
            tokens.expectRelationName(); // the operator class
        }
        tokens.acceptAny("asc", "desc");
        if (tokens.accept("nulls") && !tokens.accept("first")) {
            tokens.expect("last");
        }
        return key;
    }
}
