package dev.lockstep.dataflow.write;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Measures what one clause of a rule reads from a row, for an {@link InputMeter}. */
record InputSize(BitSet columns, @Nullable ExpansionEstimator expansion) {
    static InputSize create(List<Expression> expressions, ValuePool pool) {
        BitSet columns = new BitSet();
        expressions.forEach(expression -> columns.or(Expressions.getReferencedColumns(expression)));
        return new InputSize(columns, ExpansionEstimator.create(expressions, pool));
    }

    /** Returns the size of the long values that the clause reads, given the word of each column. */
    long measureValues(IntToLongFunction words, ValuePool wordPool) {
        return columns.stream()
                .mapToLong(words)
                .filter(Words::isHandle)
                .map(wordPool::getByteCount)
                .sum();
    }
}
