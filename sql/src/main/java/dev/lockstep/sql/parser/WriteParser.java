package dev.lockstep.sql.parser;

import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.RowConstructor;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.AssignmentSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ConflictSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.DeleteSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.InsertSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.TargetTable;
import dev.lockstep.sql.syntax.StatementSyntax.TruncateSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.UpdateSyntax;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, UPDATE, DELETE and TRUNCATE, each after its first keyword. */
final class WriteParser {
    private final TokenStream tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;

    WriteParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = queries.getExpressionParser();
    }

    StatementSyntax parseInsert() {
        tokens.expect("into");
        String name = tokens.expectRelationName();
        TargetTable table = new TargetTable(name, tokens.accept("as") ? tokens.expectIdentifier() : name);
        List<String> columnNames = tokens.parseOptionalIdentifiers();
        StatementSyntax.QueryStatement source =
                tokens.accept("default", "values") ? null : queries.parseQueryStatement();
        ConflictSyntax conflict = tokens.accept("on", "conflict") ? parseConflict() : null;
        tokens.refuse("RETURNING", "returning");
        return new InsertSyntax(table, columnNames, source, conflict);
    }

    private ConflictSyntax parseConflict() {
        tokens.refuse("ON CONFLICT ON CONSTRAINT", "on", "constraint");
        List<String> keyColumnNames = tokens.parseOptionalIdentifiers();
        tokens.expect("do");
        if (tokens.accept("nothing")) {
            return new ConflictSyntax(keyColumnNames, List.of(), null);
        }
        if (keyColumnNames.isEmpty()) {
            throw tokens.createSyntaxError("ON CONFLICT DO UPDATE requires the key columns");
        }
        tokens.expect("update");
        return new ConflictSyntax(keyColumnNames, parseAssignments(), expressions.parseClause("where"));
    }

    StatementSyntax parseUpdate() {
        TargetTable table = parseTargetTable();
        List<AssignmentSyntax> assignments = parseAssignments();
        tokens.refuse("UPDATE with FROM", "from");
        return new UpdateSyntax(table, assignments, parseRowSelection());
    }

    StatementSyntax parseDelete() {
        tokens.expect("from");
        TargetTable table = parseTargetTable();
        tokens.refuse("DELETE with USING", "using");
        return new DeleteSyntax(table, parseRowSelection());
    }

    StatementSyntax parseTruncate() {
        tokens.accept("table");
        List<String> tableNames = tokens.parseList(() -> {
            boolean excludesChildTables = tokens.accept("only");
            String name = tokens.expectRelationName();
            if (!excludesChildTables) {
                tokens.accept("*");
            }
            return name;
        });
        // No table has child tables, sequences or foreign keys, so the options have no effect.
        if (tokens.acceptAny("restart", "continue")) {
            tokens.expect("identity");
        }
        tokens.acceptAny("cascade", "restrict");
        return new TruncateSyntax(tableNames);
    }

    private @Nullable ExpressionSyntax parseRowSelection() {
        tokens.refuse("WHERE CURRENT OF", "where", "current", "of");
        ExpressionSyntax where = expressions.parseClause("where");
        tokens.refuse("RETURNING", "returning");
        return where;
    }

    private TargetTable parseTargetTable() {
        tokens.accept("only");
        String name = tokens.expectRelationName();
        boolean hasAlias = tokens.accept("as") || (tokens.peek().isIdentifier() && !tokens.isAt("set"));
        return new TargetTable(name, hasAlias ? tokens.expectIdentifier() : name);
    }

    private List<AssignmentSyntax> parseAssignments() {
        tokens.expect("set");
        return tokens.parseList(this::parseAssignment).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<AssignmentSyntax> parseAssignment() {
        boolean isRow = tokens.isAt("(");
        List<String> names =
                isRow ? tokens.parseParenthesizedList(tokens::expectIdentifier) : List.of(tokens.expectIdentifier());
        tokens.expect("=");
        ExpressionSyntax value = expressions.parseExpression();
        List<ExpressionSyntax> values = isRow && value instanceof RowConstructor row ? row.fields() : List.of(value);
        if (values.size() != names.size()) {
            throw tokens.createSyntaxError("%d columns are assigned %d values".formatted(names.size(), values.size()));
        }
        return IntStream.range(0, names.size())
                .mapToObj(index -> new AssignmentSyntax(names.get(index), values.get(index)))
                .toList();
    }
}
