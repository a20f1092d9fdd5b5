package dev.lockstep.expression.codegen;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression.Literal;
import java.util.ArrayList;
import java.util.List;

/**
 * The literals of generated code whose words are handles. Source code refers to them by index, so it is independent
 * of any pool, all shards share one class, and no user text is ever part of it.
 */
public final class ConstantTable {
    private final ValuePool ownPool = new ValuePool();
    private final List<Long> handles = new ArrayList<>();

    /** Returns the {@code constants} array for {@code pool}. The words stay valid until {@link #releaseWords}. */
    public long[] retainWords(ValuePool pool) {
        long[] words = new long[handles.size()];
        for (int index = 0; index < words.length; index++) {
            words[index] = pool.importWord(handles.get(index), ownPool);
            pool.retain(words[index]);
        }
        return words;
    }

    public static void releaseWords(long[] words, ValuePool pool) {
        for (long word : words) {
            pool.release(word);
        }
    }

    /** Returns the Java expression for the literal's word. */
    String getSource(Literal literal) {
        long word = Values.toWord(literal.value(), literal.type(), ownPool);
        if (!Words.isHandle(word)) {
            return JavaSource.formatConstant(word);
        }
        if (!handles.contains(word)) {
            handles.add(word);
        }
        return "constants[" + handles.indexOf(word) + "]";
    }
}
