package dev.lockstep.state;

import dev.lockstep.state.run.RowPositions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link DeltaTable}'s binary trie, for the rows whose position starts with the {@code depth} top bits of {@code
 * fromPosition}. A leaf's rows are in its pages, in the order of their arrival.
 */
final class Bucket {
    final long fromPosition;
    final int depth;
    final @Nullable Bucket parent;
    final IntArrayList pages = new IntArrayList(0);

    /** The leaf's index in the table's arrays; a split passes it to the first child. */
    final int index;

    Bucket @Nullable [] children;

    /** The row count at which the leaf is consolidated next. */
    int rewriteCount;

    /** The lookups since the leaf was last rewritten. */
    int lookupCount;

    /** The row count after that rewrite. */
    int rewrittenRowCount;

    /** About how many of the rows that those lookups have found were appended after it. */
    int foundAppendedCount;

    /** The rows that the leaf lost to the runs of the last checkpoint. */
    int evictedRowCount;

    /**
     * Whether the rows of the last complete checkpoint are read from its runs. Those that are still in the pages are then
     * obsolete. The leaves of one group agree on this.
     */
    boolean isOffloaded;

    Bucket(@Nullable Bucket parent, long fromPosition, int index) {
        this.parent = parent;
        this.fromPosition = fromPosition;
        this.depth = parent == null ? 0 : parent.depth + 1;
        this.index = index;
        this.isOffloaded = parent != null && parent.isOffloaded;
    }

    long getPositionLimit() {
        return fromPosition + (RowPositions.LIMIT >>> depth);
    }

    /** Returns the bit of {@code position} that selects a child. */
    int selectChild(long position) {
        return (int) (position >>> (RowPositions.BITS - 1 - depth)) & 1;
    }
}
