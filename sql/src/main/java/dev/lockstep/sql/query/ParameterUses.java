package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Infers the types of a statement's untyped parameters. As in PostgreSQL, the first use fixes the type. Equal expressions
 * must stay equal for GROUP BY, so only a parameter with several types is bound again, with a separate index for each use.
 */
public final class ParameterUses {
    /** @param listNumber identifies the VALUES row, SET list, predicate or query of the use */
    private record Use(int parameterIndex, int useIndex, int listNumber) {}

    /** The operator that types a use may wrap it in conversions. */
    private static final int MAX_OPERAND_DEPTH = 4;

    private final int parameterCount;
    private final boolean hasPaddedParameter;
    private final Map<Integer, Set<DataType>> typesByIndex = new HashMap<>();

    /** The uses of {@link #separatedIndexes}, in PostgreSQL's order of analysis. */
    private final List<Use> uses = new ArrayList<>();

    /** The uses to which PostgreSQL gives a type only after the rest of their list. */
    private final Set<Integer> deferredUseIndexes = new HashSet<>();

    private Set<Integer> separatedIndexes = Set.of();
    private int listNumber;
    private boolean hasUntypedUse;

    ParameterUses(List<Expression> parameters) {
        this.parameterCount = parameters.size();
        this.hasPaddedParameter = Coercions.containsPaddedText(parameters);
    }

    /**
     * Replaces each UNKNOWN of {@code declaredTypes} by the inferred type; text if no use gives one.
     *
     * @param binder binds the statement after passing its argument to {@link #separateUses}
     */
    public static List<DataType> inferTypes(
            List<DataType> declaredTypes, Function<Set<Integer>, ParameterUses> binder) {
        ParameterUses shared = binder.apply(Set.of());
        Set<Integer> ambiguousIndexes = shared.typesByIndex.keySet().stream()
                .filter(index -> shared.getTypes(index).size() > 1)
                .collect(Collectors.toSet());
        ParameterUses separated = ambiguousIndexes.isEmpty() ? shared : bindSeparated(binder, ambiguousIndexes, shared);
        return IntStream.range(0, declaredTypes.size())
                .mapToObj(index -> !declaredTypes.get(index).equals(DataType.UNKNOWN)
                        ? declaredTypes.get(index)
                        : mergeTypes(
                                index,
                                separated.separatedIndexes.contains(index)
                                        ? separated.listDecidingTypes(index)
                                        : shared.getTypes(index)))
                .toList();
    }

    /** Returns {@code shared} if the statement needs two uses to be equal, as GROUP BY and DISTINCT do. */
    private static ParameterUses bindSeparated(
            Function<Set<Integer>, ParameterUses> binder, Set<Integer> indexes, ParameterUses shared) {
        try {
            return binder.apply(indexes);
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.GROUPING_ERROR
                    && failure.getCode() != ErrorCode.INVALID_COLUMN_REFERENCE) {
                throw failure;
            }
            return shared;
        }
    }

    public void separateUses(Set<Integer> parameterIndexes) {
        separatedIndexes = parameterIndexes;
    }

    /** Starts a VALUES row, a SET list or a predicate of a write. */
    public void startList() {
        listNumber++;
    }

    /** Returns the expression for the next use of a parameter. */
    Expression addUse(int parameterIndex, Expression parameter) {
        hasUntypedUse |= parameter instanceof Parameter && parameter.type().equals(DataType.UNKNOWN);
        if (!separatedIndexes.contains(parameterIndex)) {
            return parameter;
        }
        Use use = new Use(parameterIndex, parameterCount + uses.size(), listNumber);
        uses.add(use);
        return new Parameter(use.useIndex(), DataType.UNKNOWN);
    }

    boolean hasPaddedParameter() {
        return hasPaddedParameter;
    }

    boolean hasUntypedUse() {
        return hasUntypedUse;
    }

    int getUseCount() {
        return uses.size();
    }

    /** Runs {@code binder}, and orders its uses directly after the first {@code precedingUseCount}. */
    <T> T bindAfter(int precedingUseCount, Supplier<T> binder) {
        int start = uses.size();
        T result = binder.get();
        Collections.rotate(uses.subList(precedingUseCount, uses.size()), uses.size() - start);
        return result;
    }

    /** Runs {@code binder}, and marks its uses as deferred. */
    <T> T bindDeferred(Supplier<T> binder) {
        int start = uses.size();
        T result = binder.get();
        uses.subList(start, uses.size()).forEach(use -> deferredUseIndexes.add(use.useIndex()));
        return result;
    }

    void deferUse(Parameter use) {
        deferredUseIndexes.add(use.index());
    }

    /** Records the type that a finished expression gives {@code use}. */
    void recordType(Parameter use) {
        if (use.type().kind() != TypeKind.UNKNOWN) {
            typesByIndex
                    .computeIfAbsent(use.index(), _ -> new LinkedHashSet<>())
                    .add(getInferredType(use.type()));
        }
    }

    /** A varchar differs from text only in a comparison with a bpchar. */
    private DataType getInferredType(DataType useType) {
        if (useType.isPaddedText() || useType.derived() != null) {
            return useType;
        }
        return useType.isText() && !hasPaddedParameter ? DataType.TEXT : DataType.of(useType.kind());
    }

    /** Records the types that a just bound operator has given its operands. They count even if the finished plan lacks it. */
    void recordOperandTypes(Expression expression) {
        recordTypes(expression, MAX_OPERAND_DEPTH);
    }

    /** Like {@link #recordOperandTypes}, for the types that the clauses of a query give. */
    void recordTypes(LogicalPlan plan) {
        if (hasUntypedUse) {
            LogicalPlans.listNodes(plan)
                    .forEach(node -> LogicalPlans.getExpressions(node).forEach(this::recordOperandTypes));
        }
    }

    private void recordTypes(Expression expression, int depth) {
        if (expression instanceof Parameter use) {
            recordType(use);
        } else if (hasUntypedUse && depth > 0) {
            expression.getChildren().forEach(child -> recordTypes(child, depth - 1));
        }
    }

    private Set<DataType> getTypes(int index) {
        return typesByIndex.getOrDefault(index, Set.of());
    }

    /** Returns the type of the parameter's first use or, if that is deferred, those of all uses in its list. */
    private List<DataType> listDecidingTypes(int parameterIndex) {
        List<Use> typedUses = uses.stream()
                .filter(use -> use.parameterIndex() == parameterIndex
                        && !getTypes(use.useIndex()).isEmpty())
                .toList();
        if (typedUses.isEmpty()) {
            return List.of();
        }
        Use first = typedUses.getFirst();
        return typedUses.stream()
                .filter(use -> deferredUseIndexes.contains(first.useIndex())
                        ? use.listNumber() == first.listNumber()
                        : use.equals(first))
                .map(this::getUseType)
                .toList();
    }

    /** An item of a select list is text only if no INSERT or UNION gives it another type. */
    private DataType getUseType(Use use) {
        return getTypes(use.useIndex()).stream()
                .filter(type -> !type.equals(DataType.TEXT))
                .findFirst()
                .orElse(DataType.TEXT);
    }

    /** Throws unless {@code types} agree. The wider of two integer types gives the same values. */
    private static DataType mergeTypes(int parameterIndex, Collection<DataType> types) {
        return types.stream()
                .reduce((earlier, later) -> {
                    if (earlier.isInteger() && later.isInteger()) {
                        return earlier.equals(DataType.SMALLINT) || later.equals(DataType.BIGINT) ? later : earlier;
                    }
                    if (!earlier.equals(later)) {
                        throw LockstepException.format(
                                ErrorCode.AMBIGUOUS_PARAMETER,
                                "inconsistent types deduced for parameter $%d: %s versus %s; use two parameters",
                                parameterIndex + 1,
                                earlier,
                                later);
                    }
                    return earlier;
                })
                .orElse(DataType.TEXT);
    }
}
