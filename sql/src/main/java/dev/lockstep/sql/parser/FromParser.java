package dev.lockstep.sql.parser;

import com.google.common.base.Ascii;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.TableSyntax;
import dev.lockstep.sql.syntax.TableSyntax.AliasedTable;
import dev.lockstep.sql.syntax.TableSyntax.DerivedTable;
import dev.lockstep.sql.syntax.TableSyntax.JoinType;
import dev.lockstep.sql.syntax.TableSyntax.JoinedTable;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import dev.lockstep.sql.syntax.TableSyntax.TableFunction;
import java.util.List;
import java.util.Set;

/** Parses the items of a FROM clause. */
final class FromParser {
    private static final Set<String> JOIN_STARTS = Set.of("join", "inner", "left", "right", "full", "cross", "natural");

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final QueryParser queries;

    FromParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.queries = queries;
    }

    TableSyntax parseTable() {
        return tokens.parseNested(() -> {
            TableSyntax table = parseAliasedTable();
            while (tokens.peek().matchesAny(JOIN_STARTS)) {
                table = parseJoin(table);
            }
            return table;
        });
    }

    NamedTable parseNamedTable() {
        Token keyword = tokens.peek(-1);
        tokens.accept("only");
        int start = tokens.peek().start();
        boolean isQualified = tokens.peek(1).matches(".");
        NamedTable table = new NamedTable(tokens.expectRelationName(), isQualified);
        if (!tokens.isAt("(")) {
            queries.addReference(new QueryText.Reference(
                    table,
                    start,
                    tokens.peek(-1).end(),
                    tokens.isAt("as") || tokens.peek().isIdentifier(),
                    keyword.matches("table") ? keyword : null));
        }
        return table;
    }

    private TableSyntax parseJoin(TableSyntax left) {
        if (tokens.accept("cross", "join")) {
            return new JoinedTable(JoinType.INNER, left, parseAliasedTable(), null, List.of(), false);
        }
        boolean natural = tokens.accept("natural");
        JoinType type = parseJoinType();
        if (natural) {
            return new JoinedTable(type, left, parseAliasedTable(), null, List.of(), true);
        }
        TableSyntax right = parseTable();
        if (tokens.accept("using")) {
            List<String> columnNames = tokens.parseParenthesizedList(tokens::expectIdentifier);
            if (!tokens.isAtAsOf()) {
                tokens.refuse("an alias for the columns of USING", "as");
            }
            return new JoinedTable(type, left, right, null, columnNames, false);
        }
        tokens.expect("on");
        return new JoinedTable(type, left, right, expressions.parseExpression(), List.of(), false);
    }

    private JoinType parseJoinType() {
        JoinType type = JoinType.INNER;
        if (tokens.isAt("left") || tokens.isAt("right") || tokens.isAt("full")) {
            type = JoinType.valueOf(Ascii.toUpperCase(tokens.advance().text()));
            tokens.accept("outer");
        } else {
            tokens.accept("inner");
        }
        tokens.expect("join");
        return type;
    }

    private TableSyntax parseAliasedTable() {
        TableSyntax table = parsePrimaryTable();
        tokens.refuse("WITH ORDINALITY", "with", "ordinality");
        if (!tokens.isAtAsOf() && (tokens.accept("as") || tokens.peek().isIdentifier())) {
            table = new AliasedTable(table, tokens.expectIdentifier(), tokens.parseOptionalIdentifiers());
        }
        tokens.refuse("TABLESAMPLE", "tablesample");
        return table;
    }

    private TableSyntax parsePrimaryTable() {
        boolean lateral = tokens.accept("lateral");
        if (tokens.isAtParenthesizedQuery()) {
            return new DerivedTable(queries.parseParenthesizedQuery(), lateral);
        } else if (tokens.isAt("(")) {
            return tokens.parseParenthesized(this::parseTable);
        }
        NamedTable table = parseNamedTable();
        if (!tokens.accept("(")) {
            return table;
        }
        List<ExpressionSyntax> arguments = tokens.isAt(")") ? List.of() : expressions.parseExpressions();
        tokens.expect(")");
        return new TableFunction(table.name(), arguments);
    }
}
