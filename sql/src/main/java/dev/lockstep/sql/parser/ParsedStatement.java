package dev.lockstep.sql.parser;

import dev.lockstep.sql.syntax.StatementSyntax;

/**
 * One syntactically valid statement. It is immutable and independent of any catalog, so it can be bound many times.
 *
 * @param text the statement's source text, which may contain secrets
 * @param parameterCount the highest parameter number that occurs
 */
public record ParsedStatement(StatementSyntax syntax, String text, int parameterCount) {
    /** Returns whether the statement changes a table's rows. */
    public boolean isWrite() {
        return syntax instanceof StatementSyntax.InsertSyntax
                || syntax instanceof StatementSyntax.UpdateSyntax
                || syntax instanceof StatementSyntax.DeleteSyntax
                || syntax instanceof StatementSyntax.TruncateSyntax
                || syntax instanceof StatementSyntax.CopyFromSyntax;
    }

    /** Returns whether the statement is a query, or a cursor or a COPY TO of one. */
    public boolean isQuery() {
        return isQuery(syntax);
    }

    /** Returns whether the statement may read relations at its transaction's snapshot. */
    public boolean hasQuery() {
        return isQuery()
                || syntax instanceof StatementSyntax.InsertSyntax
                || syntax instanceof StatementSyntax.CreateTableAsSyntax;
    }

    private static boolean isQuery(StatementSyntax syntax) {
        return switch (syntax) {
            case StatementSyntax.QueryStatement _ -> true;
            case StatementSyntax.DeclareSyntax declare -> isQuery(declare.source());
            case StatementSyntax.CopyToSyntax copy -> isQuery(copy.source());
            default -> false;
        };
    }

    /** Omits the text and the syntax tree, which may contain passwords. */
    @Override
    public String toString() {
        return syntax.getClass().getSimpleName();
    }
}
