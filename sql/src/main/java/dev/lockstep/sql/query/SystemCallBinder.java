package dev.lockstep.sql.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.text.ArrayText;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.parser.Keywords;
import dev.lockstep.sql.query.Namespace.NamedValue;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import dev.lockstep.sql.system.CatalogTypes;
import dev.lockstep.sql.system.SystemDefinitions;
import dev.lockstep.sql.system.SystemDefinitions.SystemFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds the functions that describe the server and the session, and the casts that look up names in the catalogs. */
final class SystemCallBinder {
    private static final Map<String, String> SERVER_VALUES = Map.of(
            "version", "PostgreSQL 15.0 (Lockstep)",
            "current_database", "lockstep",
            "current_catalog", "lockstep",
            "current_schema", "public");
    private static final Set<String> USER_FUNCTIONS = Set.of("current_user", "current_role", "session_user", "user");

    private final Scope scope;

    SystemCallBinder(Scope scope) {
        this.scope = scope;
    }

    @Nullable
    Expression findCall(String name, List<Expression> arguments) {
        if (arguments.isEmpty() && SERVER_VALUES.containsKey(name)) {
            return new Literal(SERVER_VALUES.get(name), DataType.TEXT);
        } else if (arguments.isEmpty() && USER_FUNCTIONS.contains(name)) {
            return getSetting(name, SessionVariables.USER_NAME);
        } else if (name.equals("current_setting") && arguments.size() == 1) {
            return bindCurrentSetting(arguments.getFirst());
        } else if (name.equals("lockstep.reserved_words")) {
            return new Literal(
                    Keywords.getReservedWords().stream()
                            .sorted()
                            .map(ArrayText::quoteElement)
                            .collect(Collectors.joining(",", "{", "}")),
                    DataType.TEXT);
        } else if (name.equals("json_build_object") && scope.context().readsSystemView()) {
            // Clients call it for the rows of catalogs that are empty here, so it fails only if it is evaluated.
            return new Failure(ErrorCode.FEATURE_NOT_SUPPORTED, DataType.TEXT);
        }
        SystemFunction function = SystemDefinitions.findFunction(name, arguments.size());
        return function == null ? null : inlineFunction(name, function, arguments);
    }

    /** Binds an explicit cast. Between text and a type such as {@code regclass}, that is a lookup. */
    Expression bindCast(Expression operand, DataType target) {
        if (CatalogTypes.isOidAlias(target) && operand.type().isText()) {
            Expression name = Coercions.resolveUnknown(operand);
            ErrorCode code =
                    target.toString().equals("regclass") ? ErrorCode.UNDEFINED_TABLE : ErrorCode.UNDEFINED_OBJECT;
            Expression oid = Coercions.relabel(callLookup("lockstep.parse_oid", target, name), target);
            return Plans.restrict(
                    Expressions.not(Expressions.isNull(name)),
                    Calls.bindCoalesce(List.of(oid, new Failure(code, target))));
        }
        if (target.equals(DataType.arrayOf(DataType.TIMESTAMPTZ))
                && operand instanceof Literal(String text, DataType _)) {
            return new Literal(
                    ArrayText.normalizeArray(
                            text, DataType.TIMESTAMPTZ, scope.context().getZone()),
                    target);
        }
        return Coercions.coerce(target.isText() ? formatOidAlias(operand) : operand, target, CoercionContext.EXPLICIT);
    }

    /** Returns the name that a value of a type such as {@code regclass} prints as, and any other value unchanged. */
    Expression formatOidAlias(Expression value) {
        return CatalogTypes.isOidAlias(value.type()) ? callLookup("lockstep.format_oid", value.type(), value) : value;
    }

    private Expression callLookup(String name, DataType aliasType, Expression argument) {
        return requireNonNull(findCall(name, List.of(new Literal(aliasType.toString(), DataType.TEXT), argument)));
    }

    private Expression bindCurrentSetting(Expression argument) {
        Expression name = scope.context().finish(Coercions.coerce(argument, DataType.TEXT, CoercionContext.IMPLICIT));
        if (Expressions.containsNode(name, Parameter.class::isInstance)
                || !(BindingContext.requireLiteral(name, "argument of current_setting")
                                .value()
                        instanceof String text)) {
            return name;
        }
        return Ascii.equalsIgnoreCase(text, "timezone") && !scope.context().defersZone()
                ? new Literal(scope.context().getZone().name(), DataType.TEXT)
                : getSetting("current_setting", Ascii.toLowerCase(text));
    }

    private Expression getSetting(String functionName, String settingName) {
        scope.context().requireAdHoc(functionName);
        return new Literal(scope.context().getSessionVariables().getValue(settingName), DataType.TEXT);
    }

    private Expression inlineFunction(String name, SystemFunction function, List<Expression> arguments) {
        scope.context().requireAdHoc("the function " + name);
        List<NamedValue> values = new ArrayList<>();
        for (SystemDefinitions.Field parameter : function.parameters()) {
            Expression argument = arguments.get(values.size());
            if (!parameter.typeName().equals("any")) {
                DataType type = TypeNames.resolveInExpression(new TypeName(parameter.typeName(), List.of()));
                if (!CatalogTypes.isOidAlias(type)
                        && !Coercions.canCoerce(argument.type(), type, CoercionContext.ASSIGNMENT)) {
                    throw LockstepException.format(
                            ErrorCode.UNDEFINED_FUNCTION,
                            "function %s takes type %s, not %s",
                            name,
                            type,
                            argument.type());
                }
                argument = bindCast(argument, type);
            }
            values.add(new NamedValue(parameter.name(), argument));
        }
        return scope.withNamespace(Namespace.ofTable(name, values)).bind(function.body());
    }
}
