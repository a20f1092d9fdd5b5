package dev.lockstep.sql.parser;

import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ValidatedCommand;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import java.util.List;

/** Parses the statements that have no effect, but whose names must exist. */
record ValidatedCommandParser(TokenStream tokens, QueryParser queries) {
    private static final String OWNER_NAME = "lockstep";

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
}
