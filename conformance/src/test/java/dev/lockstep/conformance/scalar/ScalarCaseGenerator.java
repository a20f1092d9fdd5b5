package dev.lockstep.conformance.scalar;

import com.google.common.base.Splitter;
import dev.lockstep.conformance.random.Choices;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.function.FunctionRegistry;
import dev.lockstep.expression.function.Overload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Generates one {@link ScalarCase}. Functions and their signatures come from the registry, so none can be left out. */
final class ScalarCaseGenerator {
    /** The constructs that are not calls of an overload. Each {@code #} is an operand, and all have related types. */
    static final List<String> FORMS = Splitter.on(';').trimResults().splitToList("""
            # IS NULL; # IS NOT NULL; # IS DISTINCT FROM #; # IS NOT DISTINCT FROM #; # BETWEEN # AND #; # NOT BETWEEN # AND #;
            # BETWEEN SYMMETRIC # AND #; # NOT BETWEEN SYMMETRIC # AND #; # IN (#, #, #); # NOT IN (#, #); NOT # < #;
            # = ANY (ARRAY[#, #]); # <> ALL (ARRAY[#, #]); # < ALL (ARRAY[#]); NOT # >= ANY (ARRAY[#, #]);
            (# = #) IS NOT TRUE; (# > #) IS FALSE; (# <= #) IS NOT UNKNOWN; (#, #) < (#, #); (#, #) <> (#, #); (#, #) IS NOT NULL;
            (#, #) NOT IN ((#, #), (#, #)); coalesce(#, #); coalesce(#, #, #)::text; nullif(#, #); greatest(#, #, #); least(#, #);
            CASE WHEN # < # THEN # ELSE # END; CASE # WHEN # THEN # WHEN # THEN # END; concat(#, #); concat_ws(',', #, #); + #; date(#);
            #::text LIKE ANY (ARRAY['a%', '%1%']); #::text NOT LIKE ALL (ARRAY['a%', '%1%']); #::text NOT ILIKE ANY (ARRAY['A%', '%b%', NULL]);
            #::text !~ ALL ('{a,1}'); #::text !~* ANY ('{}'); #::text NOT LIKE '%1!%' ESCAPE '!'; #::text NOT SIMILAR TO '%(1|a)_*';
            substring('INV-2024-17' FROM #); substring('INV-2024-17' FOR #); substring('INV-2024-17' FROM # FOR #); position(# IN #);
            trim(LEADING # FROM #); overlay('abcdef' PLACING 'x' FROM # FOR #); extract(epoch FROM #); # AT TIME ZONE 'Europe/Rome'""");

    private final Choices choices;
    private final List<DataType> types = new ArrayList<>();
    private final List<String> values = new ArrayList<>();

    ScalarCaseGenerator(Choices choices) {
        this.choices = choices;
    }

    /** Returns the functions that SQL can call. */
    static List<ScalarFunction> listFunctions() {
        return Arrays.stream(ScalarFunction.values())
                .filter(function -> !getNames(function).isEmpty())
                .toList();
    }

    ScalarCase generateCall(ScalarFunction function) {
        List<Overload> overloads = FunctionRegistry.getOverloads(function);
        List<TypeKind> kinds = overloads.isEmpty()
                ? Collections.nCopies(
                        2, choices.pickElement(BoundaryValues.TYPES).kind())
                : choices.pickElement(overloads.stream()
                        .map(Overload::parameters)
                        .sorted(Comparator.comparing(List::toString))
                        .toList());
        List<String> arguments = new ArrayList<>();
        for (TypeKind kind : kinds) {
            Optional<String> pattern = kind == TypeKind.TEXT
                    ? new PatternGenerator(choices)
                            .generateArgument(function, arguments.size(), kinds.size(), kinds.getFirst())
                    : Optional.empty();
            arguments.add(
                    pattern.map(text -> formatOperand(DataType.TEXT, text)).orElseGet(() -> generateOperand(kind)));
        }
        String name = function == ScalarFunction.REGEXP_LIKE && kinds.size() == 3
                ? "regexp_like"
                : choices.pickElement(getNames(function));
        if (Character.isLetter(name.charAt(0))) {
            return createCase(
                    (overloads.isEmpty() ? name : '"' + name + '"') + "(" + String.join(", ", arguments) + ")");
        }
        return createCase(
                switch (arguments.size()) {
                    case 1 -> name + " " + arguments.getFirst();
                    case 2 -> String.join(" " + name + " ", arguments);
                    default ->
                        "%s %s %s ESCAPE %s"
                                .formatted(
                                        arguments.get(0),
                                        name.endsWith("*") ? "ILIKE" : "LIKE",
                                        arguments.get(1),
                                        arguments.get(2));
                });
    }

    ScalarCase generateForm(String form) {
        TypeKind kind = choices.pickElement(BoundaryValues.TYPES).kind();
        return createCase(
                Pattern.compile("#").matcher(form).replaceAll(_ -> Matcher.quoteReplacement(generateOperand(kind))));
    }

    ScalarCase generateCast(DataType target) {
        return createCase((choices.isChosen(50)
                        ? formatOperand(DataType.TEXT, BoundaryValues.generateSpelling(target, choices))
                        : generateOperand(
                                choices.pickElement(BoundaryValues.TYPES).kind()))
                + "::" + target);
    }

    private static List<String> getNames(ScalarFunction function) {
        return switch (function) {
            case NEGATE -> List.of("-");
            case BIT_NOT -> List.of("~");
            default ->
                function.getSqlNames().stream()
                        .flatMap(name -> name.startsWith("~") ? Stream.of(name, "!" + name) : Stream.of(name))
                        .toList();
        };
    }

    /** Returns an operand that mostly has {@code kind}, and otherwise tests the resolution of overloads. */
    private String generateOperand(TypeKind kind) {
        boolean isExact = choices.isChosen(75);
        boolean isArbitrary = !isExact && choices.isChosen(20);
        DataType type = choices.pickElement(BoundaryValues.TYPES.stream()
                .filter(candidate ->
                        isExact ? candidate.kind() == kind : isArbitrary || areRelated(candidate, DataType.of(kind)))
                .toList());
        if (type.kind() == TypeKind.NUMERIC && choices.isChosen(25)) {
            return "%s(%s::%s, %s)"
                    .formatted(
                            choices.pickElement(List.of("coalesce", "greatest")),
                            formatRandomValue(type),
                            type,
                            choices.pickElement(List.of("0", "1.5", "2.000")));
        }
        return formatRandomValue(type);
    }

    private static boolean areRelated(DataType left, DataType right) {
        return Coercions.canCoerce(left, right, CoercionContext.IMPLICIT)
                || Coercions.canCoerce(right, left, CoercionContext.IMPLICIT);
    }

    private String formatRandomValue(DataType type) {
        return formatOperand(type, choices.isChosen(7) ? null : BoundaryValues.generateValue(type, choices));
    }

    /** Returns the value as a column, a typed constant or an untyped constant. */
    private String formatOperand(DataType type, String value) {
        if (choices.isChosen(35)) {
            return choices.isChosen(30) ? ScalarCase.quote(value) : "(" + ScalarCase.quote(value) + "::" + type + ")";
        }
        types.add(type);
        values.add(value);
        return "c" + (types.size() - 1);
    }

    private ScalarCase createCase(String expression) {
        return new ScalarCase(expression, types, values);
    }
}
