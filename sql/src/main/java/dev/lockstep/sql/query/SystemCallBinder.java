package dev.lockstep.sql.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.core.Column;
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
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.parser.Keywords;
import dev.lockstep.sql.query.Namespace.NamedValue;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeCast;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import dev.lockstep.sql.syntax.QuerySyntax.SelectItem;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import dev.lockstep.sql.system.CatalogTypes;
import dev.lockstep.sql.system.SystemDefinitions;
import dev.lockstep.sql.system.SystemDefinitions.SystemFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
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

    /** Clients call these for catalog rows that do not exist here, so they fail only when they are evaluated. */
    private static final Set<String> UNEVALUATED_FUNCTIONS = Set.of("json_build_object", "set_config");

    private static final Pattern ADVISORY_LOCK_FUNCTION =
            Pattern.compile("pg_(try_)?advisory_(xact_)?(un)?lock(_shared)?");

    private final Scope scope;

    SystemCallBinder(Scope scope) {
        this.scope = scope;
    }

    @Nullable
    Expression findCall(String name, List<Expression> arguments) {
        if (arguments.isEmpty() && SERVER_VALUES.containsKey(name)) {
            return new Literal(SERVER_VALUES.get(name), DataType.TEXT);
        } else if (arguments.isEmpty() && USER_FUNCTIONS.contains(name)) {
            return getSetting(name, SessionVariables.USER_NAME, false);
        } else if (name.equals("current_setting") && (arguments.size() == 1 || arguments.size() == 2)) {
            return bindCurrentSetting(arguments);
        } else if (name.equals("lockstep.reserved_words")) {
            return new Literal(
                    Keywords.getQuotedWords().stream()
                            .sorted()
                            .map(ArrayText::quoteElement)
                            .collect(Collectors.joining(",", "{", "}")),
                    DataType.TEXT);
        } else if (name.equals("format") && !arguments.isEmpty()) {
            return FormatCalls.bindFormat(arguments, this);
        } else if (name.equals("lockstep.is_public_visible")) {
            scope.context().requireAdHoc(name);
            return new Literal(SessionVariables.isPublicSchemaVisible(), DataType.BOOLEAN);
        } else if (name.equals("lockstep.fail_as_unsupported")) {
            return new Failure(ErrorCode.FEATURE_NOT_SUPPORTED, DataType.TEXT);
        } else if (UNEVALUATED_FUNCTIONS.contains(name) && scope.context().readsSystemView()) {
            return new Failure(ErrorCode.FEATURE_NOT_SUPPORTED, DataType.TEXT);
        } else if (ADVISORY_LOCK_FUNCTION.matcher(name).matches()) {
            throw SqlErrors.createUnsupported("an advisory lock");
        }
        SystemFunction function = SystemDefinitions.findFunction(name, arguments.size());
        return function == null
                ? null
                : bindParameters(name, function, arguments).bind(function.body());
    }

    /** Binds an explicit cast. Between text and a type such as {@code regclass}, that is a lookup. */
    Expression bindCast(Expression operand, DataType target) {
        if (CatalogTypes.isOidAlias(target)
                && operand instanceof Literal(String text, DataType _)
                && text.matches("\\d{1,9}")) {
            return new Literal(Long.valueOf(text), target);
        } else if (CatalogTypes.isOidAlias(target) && operand.type().isText()) {
            Expression name = Coercions.resolveUnknown(operand);
            ErrorCode code =
                    target.toString().equals("regclass") ? ErrorCode.UNDEFINED_TABLE : ErrorCode.UNDEFINED_OBJECT;
            Expression oid = Coercions.relabel(callLookup("lockstep.parse_oid", target, name), target);
            return Plans.restrict(
                    Expressions.not(Expressions.isNull(name)),
                    Calls.bindCoalesce(List.of(oid, new Failure(code, target))));
        }
        if (target.equals(DataType.arrayOf(DataType.TIMESTAMPTZ))
                && !scope.context().defersZone()
                && operand instanceof Literal(String text, DataType _)) {
            return new Literal(
                    ArrayText.normalizeArray(
                            text, DataType.TIMESTAMPTZ, scope.context().getZone()),
                    target);
        }
        return Coercions.coerce(
                target.isText() && !target.isArray() ? formatDerivedValue(operand) : operand,
                target,
                CoercionContext.EXPLICIT);
    }

    /** Returns the text of an array or of a type such as {@code regclass}, and any other value unchanged. */
    Expression formatDerivedValue(Expression value) {
        if (value.type().isArray()) {
            return Coercions.relabel(value, DataType.TEXT);
        }
        return CatalogTypes.isOidAlias(value.type()) ? callLookup("lockstep.format_oid", value.type(), value) : value;
    }

    /** Replaces the outputs of a statement's query that have a type such as {@code regclass} by their names. */
    BoundQuery formatOidAliases(BoundQuery query) {
        if (query.getColumns().stream().noneMatch(column -> CatalogTypes.isOidAlias(column.type()))) {
            return query;
        }
        List<String> names = new ArrayList<>();
        List<SelectItem> items = new ArrayList<>();
        List<Expression> columns = Plans.getColumns(query.plan());
        columns.forEach(_ -> names.add("column" + names.size()));
        for (Column column : query.getColumns()) {
            ColumnName value = new ColumnName(null, names.get(items.size()));
            items.add(new SelectItem(
                    CatalogTypes.isOidAlias(column.type())
                            ? new TypeCast(value, new TypeName("text", List.of()))
                            : value,
                    column.name()));
        }
        List<SortItem> ordering = query.ordering().stream()
                .map(key -> new SortItem(
                        new ColumnName("result", names.get(columns.indexOf(key.expression()))),
                        key.descending(),
                        key.nullsFirst()))
                .toList();
        return SelectBinder.bindSelect(
                new SelectSyntax(
                        false, List.of(), items, List.of(new NamedTable("result", false)), null, null, null, Map.of()),
                ordering,
                scope.withCommonTables(Map.of("result", BoundQuery.of(query.plan(), names))));
    }

    private Expression callLookup(String name, DataType aliasType, Expression argument) {
        return requireNonNull(findCall(name, List.of(new Literal(aliasType.toString(), DataType.TEXT), argument)));
    }

    private Expression bindCurrentSetting(List<Expression> arguments) {
        Expression argument = arguments.getFirst();
        boolean allowsMissing = arguments.size() == 2
                && BindingContext.requireLiteral(
                                Coercions.coerceToBoolean(arguments.getLast(), "current_setting"),
                                "argument of current_setting")
                        .equals(Expressions.TRUE);
        if (!Variables.collect(List.of(argument)).isEmpty() && arguments.size() == 1) {
            return Plans.restrict(
                    Expressions.not(Expressions.isNull(argument)),
                    Calls.bindCoalesce(List.of(
                            requireNonNull(findCall("lockstep.find_setting", arguments)),
                            new Failure(ErrorCode.UNDEFINED_OBJECT, DataType.TEXT))));
        }
        Expression name = scope.context().finish(Coercions.coerce(argument, DataType.TEXT, CoercionContext.IMPLICIT));
        if (Expressions.containsNode(name, Parameter.class::isInstance)
                || !(BindingContext.requireLiteral(name, "argument of current_setting")
                                .value()
                        instanceof String text)) {
            return name;
        }
        return Ascii.equalsIgnoreCase(text, "timezone") && !scope.context().defersZone()
                ? new Literal(scope.context().getZone().name(), DataType.TEXT)
                : getSetting("current_setting", Ascii.toLowerCase(text), allowsMissing);
    }

    private Expression getSetting(String functionName, String settingName, boolean allowsMissing) {
        scope.context().requireAdHoc(functionName);
        String value = SessionVariables.getValues().get(settingName);
        if (value == null && !allowsMissing) {
            throw LockstepException.format(
                    ErrorCode.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"", settingName);
        }
        return new Literal(value, DataType.TEXT);
    }

    /** Returns the scope of the body of {@code function}. */
    Scope bindParameters(String name, SystemFunction function, List<Expression> arguments) {
        scope.context().requireAdHoc("the function " + name);
        List<NamedValue> values = new ArrayList<>();
        for (SystemDefinitions.Field parameter : function.parameters()) {
            Expression argument = arguments.get(values.size());
            if (!parameter.typeName().equals("any")) {
                DataType type = TypeNames.resolveInExpression(new TypeName(parameter.typeName(), List.of()));
                if (!CatalogTypes.isOidAlias(type)
                        && !Coercions.canCoerce(
                                argument.type(),
                                type,
                                type.equals(CatalogTypes.OID)
                                        ? CoercionContext.ASSIGNMENT
                                        : CoercionContext.IMPLICIT)) {
                    throw SqlErrors.createUnsupported("an argument of type %s in place of %s for function %s"
                            .formatted(argument.type(), type, name));
                }
                argument = bindCast(argument, type);
            }
            values.add(new NamedValue(parameter.name(), argument));
        }
        return scope.withNamespace(Namespace.ofTable(name, values));
    }
}
