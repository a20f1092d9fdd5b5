package dev.lockstep.expression.function;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.value.SqlTimeZone;
import java.lang.reflect.Method;
import java.util.List;

/** One signature of a function, and the method that implements it. Text stands for all string types. */
public record Overload(List<TypeKind> parameters, TypeKind result, Method method, boolean fallible) {
    /** Returns whether the method takes a time zone after the declared parameters. */
    boolean hasZoneParameter() {
        return method.getParameterCount() > parameters.size()
                && method.getParameterTypes()[parameters.size()] == SqlTimeZone.class;
    }

    /** Returns whether the result depends on the session's time zone, which a call may name in a further argument. */
    public boolean readsSessionZone() {
        return hasZoneParameter() && (result == TypeKind.TIMESTAMPTZ || parameters.contains(TypeKind.TIMESTAMPTZ));
    }

    /** Returns whether a call may have arguments of exactly these kinds. */
    boolean acceptsKinds(List<TypeKind> kinds) {
        return (kinds.size() == parameters.size() + 1 && readsSessionZone())
                ? parameters.equals(kinds.subList(0, parameters.size()))
                : parameters.equals(kinds);
    }

    /** Returns the kind under which overloads list {@code type}. */
    public static TypeKind getParameterKind(DataType type) {
        return type.isText() ? TypeKind.TEXT : type.kind();
    }
}
