package dev.lockstep.sql.query;

import com.google.common.collect.Sets;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.binding.ScaledValue;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.expression.binding.ZonelessBinding;
import dev.lockstep.expression.evaluation.UnsupportedArguments;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.system.LiveTables;
import dev.lockstep.sql.system.SystemViews;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of binding one statement: its catalog, parameters, variables and the relations that it reads. */
public final class BindingContext {
    private static final int MAX_TABLE_REFERENCE_COUNT = 2000;

    private final Catalog catalog;
    private final Set<LogicalPlan> sharedNodes = Sets.newIdentityHashSet();
    private final Set<LogicalPlan> outOfScopeNodes = Sets.newIdentityHashSet();
    private final Set<SelectSyntax> selectsSortedByOutputs = Sets.newIdentityHashSet();
    private final List<Expression> resolvedColumns = new ArrayList<>();
    private final List<Expression> parameters;
    private final ParameterUses parameterUses;
    private final List<VariableDefinition> variables = new ArrayList<>();
    private final SortedSet<Integer> referencedRelationIds = new TreeSet<>();
    private final SqlTimeZone zone;
    private Map<Integer, LogicalPlan> unguardedViewPlans = Map.of();
    private GuardMode guardMode = GuardMode.ALL;
    private boolean hasGuardedSubquery;
    private Optional<ColumnQualifier> columnQualifier = Optional.empty();
    private boolean ordersGeneratedRows;
    private int unorderedGeneratorCount;
    private boolean usesZone;

    private @Nullable String adHocConstruct;
    private @Nullable DataType arrayType;
    private boolean hasRecursion;
    private boolean defersZone;
    private boolean readsSystemView;
    private boolean readsVersionedSystemView;
    private int levelCount;
    private int tableReferenceCount;
    private int nestingDepth;

    /** Creates a context in which {@code $n} is element {@code n - 1} of {@code parameters}. */
    public BindingContext(Catalog catalog, List<Expression> parameters, SqlTimeZone zone) {
        this.zone = zone;
        this.catalog = catalog;
        this.parameters = parameters;
        this.parameterUses = new ParameterUses(parameters);
    }

    /** Returns a new context with the same parameters and zone. */
    public BindingContext withCatalog(Catalog otherCatalog) {
        return new BindingContext(otherCatalog, parameters, zone);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public SqlTimeZone getZone() {
        usesZone = true;
        return zone;
    }

    /** Like {@link #getZone}, for a use that does not affect the plan. */
    public SqlTimeZone peekZone() {
        return zone;
    }

    /** Returns the session's zone, or null if nothing that was bound so far depends on it. */
    public @Nullable SqlTimeZone findUsedZone() {
        return usesZone ? zone : null;
    }

    /**
     * Applies the session's zone only to quoted constants. As in PostgreSQL, the rest of a plain view or a column default
     * takes the zone of the statement that uses it.
     */
    public void deferZone() {
        defersZone = true;
    }

    /** Notes a construct that a definition cannot store. */
    void requireAdHoc(String construct) {
        adHocConstruct = construct;
    }

    void recordArray(DataType type) {
        arrayType = type;
    }

    void recordRecursion() {
        hasRecursion = true;
    }

    /** Returns whether the statement has arrays that a definition may use without storing them, such as the path of a recursion. */
    boolean hasArraysInRecursion() {
        return arrayType != null && hasRecursion;
    }

    public @Nullable String getAdHocConstruct() {
        if (adHocConstruct == null && !readsSystemView && arrayType != null && !hasRecursion) {
            return "a value of type " + arrayType;
        }
        return readsSystemView ? "a system catalog" : adHocConstruct;
    }

    boolean defersZone() {
        return defersZone;
    }

    /** Returns the relations that the statement's queries name directly. */
    public SortedSet<Integer> getReferencedRelationIds() {
        return referencedRelationIds;
    }

    public boolean readsSystemView() {
        return readsSystemView;
    }

    /** Returns whether the statement names only relations that report the cluster's present status, and at least one. */
    public boolean readsOnlyStatus() {
        return readsSystemView && !readsVersionedSystemView && referencedRelationIds.isEmpty();
    }

    public boolean hasGuardedSubquery() {
        return hasGuardedSubquery;
    }

    void recordGuardedSubquery() {
        hasGuardedSubquery = true;
    }

    /** Returns whether the earlier operands of AND, OR and {@code coalesce} guard the subqueries of the later ones. */
    boolean guardsOperands() {
        return guardMode != GuardMode.WITHOUT_OPERANDS;
    }

    boolean withholdsFailingRows() {
        return guardMode == GuardMode.ALL;
    }

    /** Binds in {@code mode}, and inlines {@code viewPlans}, by view id, instead of the stored plans. */
    public void setGuardMode(GuardMode mode, Map<Integer, LogicalPlan> viewPlans) {
        guardMode = mode;
        unguardedViewPlans = viewPlans;
    }

    LogicalPlan getInlinedPlan(CatalogView view) {
        return unguardedViewPlans.getOrDefault(view.id(), view.plan());
    }

    void setColumnQualifier(ColumnQualifier qualifier) {
        columnQualifier = Optional.of(qualifier);
    }

    /** Returns what records the resolved names, if the text of the query is being edited. */
    Optional<ColumnQualifier> findColumnQualifier() {
        return columnQualifier;
    }

    public ParameterUses getParameterUses() {
        return parameterUses;
    }

    /** Returns a completely bound expression in its final form, with the session's zone applied and constants folded. */
    public Expression finish(Expression expression) {
        if (expression instanceof Literal) {
            return expression;
        }
        return Expressions.transform(SqlLimits.checkExpressionSize(expression), node -> {
            if (node instanceof Parameter parameter) {
                parameterUses.recordType(parameter);
            }
            Expression zoned = defersZone && (!SessionZones.isLocalConstant(node) || ZonelessBinding.isEnabled())
                    ? SessionZones.foldWithoutZone(node)
                    : SessionZones.applyZone(node, SessionZones.needsZone(node) ? getZone() : zone);
            UnsupportedArguments.checkPattern(zoned);
            return ScaledValue.simplifyOperands(zoned);
        });
    }

    /** Returns a completely bound plan with each expression in its final form. */
    public LogicalPlan finish(LogicalPlan plan) {
        SqlLimits.checkPlanSize(plan);
        return LogicalPlans.transform(plan, node -> LogicalPlans.mapExpressions(node, this::finish));
    }

    /**
     * Evaluates a constant bigint, such as a LIMIT. While a statement is only described, a parameter counts as 1.
     *
     * @param clauseName what the value is, for error messages
     */
    public @Nullable Long evaluateBigint(Expression expression, String clauseName) {
        Expression value = finish(Coercions.coerce(expression, DataType.BIGINT, CoercionContext.ASSIGNMENT));
        if (Expressions.containsNode(value, node -> node instanceof Parameter)) {
            return 1L;
        }
        return (Long) requireLiteral(value, clauseName).value();
    }

    /** Returns a finished expression as a literal, or throws the error that it yields. */
    public static Literal requireLiteral(Expression expression, String clauseName) {
        if (expression instanceof Literal literal) {
            return literal;
        } else if (expression instanceof Failure failure) {
            throw LockstepException.format(
                    failure.code(), "%s in %s", failure.code().getDescription(), clauseName);
        }
        throw SqlErrors.createUnsupported("a non-constant " + clauseName);
    }

    Expression getParameter(int index) {
        if (index >= parameters.size()) {
            throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "there is no parameter $%d", index + 1);
        }
        return parameterUses.addUse(index, parameters.get(index));
    }

    CatalogRelation referenceRelation(String name) {
        CatalogRelation relation = catalog.getRelation(name);
        referencedRelationIds.add(relation.id());
        return relation;
    }

    /** Binds the system view with that name, unless the catalog has such a relation. */
    @Nullable
    BoundQuery referenceSystemView(String name) {
        BoundQuery view = catalog.findRelation(name) == null ? SystemViews.findRelation(name, this) : null;
        readsSystemView |= view != null;
        readsVersionedSystemView |= view != null && !LiveTables.STATUS_NAMES.contains(name);
        return view;
    }

    /** Returns whether the rows of a VALUES or a series must have their order. That costs a sort, so they otherwise only get counted. */
    boolean registerRowGenerator() {
        unorderedGeneratorCount += ordersGeneratedRows ? 0 : 1;
        return ordersGeneratedRows;
    }

    int getUnorderedGeneratorCount() {
        return unorderedGeneratorCount;
    }

    BoundQuery bindWithOrderedGenerators(Supplier<BoundQuery> binder) {
        ordersGeneratedRows = true;
        try {
            return binder.get();
        } finally {
            ordersGeneratedRows = false;
        }
    }

    void countTableReference() {
        SqlLimits.checkLimit("table reference count", ++tableReferenceCount, MAX_TABLE_REFERENCE_COUNT);
    }

    QueryLevel createLevel(Clause clause) {
        return new QueryLevel(levelCount++, clause);
    }

    ColumnReference createVariable(VariableDefinition definition, DataType type) {
        return definition.level().findOrCreateVariable(definition, () -> {
            variables.add(definition);
            return Variables.create(variables.size() - 1, type);
        });
    }

    VariableDefinition getDefinition(ColumnReference variable) {
        return variables.get(Variables.getId(variable));
    }

    /** Runs a recursive step, bounding the depth of the recursion. */
    <T> T bindNested(Supplier<T> step) {
        SqlLimits.checkNestingDepth(++nestingDepth);
        T result = step.get();
        nestingDepth--;
        return result;
    }

    /** Notes the plan of a WITH query or a plain view, which the statement may read several times. */
    void markShared(LogicalPlan plan) {
        if (!sharedNodes.contains(plan)) {
            sharedNodes.addAll(LogicalPlans.listNodes(plan));
        }
    }

    /** Returns whether a copy of {@code node} could break ties differently than another reference to it does. */
    boolean breaksSharedTies(LogicalPlan node) {
        return LogicalPlans.breaksTies(node) && sharedNodes.contains(node);
    }

    /** Returns the nodes of {@code plan} that belong to no plain view and to no WITH query that has been read. */
    List<LogicalPlan> listUnsharedNodes(LogicalPlan plan) {
        return LogicalPlans.listNodes(plan).stream()
                .filter(node -> !sharedNodes.contains(node))
                .toList();
    }

    /** Notes the nodes of WITH queries whose scope has ended. A subquery that contains one contains all references to it. */
    void markOutOfScope(List<LogicalPlan> nodes) {
        outOfScopeNodes.addAll(nodes);
    }

    boolean isOutOfScope(LogicalPlan node) {
        return outOfScopeNodes.contains(node);
    }

    /** Notes that the collated sort keys of {@code select} mean its outputs, also when an enclosing query is bound again. */
    void markSortedByOutputs(SelectSyntax select) {
        selectsSortedByOutputs.add(select);
    }

    boolean isSortedByOutputs(SelectSyntax select) {
        return selectsSortedByOutputs.contains(select);
    }

    /** Returns the value of each column name that has been bound so far, in that order. */
    List<Expression> getResolvedColumns() {
        return resolvedColumns;
    }
}
