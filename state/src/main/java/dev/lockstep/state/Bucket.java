package dev.lockstep.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link DeltaTable}'s binary trie, for the rows whose path starts with the {@code depth} top bits of {@code
 * prefix}. A leaf's rows are in its pages, in the order of their arrival.
 */
final class Bucket {
    final long prefix;
    final int depth;
    final IntArrayList pages = new IntArrayList(0);
    /** The leaf's index in the table's arrays; a split passes it to the first child. */
    final int index;

    Bucket @Nullable [] children;
    /** The row count at which the bucket is consolidated next. */
    int rewriteCount;
    /** The lookups since the bucket was last rewritten. */
    int lookupCount;

    Bucket(long prefix, int depth, int index) {
        this.prefix = prefix;
        this.depth = depth;
        this.index = index;
    }

    /** Returns the bit of {@code path} that selects a child. */
    int selectChild(long path) {
        return (int) ((path << depth) >>> (Long.SIZE - 1));
    }
}
