package dev.lockstep.expression.codegen;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.function.Invocation;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;

/** Prints constants and method calls as Java source. */
public final class JavaSource {
    private JavaSource() {}

    /** Prints an Integer, Long, enum constant or {@link DataType}. */
    public static String formatConstant(Object constant) {
        return switch (constant) {
            case Integer value -> "(" + value + ")";
            case Long value -> "0x" + Long.toHexString(value) + "L";
            case Enum<?> value -> value.getDeclaringClass().getName() + "." + value.name();
            case DataType type ->
                "new %s(%s, %s, %s)"
                        .formatted(
                                DataType.class.getName(), formatConstant(type.kind()), type.precision(), type.scale());
            default -> throw new IllegalArgumentException("cannot print constant=" + constant);
        };
    }

    /** Prints the call as an expression from words to a word, with the conversions of its representations. */
    static String formatInvocation(Invocation invocation, List<String> operandWords) {
        List<String> arguments = new ArrayList<>();
        for (int index = 0; index < operandWords.size(); index++) {
            arguments.add(expandTemplate(
                    invocation.getOperandRepresentation(index).getDecodeTemplate(),
                    operandWords.get(index),
                    invocation.operands().get(index).type()));
        }
        invocation.constants().forEach(constant -> arguments.add(formatConstant(constant)));
        if (invocation.takesPool()) {
            arguments.add("pool");
        }
        Method method = invocation.method();
        String call = "%s.%s(%s)"
                .formatted(method.getDeclaringClass().getName(), method.getName(), String.join(", ", arguments));
        return expandTemplate(invocation.getResultRepresentation().getEncodeTemplate(), call, invocation.type());
    }

    private static String expandTemplate(String template, String value, DataType type) {
        return template.replace("$type", formatConstant(type)).replace("$value", value);
    }
}
