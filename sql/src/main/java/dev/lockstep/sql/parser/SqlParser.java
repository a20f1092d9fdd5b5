package dev.lockstep.sql.parser;

import dev.lockstep.sql.parser.Token.Kind;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import java.util.ArrayList;
import java.util.List;

/** A recursive-descent parser for the part of PostgreSQL 15's grammar that Lockstep supports. */
public final class SqlParser {
    private SqlParser() {}

    /**
     * Parses statements that are separated by semicolons. Empty statements are skipped.
     *
     * @throws LockstepException for a syntax error, an unsupported construct or an exceeded limit
     */
    public static List<ParsedStatement> parse(String text) {
        TokenStream tokens = new TokenStream(text);
        StatementParser parser = new StatementParser(tokens);
        List<ParsedStatement> statements = new ArrayList<>();
        while (!tokens.isAt(Kind.END)) {
            if (!tokens.accept(";")) {
                Token first = tokens.peek();
                StatementSyntax syntax = parser.parseStatement();
                if (!tokens.isAtStatementEnd()) {
                    throw tokens.createSyntaxError("expected the end of the statement");
                }
                statements.add(new ParsedStatement(syntax, tokens.getTextSince(first), tokens.takeParameterCount()));
            }
        }
        return statements;
    }

    /** Parses a text that is exactly one scalar expression. */
    public static ExpressionSyntax parseExpression(String text) {
        TokenStream tokens = new TokenStream(text);
        ExpressionSyntax expression =
                new QueryParser(tokens).getExpressionParser().parseExpression();
        if (!tokens.isAt(Kind.END)) {
            throw tokens.createSyntaxError("expected the end of the expression");
        }
        return expression;
    }
}
