package dev.lockstep.sql.query;

import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.OrderedQuery;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperation;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperator;
import dev.lockstep.sql.syntax.QuerySyntax.ValuesSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.WithQuery;
import dev.lockstep.sql.syntax.TableSyntax;
import dev.lockstep.sql.syntax.TableSyntax.AliasedTable;
import dev.lockstep.sql.syntax.TableSyntax.DerivedTable;
import dev.lockstep.sql.syntax.TableSyntax.JoinType;
import dev.lockstep.sql.syntax.TableSyntax.JoinedTable;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import dev.lockstep.sql.syntax.TableSyntax.TableFunction;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Knows the positions in a recursive term from which PostgreSQL does not let it read its own query. */
final class SelfReferences {
    private static final String OUTER_JOIN = "within an outer join";

    /** The names in FROM clauses outside of expressions; null stands for an allowed position. */
    private final IdentityHashMap<NamedTable, @Nullable String> positions = new IdentityHashMap<>();

    private SelfReferences() {}

    /** Returns where {@code reference} is in {@code term}, such as "within an outer join", or null if it is allowed there. */
    static @Nullable String findForbiddenPosition(QuerySyntax term, NamedTable reference) {
        SelfReferences references = new SelfReferences();
        references.visitQuery(term, null);
        return references.positions.getOrDefault(reference, "within a subquery");
    }

    private void visitQuery(QuerySyntax query, @Nullable String position) {
        switch (query) {
            case SelectSyntax select -> select.from().forEach(table -> visitTable(table, position));
            case OrderedQuery ordered -> visitQuery(ordered.body(), position);
            case WithQuery with -> {
                with.tables().forEach(table -> visitQuery(table.query(), position));
                visitQuery(with.body(), position);
            }
            case SetOperation operation -> {
                String inner = operation.operator() == SetOperator.UNION ? position : "within " + operation.operator();
                visitQuery(operation.left(), operation.isAll() ? inner : position);
                visitQuery(
                        operation.right(),
                        operation.isAll() || operation.operator() == SetOperator.EXCEPT ? inner : position);
            }
            case ValuesSyntax _ -> {}
        }
    }

    private void visitTable(TableSyntax table, @Nullable String position) {
        switch (table) {
            case NamedTable named -> positions.put(named, position);
            case DerivedTable derived -> visitQuery(derived.query(), position);
            case AliasedTable aliased -> visitTable(aliased.table(), position);
            case JoinedTable join -> {
                visitTable(
                        join.left(),
                        join.type() == JoinType.INNER || join.type() == JoinType.LEFT ? position : OUTER_JOIN);
                visitTable(
                        join.right(),
                        join.type() == JoinType.INNER || join.type() == JoinType.RIGHT ? position : OUTER_JOIN);
            }
            case TableFunction _ -> {}
        }
    }
}
