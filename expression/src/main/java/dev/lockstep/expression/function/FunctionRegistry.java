package dev.lockstep.expression.function;

import com.google.common.base.Ascii;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.ScalarFunction;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The overloads that the {@link SqlFunction} methods declare. */
public final class FunctionRegistry {
    private static final Map<ScalarFunction, List<Overload>> OVERLOADS = collectOverloads(
            IntegerFunctions.class,
            DecimalFunctions.class,
            DoubleFunctions.class,
            TemporalArithmetic.class,
            TemporalFieldFunctions.class,
            TemporalConstructors.class,
            InexactDecimalFunctions.class,
            StringFunctions.class,
            PatternFunctions.class,
            ArrayFunctions.class,
            DateTimeTemplate.class,
            TemplateDateTimeParser.class,
            Casts.class,
            NumberTemplate.class);

    private FunctionRegistry() {}

    public static List<Overload> getOverloads(ScalarFunction function) {
        return OVERLOADS.getOrDefault(function, List.of());
    }

    /** Returns the overload whose parameters are exactly the types of the call's arguments. */
    public static Overload getOverload(Call call) {
        List<TypeKind> kinds = getArgumentKinds(call);
        return getOverloads(call.function()).stream()
                .filter(overload -> overload.acceptsKinds(kinds))
                .max(Comparator.comparingInt(overload -> overload.parameters().size()))
                .orElseThrow(() -> new IllegalArgumentException(
                        "no overload of function=%s takes types=%s".formatted(call.function(), kinds)));
    }

    static List<TypeKind> getArgumentKinds(Call call) {
        return call.arguments().stream()
                .map(argument -> Overload.getParameterKind(argument.type()))
                .toList();
    }

    static Map<ScalarFunction, List<Overload>> collectOverloads(Class<?>... classes) {
        Map<ScalarFunction, List<Overload>> overloads = new EnumMap<>(ScalarFunction.class);
        for (Class<?> declaringClass : classes) {
            for (Method method : declaringClass.getMethods()) {
                SqlFunction annotation = method.getAnnotation(SqlFunction.class);
                if (annotation != null) {
                    overloads
                            .computeIfAbsent(annotation.value(), _ -> new ArrayList<>())
                            .addAll(describeMethod(method, annotation));
                }
            }
        }
        return overloads;
    }

    private static List<Overload> describeMethod(Method method, SqlFunction annotation) {
        List<List<TypeKind>> signatures = annotation.types().length == 0
                ? List.of(deriveSignature(method))
                : Arrays.stream(annotation.types())
                        .map(FunctionRegistry::parseSignature)
                        .toList();
        return signatures.stream()
                .map(kinds -> new Overload(
                        kinds.subList(0, kinds.size() - 1), kinds.getLast(), method, annotation.fallible()))
                .toList();
    }

    private static List<TypeKind> deriveSignature(Method method) {
        return Stream.concat(Arrays.stream(method.getParameterTypes()), Stream.of(method.getReturnType()))
                .filter(javaType -> javaType != ValuePool.class)
                .map(javaType -> Representation.forJavaType(javaType).getDefaultKind())
                .toList();
    }

    private static List<TypeKind> parseSignature(String signature) {
        return Arrays.stream(signature.split(", | -> "))
                .map(name -> TypeKind.valueOf(Ascii.toUpperCase(name)))
                .toList();
    }
}
