package dev.lockstep.gateway.feed;

import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.value.WordComparator;

/** A word that is neither NULL nor an error, in SQL's order. Different words may tie, as 1.0 and 1.00 do. */
record OrderedWord(long word, WordComparator comparator, ValuePool pool) implements Comparable<OrderedWord> {
    @Override
    public int compareTo(OrderedWord other) {
        return comparator.compare(word, other.word, pool);
    }
}
