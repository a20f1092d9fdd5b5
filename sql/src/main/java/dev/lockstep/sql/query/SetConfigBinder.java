package dev.lockstep.sql.query;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds {@code SELECT set_config(name, value, is_local)} as a SET, since expressions have no side effects. */
public final class SetConfigBinder {
    private static final List<DataType> PARAMETER_TYPES = List.of(DataType.TEXT, DataType.TEXT, DataType.BOOLEAN);

    private SetConfigBinder() {}

    /** Returns null unless the call is the whole statement. */
    public static @Nullable Statement findStatement(StatementSyntax syntax, BindingContext context) {
        if (!(syntax instanceof QueryStatement query
                && query.query() instanceof SelectSyntax select
                && select.items().size() == 1
                && select.from().isEmpty()
                && select.where() == null
                && select.having() == null
                && select.items().getFirst().expression() instanceof FunctionCall call
                && call.name().equals("set_config")
                && call.arguments().size() == PARAMETER_TYPES.size())) {
            return null;
        }
        List<@Nullable Object> values = new ArrayList<>();
        for (Expression argument : Scope.createRoot(context, Namespace.EMPTY).bindAll(call.arguments())) {
            Expression value = context.finish(
                    Coercions.coerce(argument, PARAMETER_TYPES.get(values.size()), CoercionContext.IMPLICIT));
            // A parameter has no value while the statement is only described.
            values.add(
                    Expressions.containsNode(value, Parameter.class::isInstance)
                            ? null
                            : BindingContext.requireLiteral(value, "argument of set_config")
                                    .value());
        }
        return new Statement.SetConfig(
                new Statement.SetVariable(
                        Ascii.toLowerCase(String.valueOf(values.get(0))),
                        (String) values.get(1),
                        values.get(2) instanceof Boolean isLocal && isLocal),
                SelectList.getName(select.items().getFirst()));
    }
}
