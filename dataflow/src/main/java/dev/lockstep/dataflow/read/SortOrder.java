package dev.lockstep.dataflow.read;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.logical.SortKey;
import it.unimi.dsi.fastutil.longs.LongComparator;

/** The order of the words of a {@link SortKey}. */
public final class SortOrder {
    private SortOrder() {}

    /** Errors tie with NULL. */
    public static LongComparator createComparator(SortKey key, ValuePool pool) {
        WordComparator comparator = WordComparator.forType(key.expression().type());
        int direction = key.descending() ? -1 : 1;
        int nullDirection = key.nullsFirst() ? -1 : 1;
        return (left, right) -> Words.isNullOrError(Math.min(left, right))
                ? nullDirection * Integer.signum(Boolean.compare(Words.isNullOrError(left), Words.isNullOrError(right)))
                : direction * Integer.signum(comparator.compare(left, right, pool));
    }
}
