package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.binding.ArrayConstruction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.sql.SqlErrors;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Expands {@code format} with a constant format string to a concatenation. */
final class FormatCalls {
    private static final Pattern PART = Pattern.compile("[^%]+|%.?", Pattern.DOTALL);

    private FormatCalls() {}

    static Expression bindFormat(List<Expression> arguments, SystemCallBinder calls) {
        if (!(BindingContext.requireLiteral(arguments.getFirst(), "format string")
                        .value()
                instanceof String format)) {
            return new Literal(null, DataType.TEXT);
        }
        Iterator<Expression> values = arguments.listIterator(1);
        List<Expression> parts = new ArrayList<>(List.of(new Literal("", DataType.TEXT)));
        for (String part :
                PART.matcher(format).results().map(MatchResult::group).toList()) {
            parts.add(
                    !part.startsWith("%") || part.equals("%%")
                            ? new Literal(part.replace("%%", "%"), DataType.TEXT)
                            : formatValue(part, values, calls));
        }
        return Calls.bindFunction("concat", parts);
    }

    private static Expression formatValue(String specifier, Iterator<Expression> values, SystemCallBinder calls) {
        if (!values.hasNext()) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "too few arguments for format()");
        }
        Expression text = ArrayConstruction.formatValue(calls.formatDerivedValue(values.next()));
        return switch (specifier) {
            case "%s" -> text;
            case "%I" ->
                Calls.bindCoalesce(List.of(
                        Objects.requireNonNull(calls.findCall("quote_ident", List.of(text))),
                        new Failure(ErrorCode.INVALID_PARAMETER_VALUE, DataType.TEXT)));
            case "%L" -> Objects.requireNonNull(calls.findCall("quote_nullable", List.of(text)));
            default -> throw SqlErrors.createUnsupported("the format specifier " + specifier);
        };
    }
}
