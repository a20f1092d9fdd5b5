package dev.lockstep.dataflow.join;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.value.WordComparator;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * A B+ tree of the ids of stored rows with the words of their operands, sorted by one operand. Each inner entry has the lowest and
 * the highest word of every operand below it, so a search can decide about many rows at once. Errors sort first, then NULL, then
 * values. The index retains its words.
 */
final class SortedIndex {
    /** A full node splits at once, so an int has a bit for each entry. */
    private static final int CAPACITY = Integer.SIZE;

    private static final int ARRAY_OVERHEAD_BYTES = 32;

    /** The bounds of an operand that the rows are not sorted by rarely decide so few rows, so a search takes them. */
    private static final int MAX_UNSPLIT_ROWS = 4;

    /** What a search does with a range of rows. */
    enum Action {
        SKIP,
        SPLIT,
        VISIT
    }

    interface Search {
        /** Decides about the rows whose operands lie within the given words. A range that is too small to split is visited. */
        Action chooseAction(long[] lows, long[] highs);

        /** A quick test of the first {@code count} entries of a node. Returns a bit for each, which may be 0 only if its action is SKIP. */
        default int findEntriesInLimits(long[] lows, long[] highs, int count) {
            return -1;
        }
    }

    private final WordComparator[] comparators;
    private final int sortOperand;
    private final ValuePool pool;
    private final LongConsumer sizeListener;
    private final long[] rangeLows;
    private final long[] rangeHighs;
    private Node root;

    /** Entry i has the words from {@code i * comparators.length} on, and the id of its first row. In a leaf it is one row. */
    private final class Node {
        final long[] lows = new long[CAPACITY * comparators.length];
        final int[] rowIds = new int[CAPACITY];
        final long[] highs;
        final Node[] children;
        int count;

        Node(boolean isLeaf) {
            highs = isLeaf ? lows : lows.clone();
            children = new Node[isLeaf ? 0 : CAPACITY];
            sizeListener.accept(getSizeBytes());
        }

        boolean isLeaf() {
            return children.length == 0;
        }

        long getSizeBytes() {
            return (isLeaf() ? 1 : 2) * getLeafBytes(comparators.length);
        }

        void copyEntries(int from, Node target, int targetIndex, int entryCount) {
            int width = comparators.length;
            System.arraycopy(lows, from * width, target.lows, targetIndex * width, entryCount * width);
            System.arraycopy(rowIds, from, target.rowIds, targetIndex, entryCount);
            if (!isLeaf()) {
                System.arraycopy(highs, from * width, target.highs, targetIndex * width, entryCount * width);
                System.arraycopy(children, from, target.children, targetIndex, entryCount);
            }
        }

        void openEntry(int index) {
            copyEntries(index, this, index + 1, count++ - index);
        }

        void removeEntry(int index) {
            copyEntries(index + 1, this, index, count - index - 1);
            truncate(count - 1);
        }

        void truncate(int newCount) {
            if (!isLeaf()) {
                Arrays.fill(children, newCount, count, null);
            }
            count = newCount;
        }

        /** Updates the entry of a child that has gained a row with {@code words}. */
        void extendEntry(int index, long[] words) {
            rowIds[index] = children[index].rowIds[0];
            for (int operand = 0, offset = index * words.length; operand < words.length; operand++, offset++) {
                if (compareWords(operand, words[operand], lows[offset]) < 0) {
                    lows[offset] = words[operand];
                } else if (compareWords(operand, words[operand], highs[offset]) > 0) {
                    highs[offset] = words[operand];
                }
            }
        }

        /** Updates the entry of a nonempty child that has lost a row with {@code words}. */
        void reduceEntry(int index, long[] words) {
            rowIds[index] = children[index].rowIds[0];
            for (int operand = 0, offset = index * words.length; operand < words.length; operand++, offset++) {
                if (words[operand] == lows[offset] || words[operand] == highs[offset]) {
                    setChild(index, children[index]);
                    return;
                }
            }
        }

        void setChild(int index, Node child) {
            children[index] = child;
            rowIds[index] = child.rowIds[0];
            computeRange(child, 0, child.count, lows, highs, index * comparators.length);
        }
    }

    /** @param sizeListener receives each change of the index's heap size, in bytes */
    SortedIndex(WordComparator[] comparators, int sortOperand, ValuePool pool, LongConsumer sizeListener) {
        this.comparators = comparators;
        this.sortOperand = sortOperand;
        this.pool = pool;
        this.sizeListener = sizeListener;
        this.rangeLows = new long[comparators.length];
        this.rangeHighs = new long[comparators.length];
        this.root = new Node(true);
    }

    /** Returns about the heap of an index whose leaves are half full. */
    static long estimateSizeBytes(int operandCount, long rowCount) {
        return getLeafBytes(operandCount) * (1 + 2 * rowCount / CAPACITY);
    }

    private static long getLeafBytes(int operandCount) {
        return CAPACITY * ((long) operandCount * Long.BYTES + Integer.BYTES) + 3 * ARRAY_OVERHEAD_BYTES;
    }

    boolean isEmpty() {
        return root.count == 0;
    }

    /** Adds a row, unless the index has it. */
    void addRow(long[] words, int rowId) {
        insertEntry(root, words, rowId);
        if (root.count == CAPACITY) {
            Node child = root;
            root = new Node(false);
            root.children[root.count++] = child;
            splitChild(root, 0);
        }
    }

    /** Removes a row, if the index has it. */
    void removeRow(long[] words, int rowId) {
        removeEntry(root, words, rowId);
        while (!root.isLeaf() && root.count == 1) {
            sizeListener.accept(-root.getSizeBytes());
            root = root.children[0];
        }
    }

    /** Passes the ids of the rows that {@code search} selects to {@code visitor}, and examines ranges in the given direction. */
    void searchRows(Search search, boolean isDescending, IntConsumer visitor) {
        searchNode(root, search, isDescending, visitor);
    }

    /** Releases the words and the heap charge, after which the index must not be used. */
    void release() {
        releaseNode(root);
    }

    private void releaseNode(Node node) {
        sizeListener.accept(-node.getSizeBytes());
        if (node.isLeaf()) {
            Arrays.stream(node.lows, 0, node.count * comparators.length).forEach(pool::release);
        } else {
            Arrays.stream(node.children, 0, node.count).forEach(this::releaseNode);
        }
    }

    private void insertEntry(Node node, long[] words, int rowId) {
        int index = findLastEntryUpTo(node, words[sortOperand], rowId);
        if (!node.isLeaf()) {
            index = Math.max(0, index);
            Node child = node.children[index];
            insertEntry(child, words, rowId);
            if (child.count == CAPACITY) {
                splitChild(node, index);
            } else {
                node.extendEntry(index, words);
            }
        } else if (index < 0 || node.rowIds[index] != rowId) {
            node.openEntry(++index);
            node.rowIds[index] = rowId;
            for (int operand = 0; operand < words.length; operand++) {
                node.lows[index * words.length + operand] = words[operand];
                pool.retain(words[operand]);
            }
        }
    }

    private void splitChild(Node parent, int index) {
        Node child = parent.children[index];
        Node sibling = new Node(child.isLeaf());
        sibling.count = CAPACITY / 2;
        child.copyEntries(CAPACITY / 2, sibling, 0, sibling.count);
        child.truncate(CAPACITY / 2);
        parent.openEntry(index + 1);
        parent.setChild(index, child);
        parent.setChild(index + 1, sibling);
    }

    private void removeEntry(Node node, long[] words, int rowId) {
        int index = findLastEntryUpTo(node, words[sortOperand], rowId);
        if (index >= 0 && !node.isLeaf()) {
            removeEntry(node.children[index], words, rowId);
            shrinkChild(node, index, words);
        } else if (index >= 0 && node.rowIds[index] == rowId) {
            for (int operand = 0; operand < comparators.length; operand++) {
                pool.release(node.lows[index * comparators.length + operand]);
            }
            node.removeEntry(index);
        }
    }

    /** Removes a child that is empty, or merges it into its predecessor if both are small. */
    private void shrinkChild(Node parent, int index, long[] removedWords) {
        Node child = parent.children[index];
        if (index > 0 && parent.children[index - 1].count + child.count <= CAPACITY / 2) {
            Node previous = parent.children[index - 1];
            child.copyEntries(0, previous, previous.count, child.count);
            previous.count += child.count;
            parent.setChild(index - 1, previous);
        } else if (child.count > 0) {
            parent.reduceEntry(index, removedWords);
            return;
        }
        parent.removeEntry(index);
        sizeListener.accept(-child.getSizeBytes());
    }

    /** Returns the last entry that does not start after the given row, or -1. */
    private int findLastEntryUpTo(Node node, long sortWord, int rowId) {
        int lower = 0;
        int upper = node.count;
        while (lower < upper) {
            int middle = (lower + upper) >>> 1;
            int order = compareWords(sortOperand, node.lows[middle * comparators.length + sortOperand], sortWord);
            if (order < 0 || (order == 0 && node.rowIds[middle] <= rowId)) {
                lower = middle + 1;
            } else {
                upper = middle;
            }
        }
        return lower - 1;
    }

    /**
     * Searches the entries within the search's limits. Finding those costs far less than asking for actions, so a short run of them
     * is not examined further. An ascending search takes each run by itself.
     */
    private void searchNode(Node node, Search search, boolean isDescending, IntConsumer visitor) {
        int entries = search.findEntriesInLimits(node.lows, node.highs, node.count) & ((1 << node.count) - 1);
        while (entries != 0) {
            int from = Integer.numberOfTrailingZeros(entries);
            int to = isDescending
                    ? Integer.SIZE - Integer.numberOfLeadingZeros(entries)
                    : from + Integer.numberOfTrailingZeros(~entries >>> from);
            if (to - from == node.count || to - from > (node.isLeaf() ? MAX_UNSPLIT_ROWS : 1)) {
                searchRange(node, from, to, search, isDescending, visitor);
            } else if (node.isLeaf()) {
                visitRange(node, from, to, visitor);
            } else {
                splitRange(node, from, to, search, isDescending, visitor);
            }
            entries &= -1 << to;
        }
    }

    private void searchRange(Node node, int from, int to, Search search, boolean isDescending, IntConsumer visitor) {
        computeRange(node, from, to, rangeLows, rangeHighs, 0);
        switch (search.chooseAction(rangeLows, rangeHighs)) {
            case SKIP -> {}
            case VISIT -> visitRange(node, from, to, visitor);
            case SPLIT -> splitRange(node, from, to, search, isDescending, visitor);
        }
    }

    private void splitRange(Node node, int from, int to, Search search, boolean isDescending, IntConsumer visitor) {
        int middle = (from + to) >>> 1;
        if (node.isLeaf() && to - from <= (comparators.length == 1 ? 1 : MAX_UNSPLIT_ROWS)) {
            visitRange(node, from, to, visitor);
        } else if (to - from == 1) {
            WorkBudget.chargeCurrent(CAPACITY * WorkBudget.UNITS_PER_ROW / MAX_UNSPLIT_ROWS);
            searchNode(node.children[from], search, isDescending, visitor);
        } else {
            searchRange(node, isDescending ? middle : from, isDescending ? to : middle, search, isDescending, visitor);
            searchRange(node, isDescending ? from : middle, isDescending ? middle : to, search, isDescending, visitor);
        }
    }

    private static void visitRange(Node node, int from, int to, IntConsumer visitor) {
        for (int index = from; index < to; index++) {
            if (node.isLeaf()) {
                visitor.accept(node.rowIds[index]);
            } else {
                visitRange(node.children[index], 0, node.children[index].count, visitor);
            }
        }
    }

    /** Writes the lowest and the highest words of the entries {@code [from..to)} to the arrays, from {@code offset} on. */
    private void computeRange(Node node, int from, int to, long[] lows, long[] highs, int offset) {
        int width = comparators.length;
        for (int operand = 0; operand < width; operand++) {
            if (operand != sortOperand && tryComputeInlineRange(node, from, to, operand, lows, highs, offset)) {
                continue;
            }
            long low = node.lows[from * width + operand];
            long high = node.highs[(to - 1) * width + operand];
            for (int index = from * width + operand; operand != sortOperand && index < to * width; index += width) {
                low = compareWords(operand, node.lows[index], low) < 0 ? node.lows[index] : low;
                high = compareWords(operand, node.highs[index], high) > 0 ? node.highs[index] : high;
            }
            lows[offset + operand] = low;
            highs[offset + operand] = high;
        }
    }

    /** Like {@link #computeRange} for one operand. Returns false unless its words are inline and compare as numbers. */
    private boolean tryComputeInlineRange(
            Node node, int from, int to, int operand, long[] lows, long[] highs, int offset) {
        int width = comparators.length;
        long low = Long.MAX_VALUE;
        long high = Long.MIN_VALUE;
        long lowestHigh = Long.MAX_VALUE;
        for (int entry = from; entry < to; entry++) {
            low = Math.min(low, node.lows[entry * width + operand]);
            high = Math.max(high, node.highs[entry * width + operand]);
            lowestHigh = Math.min(lowestHigh, node.highs[entry * width + operand]);
        }
        lows[offset + operand] = low;
        highs[offset + operand] = high;
        return Words.isInline(Math.min(low, lowestHigh)) && comparators[operand].isInlineOrdered();
    }

    private int compareWords(int operand, long left, long right) {
        if (!Words.isNullOrError(Math.min(left, right))) {
            return comparators[operand].compare(left, right, pool);
        }
        // As words, NULL precedes the errors.
        return Words.isNullOrError(Math.max(left, right)) ? Long.compare(right, left) : Long.compare(left, right);
    }
}
