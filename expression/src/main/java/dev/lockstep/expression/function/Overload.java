package dev.lockstep.expression.function;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import java.lang.reflect.Method;
import java.util.List;

/** One signature of a function, and the method that implements it. Text stands for all string types. */
public record Overload(List<TypeKind> parameters, TypeKind result, Method method, boolean fallible) {
    /** Returns the kind under which overloads list {@code type}. */
    public static TypeKind getParameterKind(DataType type) {
        return type.isText() ? TypeKind.TEXT : type.kind();
    }
}
