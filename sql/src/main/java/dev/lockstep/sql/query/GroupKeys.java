package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Replaces the computed group keys in the expressions of one SELECT by opaque variables. That precedes every rewrite, so none can
 * create or destroy a match.
 *
 * <p>With several grouping sets, an omitted key is NULL although its operands may not be, so the result depends on what counts as the
 * key. PostgreSQL decides that by syntax, and so does {@link #bindNode}. {@link #resolveKeys} matches what only binds like a key.
 */
final class GroupKeys {
    /** @param tokens one for each node of the syntax, in postfix order */
    private record WrittenKey(List<Object> tokens, Expression value) {}

    private final Scope scope;
    private final Map<Expression, Expression> variablesByKey = new HashMap<>();
    private final List<WrittenKey> writtenKeys = new ArrayList<>();
    private final IdentityHashMap<ExpressionSyntax, Expression> declaredKeys = new IdentityHashMap<>();
    private final List<Object> tokens = new ArrayList<>();
    private Set<Expression> keys = Set.of();
    private Set<Expression> omittedKeys = Set.of();
    private boolean matchesSyntax;
    private boolean readsInputRows;

    GroupKeys(Scope scope) {
        this.scope = scope;
    }

    /** Binds the keys of several grouping sets, before any expression that may repeat one. */
    void declareKeys(List<ExpressionSyntax> syntaxes) {
        matchesSyntax = true;
        for (ExpressionSyntax syntax : syntaxes) {
            if (!declaredKeys.containsKey(syntax)) {
                tokens.clear();
                Expression key = bindOverInputRows(() -> scope.bind(syntax));
                writtenKeys.add(new WrittenKey(List.copyOf(tokens), key));
                declaredKeys.put(syntax, getVariable(key));
            }
        }
    }

    /** Runs {@code binder} without matching keys, as the arguments of an aggregate require. */
    Expression bindOverInputRows(Supplier<Expression> binder) {
        boolean previous = readsInputRows;
        readsInputRows = true;
        Expression bound = binder.get();
        readsInputRows = previous;
        return bound;
    }

    /** Returns the variable of the key that is written like {@code syntax}, or else the result of {@code nodeBinder}, which calls this method for the operands. */
    Expression bindNode(ExpressionSyntax written, Function<ExpressionSyntax, Expression> nodeBinder) {
        if (!matchesSyntax) {
            return nodeBinder.apply(written);
        }
        Expression declared = declaredKeys.get(written);
        if (declared != null) {
            return declared;
        }
        ExpressionSyntax syntax = expandRangeTest(written);
        Supplier<Expression> binder = () -> nodeBinder.apply(syntax);
        int startIndex = tokens.size();
        Expression bound = binder.get();
        tokens.add(createToken(syntax, bound));
        int endIndex = tokens.size();
        List<Expression> candidates = writtenKeys.stream()
                .filter(key -> key.tokens().equals(tokens.subList(startIndex, endIndex)))
                .map(WrittenKey::value)
                .toList();
        if (readsInputRows || candidates.isEmpty()) {
            return bound;
        }
        // The largest key wins over the keys among its operands.
        Expression value = readsComputedKey(bound) ? bindOverInputRows(binder) : bound;
        tokens.subList(endIndex, tokens.size()).clear();
        return candidates.contains(value) ? getVariable(value) : bound;
    }

    /** PostgreSQL replaces BETWEEN by two comparisons before it matches keys. */
    private static ExpressionSyntax expandRangeTest(ExpressionSyntax syntax) {
        return syntax instanceof ExpressionSyntax.RangeTest test && !test.symmetric()
                ? new ExpressionSyntax.Conjunction(List.of(
                        new ExpressionSyntax.OperatorCall(">=", List.of(test.operand(), test.lower())),
                        new ExpressionSyntax.OperatorCall("<=", List.of(test.operand(), test.upper()))))
                : syntax;
    }

    private static Object createToken(ExpressionSyntax syntax, Expression bound) {
        return switch (syntax) {
            case ExpressionSyntax.ColumnName _ -> bound;
            case ExpressionSyntax.OperatorCall call -> call.symbol();
            case ExpressionSyntax.FunctionCall call -> call.name();
            case ExpressionSyntax.Negation negation
            when negation.isPartOfOperator() -> List.of("not", createToken(negation.operand(), bound));
            default -> syntax.getClass();
        };
    }

    /** Recognizes keys such as {@code a % 2} and {@code mod(a, 2)}, which bind alike although PostgreSQL groups by them separately. */
    boolean hasKeyInTwoForms() {
        return writtenKeys.stream().distinct().count()
                > writtenKeys.stream().map(WrittenKey::value).distinct().count();
    }

    boolean matchesSyntax() {
        return matchesSyntax;
    }

    /** Returns whether {@code expression}, or the operand of one of its subqueries, has the variable of a computed key. */
    boolean readsComputedKey(Expression expression) {
        return Variables.collect(List.of(expression)).stream()
                .map(scope.context()::getDefinition)
                .anyMatch(definition -> definition instanceof VariableDefinition.GroupKey
                        || definition.getDependencies().stream().anyMatch(this::readsComputedKey));
    }

    /** Returns what stands for {@code key} after the aggregation. A column or a constant stands for itself. */
    Expression getVariable(Expression key) {
        boolean isComputed = key instanceof ColumnReference variable
                ? scope.context().getDefinition(variable).isComputedOnDemand()
                : !Variables.collect(List.of(key)).isEmpty();
        return isComputed
                ? variablesByKey.computeIfAbsent(
                        key,
                        _ -> scope.context()
                                .createVariable(new VariableDefinition.GroupKey(scope.level(), key), key.type()))
                : key;
    }

    /** Inverts {@link #getVariable}. */
    Expression getKey(Expression expression) {
        return expression instanceof ColumnReference variable
                        && scope.context().getDefinition(variable) instanceof VariableDefinition.GroupKey key
                ? key.value()
                : expression;
    }

    void setGroupingSets(List<Set<Expression>> sets) {
        keys = sets.stream().flatMap(Set::stream).collect(Collectors.toSet());
        omittedKeys = keys.stream()
                .filter(key -> !sets.stream().allMatch(set -> set.contains(key)))
                .collect(Collectors.toSet());
    }

    /** Replaces the largest parts of {@code expression} that equal a key. Throws if one could as well be computed from other keys, with another result. */
    Expression resolveKeys(Expression expression) {
        checkUnambiguous(expression);
        if (keys.contains(expression)) {
            return getVariable(expression);
        }
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : expression.getChildren()) {
            operands.add(resolveKeys(operand));
        }
        return expression.withChildren(operands);
    }

    private void checkUnambiguous(Expression expression) {
        if (!omittedKeys.isEmpty()
                && !listOperands(expression).isEmpty()
                && keys.contains(Variables.replaceReferences(expression, this::getKey))
                && containsOmittedKey(expression)
                && listOperands(expression).stream().allMatch(this::isComputableFromKeys)) {
            throw SqlErrors.createUnsupported(
                    "an expression that repeats a grouping set key in a different form, if other keys determine that key,");
        }
    }

    private boolean containsOmittedKey(Expression expression) {
        return omittedKeys.contains(Variables.replaceReferences(expression, this::getKey))
                || listOperands(expression).stream().anyMatch(this::containsOmittedKey);
    }

    private boolean isComputableFromKeys(Expression expression) {
        boolean isOwnColumn = expression instanceof ColumnReference variable
                && scope.context().getDefinition(variable) instanceof VariableDefinition.InputColumn column
                && column.level() == scope.level();
        return keys.contains(getKey(expression))
                || (!isOwnColumn && listOperands(expression).stream().allMatch(this::isComputableFromKeys));
    }

    private List<Expression> listOperands(Expression expression) {
        return expression instanceof ColumnReference variable
                ? List.copyOf(scope.context().getDefinition(variable).getDependencies())
                : expression.getChildren();
    }
}
