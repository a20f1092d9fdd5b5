package dev.lockstep.sql.parser;

import com.google.common.collect.Lists;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.Negation;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.IndexKey;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import java.util.ArrayList;
import java.util.List;

/** Parses what follows CREATE INDEX and DROP INDEX. */
record IndexParser(TokenStream tokens, QueryParser queries) {
    StatementSyntax parseCreate() {
        tokens.accept("concurrently");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = tokens.isAt("on") && !ifNotExists ? null : tokens.expectIdentifier();
        tokens.expect("on");
        tokens.accept("only");
        String relationName = tokens.expectRelationName();
        if (tokens.accept("using")) {
            tokens.expectIdentifier();
        }
        List<IndexKey> keys = tokens.parseParenthesizedList(this::parseKey);
        List<ExpressionSyntax> expressions = new ArrayList<>(Lists.transform(keys, IndexKey::expression));
        if (tokens.accept("include")) {
            expressions.addAll(tokens.parseParenthesizedList(() -> parseKey().expression()));
        }
        OptionParser.parseWithOptions(tokens);
        if (tokens.accept("tablespace")) {
            tokens.expectIdentifier();
        }
        boolean isPartial = tokens.accept("where");
        if (isPartial) {
            expressions.add(new Negation(queries.getExpressionParser().parseExpression()));
        }
        List<QuerySyntax> checkedQueries = expressions.stream()
                .<QuerySyntax>map(
                        expression -> SelectSyntax.of(expression, List.of(new NamedTable(relationName, true))))
                .toList();
        return new StatementSyntax.CreateIndex(name, ifNotExists, relationName, keys, isPartial, checkedQueries);
    }

    StatementSyntax parseDrop() {
        tokens.accept("concurrently");
        boolean ifExists = tokens.accept("if", "exists");
        List<String> names = tokens.parseList(tokens::expectRelationName);
        tokens.acceptAny("cascade", "restrict");
        return new StatementSyntax.DropIndexes(names, ifExists);
    }

    private IndexKey parseKey() {
        ExpressionSyntax expression = queries.getExpressionParser().parseExpression();
        if (tokens.peek().isIdentifier() && !tokens.isAt("nulls")) {
            tokens.expectRelationName(); // the operator class
        }
        boolean descending = !tokens.accept("asc") && tokens.accept("desc");
        boolean nullsFirst = !tokens.accept("nulls", "last") && (tokens.accept("nulls", "first") || descending);
        return new IndexKey(expression, descending, nullsFirst);
    }
}
