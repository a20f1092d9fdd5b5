package dev.lockstep.expression.codegen;

import dev.lockstep.core.DataType;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.function.Invocation;
import dev.lockstep.expression.function.InvocationErrors;
import dev.lockstep.expression.function.Logic;
import dev.lockstep.expression.function.Lowering;
import dev.lockstep.expression.function.Representation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints Java statements that evaluate expressions, for inclusion in a generated loop. Equal subexpressions are
 * evaluated once wherever the earlier result is in scope. The statements use fully qualified names, declare locals
 * named {@code e0, e1, ...}, and need two variables in scope: {@code ValuePool pool}, and {@code long[] constants},
 * which holds the words of the {@link ConstantTable}.
 */
public final class ExpressionEmitter {
    /** HotSpot does not compile a method above 8,000 bytes, and a node takes up to about 50. */
    private static final int MAX_NODE_COUNT = 150;

    /** A method may have 64 KB of bytecode, and these statements take over two characters for each byte. */
    private static final int MAX_SOURCE_LENGTH = 128 << 10;

    private static final int MAX_CACHE_COUNT = 12;
    private static final String CALL_CACHE = CallCache.class.getName();
    private static final String WORDS = Words.class.getName();
    private static final String LOGIC = Logic.class.getName();

    private final StringBuilder source;
    private final IntFunction<String> columnSources;
    private final ConstantTable constants;
    private final Deque<Map<Expression, String>> scopes = new ArrayDeque<>();
    private int variableCount;
    private int cacheCount;

    /**
     * @param source receives the statements; the caller may append its own between calls
     * @param columnSources gives the Java expression that reads a column of the current row, such as {@code c3[row]}
     * @param constants may be shared by the emitters of one class
     */
    public ExpressionEmitter(StringBuilder source, IntFunction<String> columnSources, ConstantTable constants) {
        this.source = source;
        this.columnSources = columnSources;
        this.constants = constants;
        scopes.push(new HashMap<>());
    }

    /** Returns whether one method can hold the expressions and still be compiled to machine code. */
    public static boolean fitsInMethod(Collection<? extends Expression> expressions) {
        Set<Expression> nodes = new HashSet<>();
        expressions.forEach(expression -> Expressions.forEachNode(expression, nodes::add));
        return nodes.stream().mapToInt(node -> node.getChildren().size()).sum() <= MAX_NODE_COUNT;
    }

    /**
     * Returns whether the source is too long for one method, and therefore incomplete. {@link #fitsInMethod} does not rule that
     * out, because sibling blocks each repeat a shared subexpression.
     */
    public boolean isTooLong() {
        return source.length() > MAX_SOURCE_LENGTH;
    }

    /** Appends the statements, and returns the local variable or literal that holds the expression's word. */
    public String emitExpression(Expression expression) {
        if (isTooLong()) {
            return "0L";
        }
        for (Map<Expression, String> scope : scopes) {
            String variable = scope.get(expression);
            if (variable != null) {
                return variable;
            }
        }
        String variable = emitNode(expression);
        scopes.element().put(expression, variable);
        return variable;
    }

    /** Appends {@code header} and an opening brace. Results emitted until {@link #closeBlock} are local to the block. */
    public void openBlock(String header) {
        source.append(header).append(" {\n");
        scopes.push(new HashMap<>());
    }

    public void closeBlock() {
        scopes.pop();
        source.append("}\n");
    }

    /** Returns the declarations that must precede the loop around the statements emitted so far. */
    public String declareCaches() {
        return IntStream.range(0, cacheCount)
                .mapToObj(index -> "%1$s cache%2$s = new %1$s();\n".formatted(CALL_CACHE, index))
                .collect(Collectors.joining());
    }

    private String emitNode(Expression expression) {
        return switch (expression) {
            case ColumnReference column -> declareVariable(columnSources.apply(column.index()));
            case Literal literal -> constants.getSource(literal);
            case Failure failure -> JavaSource.formatConstant(Words.fromError(failure.code()));
            case Call call -> emitInvocation(Lowering.lowerCall(call));
            case Cast cast -> emitInvocation(Lowering.lowerCast(cast));
            case Case conditional -> emitCase(conditional);
            case Coalesce coalesce -> emitCoalesce(coalesce.operands());
            case And and -> emitConnective(and.operands(), Words.FALSE);
            case Or or -> emitConnective(or.operands(), Words.TRUE);
            case Parameter _, Now _ -> throw new IllegalArgumentException("unbound expression=" + expression);
        };
    }

    private String emitInvocation(Invocation invocation) {
        List<String> operands = new ArrayList<>();
        List<String> guardedOperands = new ArrayList<>();
        for (Expression operand : invocation.operands()) {
            operands.add(emitExpression(operand));
            if (invocation.strict() && !(operand instanceof Literal(Object value, DataType _) && value != null)) {
                guardedOperands.add(operands.getLast());
            }
        }
        String result = declareVariable("0L");
        if (!guardedOperands.isEmpty()) {
            String guard = guardedOperands.stream()
                    .map(operand -> WORDS + ".isNullOrError(" + operand + ")")
                    .collect(Collectors.joining(" || "));
            String propagated = guardedOperands.stream()
                    .reduce((left, right) -> LOGIC + ".propagate(" + left + ", " + right + ")")
                    .orElseThrow();
            source.append("if (%s) %s = %s; else ".formatted(guard, result, propagated));
        }
        String assignment = "%s = %s;\n".formatted(result, JavaSource.formatInvocation(invocation, operands));
        // Like the interpreter, this does not rely on Invocation.fallible, which ignores the limits of extreme values.
        source.append("try { %s } catch (RuntimeException failure) { %s = %s.toErrorWord(failure); }\n"
                .formatted(
                        addCache(invocation, operands, result, assignment), result, InvocationErrors.class.getName()));
        return result;
    }

    /** Returns {@code assignment} behind a {@link CallCache} if the call decodes or builds a text or a general numeric. */
    private String addCache(Invocation invocation, List<String> operands, String result, String assignment) {
        List<String> keys = new ArrayList<>();
        boolean isCostly = isCostly(invocation.getResultRepresentation());
        for (int index = 0; index < operands.size(); index++) {
            isCostly |= isCostly(invocation.getOperandRepresentation(index));
            if (!(invocation.operands().get(index) instanceof Literal)) {
                keys.add(operands.get(index));
            }
        }
        if (!isCostly || keys.isEmpty() || keys.size() > 2 || cacheCount == MAX_CACHE_COUNT) {
            return assignment;
        }
        return "if ((%1$s = cache%2$s.findResult(%3$s, %4$s)) == %5$s.ABSENT) { %6$s cache%2$s.putResult(%1$s); }\n"
                .formatted(
                        result,
                        cacheCount++,
                        keys.getFirst(),
                        keys.size() == 2 ? keys.getLast() : "0L",
                        CALL_CACHE,
                        assignment);
    }

    private static boolean isCostly(Representation representation) {
        return representation == Representation.TEXT || representation == Representation.DECIMAL;
    }

    private String emitCase(Case conditional) {
        String result = declareVariable("0L");
        // The first condition is always evaluated, so later expressions may reuse it.
        conditional.branches().stream().limit(1).forEach(branch -> emitExpression(branch.condition()));
        openBlock(result + "Case:");
        for (When branch : conditional.branches()) {
            source.append("%s = %s;\n".formatted(result, emitExpression(branch.condition())));
            openBlock("if (%s == 1L)".formatted(result));
            source.append("%1$s = %2$s; break %1$sCase;\n".formatted(result, emitExpression(branch.result())));
            closeBlock();
            source.append("if (%2$s.isError(%1$s)) break %1$sCase;\n".formatted(result, WORDS));
        }
        source.append("%s = %s;\n".formatted(result, emitExpression(conditional.otherwise())));
        closeBlock();
        return result;
    }

    private String emitCoalesce(List<Expression> operands) {
        String result = declareVariable(emitExpression(operands.getFirst()));
        for (Expression operand : operands.subList(1, operands.size())) {
            openBlock("if (%s == %s.NULL)".formatted(result, WORDS));
            source.append("%s = %s;\n".formatted(result, emitExpression(operand)));
            closeBlock();
        }
        return result;
    }

    private String emitConnective(List<Expression> operands, long absorbing) {
        if (operands.isEmpty()) {
            return JavaSource.formatConstant(Logic.not(absorbing));
        }
        String result = declareVariable(emitExpression(operands.getFirst()));
        for (Expression operand : operands.subList(1, operands.size())) {
            openBlock("if (%s != %sL)".formatted(result, absorbing));
            source.append("%1$s = %2$s.foldOperand(%1$s, %3$s, %4$sL);\n"
                    .formatted(result, LOGIC, emitExpression(operand), absorbing));
            closeBlock();
        }
        return result;
    }

    private String declareVariable(String initializer) {
        String name = "e" + variableCount++;
        source.append("long %s = %s;\n".formatted(name, initializer));
        return name;
    }
}
