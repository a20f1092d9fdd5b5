package dev.lockstep.sql.query;

import com.google.common.base.Equivalence;
import com.google.common.collect.Sets;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Recursion;
import dev.lockstep.plan.logical.LogicalPlan.WorkingTable;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Recursions;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.CommonTable;
import dev.lockstep.sql.syntax.QuerySyntax.OrderedQuery;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperation;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperator;
import dev.lockstep.sql.syntax.QuerySyntax.WithQuery;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds one query of WITH RECURSIVE, which is an ordinary one unless it refers to itself. The rules for that reference are PostgreSQL's. */
final class RecursiveTableBinder {
    private final CommonTable table;

    /** What is being bound, apart from enclosing WITH clauses. */
    private QuerySyntax query;

    /** Null until the recursive term is reached. */
    private @Nullable BoundQuery workingTable;

    private @Nullable NamedTable selfReference;
    private @Nullable QueryLevel readingLevel;

    RecursiveTableBinder(CommonTable table) {
        this.table = table;
        this.query = table.query();
    }

    String getName() {
        return table.name();
    }

    BoundQuery bindQuery(QuerySyntax syntax, Scope scope) {
        query = syntax;
        return switch (syntax) {
            case WithQuery with ->
                scope.context()
                        .bindNested(() -> WithBinder.bindWith(with, scope, inner -> bindQuery(with.body(), inner)));
            case SetOperation union when isUnion(union) -> scope.context().bindNested(() -> bindUnion(union, scope));
            default -> QueryBinder.bindQuery(syntax, scope);
        };
    }

    private static boolean isUnion(QuerySyntax syntax) {
        return syntax instanceof SetOperation operation && operation.operator() == SetOperator.UNION;
    }

    /** Returns the working table, or throws if {@code reference} may not read it. */
    BoundQuery bindSelfReference(NamedTable reference, QueryLevel level) {
        if (query instanceof OrderedQuery ordered && isUnion(ordered.body())) {
            throw SqlErrors.createUnsupported("ORDER BY, OFFSET or LIMIT on the UNION of a recursive query");
        } else if (query instanceof WithQuery) {
            throw createMisplacedReference("within a subquery");
        } else if (!(query instanceof SetOperation union && isUnion(union))) {
            throw LockstepException.format(
                    ErrorCode.INVALID_RECURSION,
                    "recursive query \"%s\" does not have the form non-recursive-term UNION [ALL] recursive-term",
                    table.name());
        } else if (workingTable == null) {
            throw createMisplacedReference("within its non-recursive term");
        } else if (selfReference != null && !Equivalence.identity().equivalent(selfReference, reference)) {
            throw createMisplacedReference("more than once");
        } else {
            String position = SelfReferences.findForbiddenPosition(union.right(), reference);
            if (position != null) {
                throw createMisplacedReference(position);
            }
            selfReference = reference;
            readingLevel = level;
            return workingTable;
        }
    }

    private LockstepException createMisplacedReference(String position) {
        return LockstepException.format(
                ErrorCode.INVALID_RECURSION,
                "recursive reference to query \"%s\" must not appear %s",
                table.name(),
                position);
    }

    private BoundQuery bindUnion(SetOperation union, Scope scope) {
        BoundQuery left = QueryBinder.bindQuery(union.left(), scope);
        List<Expression> seedColumns = Plans.getColumns(
                        left.plan(), 0, left.names().size())
                .stream()
                .map(RecursiveTableBinder::dropStaticScale)
                .toList();
        LogicalPlan seed = Plans.project(left.plan(), seedColumns);
        LogicalPlan leaf = new WorkingTable(seed.getColumnTypes());
        workingTable = BoundQuery.of(leaf, left.names()).withAliases(table.columnNames(), table.name());
        BoundQuery right = QueryBinder.bindQuery(union.right(), scope);
        if (readingLevel == null) {
            return SetOperations.combine(union, left, right, scope.context());
        } else if (!readingLevel.getAggregates().isEmpty()) {
            throw new LockstepException(
                    ErrorCode.INVALID_RECURSION,
                    "aggregate functions are not allowed in a recursive query's recursive term");
        }
        checkNesting(right.plan(), leaf);
        scope.context().recordRecursion();
        List<Expression> termColumns =
                SetOperations.unifyColumns(union, BoundQuery.of(seed, left.names()), right, scope.context()).stream()
                        .map(List::getLast)
                        .collect(Collectors.toCollection(ArrayList::new));
        for (int index = 0; index < termColumns.size(); index++) {
            termColumns.set(
                    index,
                    convertToSeedType(
                            right.outputs().get(index), seedColumns.get(index).type(), termColumns.get(index)));
        }
        checkTypes(seed.getColumnTypes(), termColumns);
        return BoundQuery.of(
                Recursions.createRecursion(seed, Plans.project(right.plan(), termColumns), !union.isAll()),
                left.names());
    }

    /** To SQL, such a column is a plain numeric, so later iterations may have other scales. */
    private static Expression dropStaticScale(Expression column) {
        return column.type().kind() == TypeKind.NUMERIC && column.type().precision() == DataType.UNSPECIFIED
                ? Coercions.coerce(column, DataType.NUMERIC, CoercionContext.IMPLICIT)
                : column;
    }

    /** Between varchar and text, and their arrays, PostgreSQL takes the type of the first term. A NULL has any type. */
    private static Expression convertToSeedType(Expression output, DataType seedType, Expression unified) {
        boolean fitsSeed = output.equals(Constants.createUntyped(null))
                || (seedType.precision() == DataType.UNSPECIFIED && holdsTexts(seedType) && holdsTexts(output.type()));
        return fitsSeed ? Coercions.coerce(output, seedType, CoercionContext.IMPLICIT) : unified;
    }

    private static boolean holdsTexts(DataType type) {
        return (type.isArray() ? type.getElementType() : type).isText();
    }

    private void checkTypes(List<DataType> seedTypes, List<Expression> termColumns) {
        for (int index = 0; index < seedTypes.size(); index++) {
            DataType overallType = termColumns.get(index).type();
            if (!overallType.equals(seedTypes.get(index))) {
                throw LockstepException.format(
                        ErrorCode.DATATYPE_MISMATCH,
                        "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall; cast the output of the non-recursive term",
                        table.name(),
                        index + 1,
                        seedTypes.get(index),
                        overallType.withoutModifiers());
            }
        }
    }

    /** Throws unless {@code leaf} is outside the recursions in {@code term}, and every other working table inside them. */
    private static void checkNesting(LogicalPlan term, LogicalPlan leaf) {
        List<LogicalPlan> nodes = LogicalPlans.listNodes(term);
        Set<LogicalPlan> innerNodes = Sets.newIdentityHashSet();
        for (LogicalPlan node : nodes.reversed()) {
            if (node instanceof Recursion || innerNodes.contains(node)) {
                innerNodes.addAll(node.getInputs());
            }
        }
        if (nodes.stream()
                .anyMatch(node -> node instanceof WorkingTable && innerNodes.contains(node) == (node == leaf))) {
            throw SqlErrors.createUnsupported(
                    "a recursive query that depends on the rows of an enclosing recursive query");
        }
    }
}
