package dev.lockstep.sql.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.syntax.QuerySyntax.CommonTable;
import dev.lockstep.sql.syntax.QuerySyntax.WithQuery;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the queries of one WITH clause. Each sees the earlier ones, and under RECURSIVE also itself and the later ones. */
final class WithBinder implements Scope.CommonTables {
    private final boolean isRecursive;
    private final Scope scope;
    private final Map<String, CommonTable> tables = new HashMap<>();
    private final Map<String, BoundQuery> boundTables = new HashMap<>();
    private final List<LogicalPlan> ownNodes = new ArrayList<>();

    /** The queries that are being bound, innermost first. */
    private final Deque<RecursiveTableBinder> openTables = new ArrayDeque<>();

    private WithBinder(WithQuery with, Scope enclosingScope) {
        isRecursive = with.isRecursive();
        scope = enclosingScope.withCommonTables(this);
        for (CommonTable table : with.tables()) {
            if (tables.put(table.name(), table) != null) {
                throw LockstepException.format(
                        ErrorCode.DUPLICATE_OBJECT, "WITH query name \"%s\" specified more than once", table.name());
            }
        }
    }

    /** Returns the result of {@code bodyBinder}, which gets the scope with the queries of {@code with}. */
    static BoundQuery bindWith(WithQuery with, Scope enclosingScope, Function<Scope, BoundQuery> bodyBinder) {
        WithBinder binder = new WithBinder(with, enclosingScope);
        for (CommonTable table : with.tables()) {
            if (!binder.boundTables.containsKey(table.name())) {
                binder.bindTable(table);
            }
        }
        BoundQuery body = bodyBinder.apply(binder.scope);
        enclosingScope.context().markOutOfScope(binder.ownNodes);
        return body;
    }

    @Override
    public @Nullable BoundQuery findTable(NamedTable reference, QueryLevel level) {
        CommonTable table = tables.get(reference.name());
        if (!isRecursive || table == null || boundTables.containsKey(table.name())) {
            return boundTables.get(reference.name());
        } else if (openTables.element().getName().equals(table.name())) {
            return openTables.element().bindSelfReference(reference, level);
        } else if (openTables.stream().anyMatch(open -> open.getName().equals(table.name()))) {
            throw SqlErrors.createUnsupported("mutual recursion between WITH queries");
        }
        return bindTable(table);
    }

    private BoundQuery bindTable(CommonTable table) {
        BoundQuery query = (isRecursive ? bindRecursiveTable(table) : QueryBinder.bindQuery(table.query(), scope))
                .withAliases(table.columnNames(), table.name());
        scope.context().getParameterUses().recordTypes(query.plan());
        ownNodes.addAll(scope.context().listUnsharedNodes(query.plan()));
        boundTables.put(table.name(), query);
        return query;
    }

    private BoundQuery bindRecursiveTable(CommonTable table) {
        openTables.push(new RecursiveTableBinder(table));
        try {
            return openTables.element().bindQuery(table.query(), scope);
        } finally {
            openTables.pop();
        }
    }
}
