package dev.lockstep.expression.binding;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.FunctionRegistry;
import dev.lockstep.expression.function.Overload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Selects an overload by the steps of "Type Conversion" in PostgreSQL's manual. */
final class OverloadResolver {
    /** Every statement is bound on each execution. Only valid signatures are stored, so the map is bounded. */
    private static final Map<Signature, Overload> RESOLUTIONS = new ConcurrentHashMap<>();

    private record Signature(ScalarFunction function, List<TypeKind> argumentKinds) {}

    private final ScalarFunction function;
    private final List<DataType> argumentTypes;
    private List<Overload> candidates;

    private OverloadResolver(ScalarFunction function, List<DataType> argumentTypes) {
        this.function = function;
        this.argumentTypes = argumentTypes;
        candidates = FunctionRegistry.getOverloads(function).stream()
                .filter(this::acceptsArguments)
                .toList();
    }

    static Overload resolveOverload(ScalarFunction function, List<DataType> argumentTypes) {
        List<TypeKind> kinds = new ArrayList<>(argumentTypes.size());
        for (DataType type : argumentTypes) {
            if (type.isArray()) {
                throw createUndefinedError(function.getDisplayName(), argumentTypes);
            }
            kinds.add(type.kind());
        }
        return RESOLUTIONS.computeIfAbsent(
                new Signature(function, kinds), _ -> new OverloadResolver(function, argumentTypes).selectCandidate());
    }

    static LockstepException createUndefinedError(String name, List<DataType> argumentTypes) {
        return MissingFunctions.contains(name, argumentTypes)
                ? createError(ErrorCode.FEATURE_NOT_SUPPORTED, name, argumentTypes, "is not supported")
                : createError(ErrorCode.UNDEFINED_FUNCTION, name, argumentTypes, "does not exist");
    }

    static LockstepException createAmbiguityError(String name, List<DataType> argumentTypes) {
        return createError(ErrorCode.UNDEFINED_FUNCTION, name, argumentTypes, "is not unique; add explicit type casts");
    }

    private Overload selectCandidate() {
        if (candidates.isEmpty()) {
            throw createUndefinedError(function.getDisplayName(), argumentTypes);
        }
        if (function.isOperator()) {
            keepUniformSignature();
        }
        keepMostMatches((kind, index) -> !isUnknown(index) && kind == getArgumentKind(index));
        keepMostMatches((kind, index) ->
                !isUnknown(index) && (kind == getArgumentKind(index) || TypeCategory.isPreferred(kind)));
        for (int index = 0; index < argumentTypes.size(); index++) {
            if (isUnknown(index)) {
                keepPreferredCategory(index);
            }
        }
        keepUniformSignature();
        if (candidates.size() > 1) {
            throw createAmbiguityError(function.getDisplayName(), argumentTypes);
        }
        return candidates.getFirst();
    }

    private boolean acceptsArguments(Overload overload) {
        List<TypeKind> parameters = overload.parameters();
        return parameters.size() == argumentTypes.size()
                && IntStream.range(0, parameters.size())
                        .allMatch(index -> Coercions.canCoerce(
                                argumentTypes.get(index),
                                DataType.of(parameters.get(index)),
                                CoercionContext.IMPLICIT));
    }

    /** If all known arguments have one type, assumes that the unknown arguments have it too. */
    private void keepUniformSignature() {
        Set<TypeKind> knownKinds = IntStream.range(0, argumentTypes.size())
                .filter(index -> !isUnknown(index))
                .mapToObj(this::getArgumentKind)
                .collect(Collectors.toSet());
        if (knownKinds.size() == 1) {
            keepIfAny(overload -> knownKinds.containsAll(overload.parameters()));
        }
    }

    /** An unknown argument is a string if possible, else the preferred type of the only category on offer. */
    private void keepPreferredCategory(int index) {
        keepIfAny(overload -> overload.parameters().get(index) == TypeKind.TEXT);
        long categoryCount = candidates.stream()
                .map(overload -> TypeCategory.forKind(overload.parameters().get(index)))
                .distinct()
                .count();
        if (categoryCount == 1) {
            keepIfAny(overload -> TypeCategory.isPreferred(overload.parameters().get(index)));
        }
    }

    private void keepMostMatches(BiPredicate<TypeKind, Integer> isMatch) {
        ToLongFunction<Overload> matchCount = overload -> IntStream.range(0, argumentTypes.size())
                .filter(index -> isMatch.test(overload.parameters().get(index), index))
                .count();
        long maxMatchCount = candidates.stream().mapToLong(matchCount).max().orElseThrow();
        keepIfAny(overload -> matchCount.applyAsLong(overload) == maxMatchCount);
    }

    private void keepIfAny(Predicate<Overload> predicate) {
        List<Overload> matching = candidates.stream().filter(predicate).toList();
        if (!matching.isEmpty()) {
            candidates = matching;
        }
    }

    private boolean isUnknown(int index) {
        return argumentTypes.get(index).kind() == TypeKind.UNKNOWN;
    }

    private TypeKind getArgumentKind(int index) {
        return Overload.getParameterKind(argumentTypes.get(index));
    }

    private static LockstepException createError(
            ErrorCode code, String name, List<DataType> argumentTypes, String problem) {
        List<String> typeNames = argumentTypes.stream()
                .map(type -> type.withoutModifiers().toString())
                .toList();
        return new LockstepException(
                code,
                Character.isLetter(name.charAt(0))
                        ? "function %s(%s) %s".formatted(name, String.join(", ", typeNames), problem)
                        : "operator %s: %s".formatted(problem, String.join(" " + name + " ", typeNames)));
    }
}
