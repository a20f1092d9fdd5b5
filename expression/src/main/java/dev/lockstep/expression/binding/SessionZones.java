package dev.lockstep.expression.binding;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.DataType;
import dev.lockstep.core.Interval;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.expression.function.FunctionRegistry;
import dev.lockstep.expression.function.Overload;
import dev.lockstep.expression.text.ArrayText;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a session's time zone explicit in expressions. A cast or call that depends on the zone is bound without one, and
 * evaluates as in UTC; {@link #applyZone} replaces it by a call that names the zone. A stored plan therefore keeps the
 * zone that was applied to it, and evaluation reads no session state.
 */
public final class SessionZones {
    private static final SqlTimeZone EASTERN_ZONE = TimeZoneNames.getFixedZone(1);
    private static final SqlTimeZone WESTERN_ZONE = TimeZoneNames.getFixedZone(-1);

    private static final ScopedValue<ParsedConstants> PARSED_CONSTANTS = ScopedValue.newInstance();

    /** @param arraysByElement the text of each parsed array, by the very strings of its elements */
    private record ParsedConstants(List<String> texts, IdentityHashMap<String, String> arraysByElement) {}

    private SessionZones() {}

    /** Runs {@code binder}, and returns the very strings that it has read as quoted timestamptz constants, or as arrays of them. */
    public static List<String> collectConstants(Runnable binder) {
        List<String> texts = new ArrayList<>();
        ScopedValue.where(PARSED_CONSTANTS, new ParsedConstants(texts, new IdentityHashMap<>()))
                .run(binder);
        return texts;
    }

    /** Returns the elements of a quoted array, so that {@link #collectConstants} can trace them to it. */
    public static List<@Nullable String> parseArrayConstant(String arrayText) {
        List<@Nullable String> elements = ArrayText.parseElements(arrayText);
        if (PARSED_CONSTANTS.isBound()) {
            elements.forEach(element -> PARSED_CONSTANTS.get().arraysByElement.put(element, arrayText));
        }
        return elements;
    }

    /** Returns whether the root of {@code node} needs the session's zone and names none. */
    public static boolean needsZone(Expression node) {
        return switch (node) {
            case Cast cast -> isInstant(cast) != isInstant(cast.operand());
            case Call call -> needsZoneArgument(call);
            default -> false;
        };
    }

    /** Returns whether {@code node} is a quoted timestamptz constant that has yet to be read in a zone. */
    public static boolean isLocalConstant(Expression node) {
        return node instanceof Cast(Literal literal, DataType _)
                && literal.type().kind() == TypeKind.UNKNOWN;
    }

    /** Applies {@code zone} to the root of {@code node}, whose operands already have it, and folds the result. */
    public static Expression applyZone(Expression node, SqlTimeZone zone) {
        if (zone.isUtc() || !needsZone(node)) {
            return ConstantFolder.foldNode(node);
        }
        Literal zoneName = new Literal(TimeZoneNames.getUnambiguousName(zone), DataType.TEXT);
        if (node instanceof Call call) {
            return createCall(
                    call.function(),
                    call.type(),
                    Stream.concat(call.arguments().stream(), Stream.of(zoneName))
                            .toArray(Expression[]::new));
        }
        Expression operand = node.getChildren().getFirst();
        if (operand.type().isText()) {
            return createCall(ScalarFunction.PARSE_IN_ZONE, DataType.TIMESTAMPTZ, operand, zoneName);
        } else if (isInstant(node)) {
            return createCall(
                    ScalarFunction.TIMEZONE,
                    DataType.TIMESTAMPTZ,
                    zoneName,
                    Coercions.convert(operand, DataType.TIMESTAMP));
        }
        return Coercions.convert(
                node.type().isText()
                        ? createCall(ScalarFunction.FORMAT_IN_ZONE, DataType.TEXT, operand, zoneName)
                        : createCall(ScalarFunction.TIMEZONE, DataType.TIMESTAMP, zoneName, operand),
                node.type());
    }

    /** Folds the root of {@code node} unless its value depends on a zone that is not applied yet. */
    public static Expression foldWithoutZone(Expression node) {
        Expression folded = ConstantFolder.foldNode(node);
        boolean isValue = folded instanceof Failure || (folded instanceof Literal literal && literal.value() != null);
        return isValue && needsZone(node) ? node : folded;
    }

    /** Parses a quoted timestamptz constant, or defers that if the text names no zone. Invalid text throws. */
    static Expression parseConstant(String text) {
        if (PARSED_CONSTANTS.isBound()) {
            ParsedConstants parsed = PARSED_CONSTANTS.get();
            parsed.texts.add(parsed.arraysByElement.getOrDefault(text, text));
        }
        ValuePool pool = new ValuePool();
        byte[] bytes = text.getBytes(UTF_8);
        long word = TextInput.parse(bytes, 0, bytes.length, DataType.TIMESTAMPTZ, pool);
        // This zone moves a local time toward 1970, and so never out of range.
        SqlTimeZone otherZone = word > 0 ? EASTERN_ZONE : WESTERN_ZONE;
        return TextInput.parse(bytes, 0, bytes.length, DataType.TIMESTAMPTZ, otherZone, pool) != word
                ? new Cast(new Literal(TextInput.normalizeDateSpelling(text), DataType.UNKNOWN), DataType.TIMESTAMPTZ)
                : new Literal(Values.toObject(word, DataType.TIMESTAMPTZ, pool), DataType.TIMESTAMPTZ);
    }

    private static boolean needsZoneArgument(Call call) {
        if ((!isInstant(call) && call.arguments().stream().noneMatch(SessionZones::isInstant))
                || FunctionRegistry.getOverloads(call.function()).isEmpty()
                || call.arguments().stream().anyMatch(SessionZones::isFixedDuration)) {
            return false;
        }
        Overload overload = FunctionRegistry.getOverload(call);
        return overload.readsSessionZone()
                && overload.parameters().size() == call.arguments().size();
    }

    private static boolean isFixedDuration(Expression argument) {
        return argument instanceof Literal(Interval interval, DataType _)
                && interval.months() == 0
                && interval.days() == 0;
    }

    public static boolean isInstant(Expression expression) {
        return expression.type().kind() == TypeKind.TIMESTAMPTZ;
    }

    private static Expression createCall(ScalarFunction function, DataType type, Expression... arguments) {
        return ConstantFolder.foldNode(new Call(function, List.of(arguments), type));
    }
}
