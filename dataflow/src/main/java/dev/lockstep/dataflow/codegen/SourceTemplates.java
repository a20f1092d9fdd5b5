package dev.lockstep.dataflow.codegen;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.Measures;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Helpers for printing generated code with one statement or term per column. */
final class SourceTemplates {
    /** HotSpot does not compile a large method, so a loop over more columns than this is not worth generating. */
    static final int MAX_COLUMN_COUNT = 64;

    private SourceTemplates() {}

    /** Repeats {@code template} for each index from {@code from} up to {@code to}, with # replaced by the index. */
    static String repeat(String template, int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(index -> template.replace("#", Integer.toString(index)))
                .collect(Collectors.joining());
    }

    /** Qualifies the names of the classes that generated code uses, since a class body has no imports. */
    static String qualifyNames(String source) {
        String qualified = source;
        for (Class<?> type : List.of(Batch.class, ValuePool.class, Words.class, Measures.class)) {
            qualified = qualified.replaceAll("(?<![\\w.])" + type.getSimpleName() + "\\b", type.getName());
        }
        return qualified;
    }
}
