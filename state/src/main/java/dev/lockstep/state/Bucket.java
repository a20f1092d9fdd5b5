package dev.lockstep.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link DeltaTable}'s binary trie, for the rows whose path starts with the {@code depth} top bits of {@code
 * prefix}. A leaf's oldest rows may be in packed blocks, and the others are in its pages, in the order of their arrival.
 */
final class Bucket {
    final long prefix;
    final int depth;
    final IntArrayList pages = new IntArrayList(0);
    /** The leaf's index in the table's arrays; a split passes it to the first child. */
    final int index;

    Bucket @Nullable [] children;
    /** The row count of the pages at which they are consolidated next. */
    int rewriteCount;
    /** The blocks in {@link PackedRows}. */
    List<PackedRows.Block> blocks = List.of();

    int packedRowCount;
    /** The packed row count at which those rows are consolidated next. */
    int mergeCount;
    /** The lookups since all of the bucket's rows were last rewritten. */
    int lookupCount;

    Bucket(long prefix, int depth, int index) {
        this.prefix = prefix;
        this.depth = depth;
        this.index = index;
    }

    void addBlock(PackedRows.Block block) {
        blocks = blocks.isEmpty() ? new ArrayList<>() : blocks;
        blocks.add(block);
        packedRowCount += block.rowCount();
    }

    void clearBlocks() {
        blocks = List.of();
        packedRowCount = 0;
    }

    /** Returns the bit of {@code path} that selects a child. */
    int selectChild(long path) {
        return (int) ((path << depth) >>> (Long.SIZE - 1));
    }
}
