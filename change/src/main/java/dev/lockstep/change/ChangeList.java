package dev.lockstep.change;

import com.google.common.collect.Iterables;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * An ordered list of changes in memory, as one group of columns per shape and the group index of each change. The rows
 * of a group are in change order. The list is meant to be cleared and reused; groups may be empty. Its encoding is
 *
 * <pre>
 * | change count | group count | for each group: shape, row count, columns | group indexes, as a column |
 * </pre>
 */
public final class ChangeList {
    /** Constant columns take no space when encoded, so decoding has limits of its own. */
    public static final int MAX_CHANGE_COUNT = 1 << 16;

    static final int MAX_WORD_COUNT = 1 << 22;

    private static final int MAX_RETAINED_GROUP_COUNT = 64;

    /** A rule holds its constants, which may be large. */
    private static final int MAX_RETAINED_SHAPE_BYTES = 4 << 10;

    private final List<Group> groups = new ArrayList<>();
    private final Map<ChangeShape, Group> groupByShape = new HashMap<>();
    private boolean hasLargeShape;
    private long[] groupIndexes = new long[16];
    private int changeCount;

    /** The changes of one shape. The weights of {@code words} are unused. */
    public record Group(int index, ChangeShape shape, Batch words) {}

    public int getChangeCount() {
        return changeCount;
    }

    public List<Group> getGroups() {
        return groups;
    }

    public int getGroupIndex(int changeIndex) {
        return (int) groupIndexes[changeIndex];
    }

    /** Returns the group of {@code shape}, adding an empty one if needed. */
    private Group openGroup(ChangeShape shape) {
        Group group = groupByShape.get(shape);
        if (group == null) {
            group = new Group(groups.size(), shape, new Batch(shape.getWordCount()));
            groups.add(group);
            groupByShape.put(shape, group);
            hasLargeShape |= shape.getSizeBytes() > MAX_RETAINED_SHAPE_BYTES;
        }
        return group;
    }

    /** Returns whether a rule has long constants, which take heap whatever the number of changes. */
    public boolean hasLargeShape() {
        return hasLargeShape;
    }

    /**
     * Returns the size of the shapes and of each occurrence of a pooled value. It bounds the part of the encoding that
     * does not follow from the word count.
     */
    long computeContentBytes(ValuePool pool) {
        long sizeBytes = 0;
        for (Group group : groups) {
            int rowCount = group.words().getRowCount();
            sizeBytes += rowCount == 0 ? 0 : group.shape().getSizeBytes();
            for (long[] column : group.words().getColumns()) {
                sizeBytes += computeValueBytes(column, rowCount, pool);
            }
        }
        return sizeBytes;
    }

    static long computeValueBytes(long[] words, int count, ValuePool pool) {
        long sizeBytes = 0;
        for (int index = 0; index < count; index++) {
            sizeBytes += Words.isHandle(words[index]) ? pool.getByteCount(words[index]) : 0;
        }
        return sizeBytes;
    }

    /** Appends a change, and returns whether it is the first of its shape. */
    public boolean append(ChangeShape shape, long[] words) {
        Group group = openGroup(shape);
        group.words().appendRow(words, 1);
        ensureCapacity(changeCount + 1);
        groupIndexes[changeCount++] = group.index();
        return group.words().getRowCount() == 1;
    }

    /** Returns, for each change, its row in its group. */
    public int[] computeRows() {
        int[] nextRows = new int[groups.size()];
        int[] rows = new int[changeCount];
        for (int index = 0; index < changeCount; index++) {
            rows[index] = nextRows[getGroupIndex(index)]++;
        }
        return rows;
    }

    /**
     * Returns these changes with a word for every column in each insert: this list if none lacks any, and otherwise a new one.
     *
     * @param valuesByTable returns for a table's id the constant that each of its columns gets if an insert lacks it
     */
    public ChangeList padInserts(IntFunction<List<Expression>> valuesByTable, long nowTimestamp, ValuePool pool) {
        Predicate<Group> isNarrow = group -> !group.words().isEmpty()
                && group.shape().getKind().isInsert()
                && group.shape().getWordCount()
                        < valuesByTable.apply(group.shape().getTableId()).size();
        if (!Iterables.any(groups, isNarrow::test)) {
            return this;
        }
        ChangeList padded = new ChangeList();
        Group[] targets = new Group[groups.size()];
        Batch[] sources = new Batch[groups.size()];
        for (Group group : groups) {
            ChangeShape shape = group.shape();
            sources[group.index()] = group.words();
            if (isNarrow.test(group)) {
                List<Expression> values = valuesByTable.apply(shape.getTableId());
                sources[group.index()] = padRows(group.words(), values, nowTimestamp, pool);
                shape = shape.withColumnCount(values.size());
            }
            targets[group.index()] = padded.openGroup(shape);
        }
        // Two groups may now have one shape, whose rows must stay in change order.
        int[] nextRows = new int[groups.size()];
        padded.ensureCapacity(changeCount);
        for (int index = 0; index < changeCount; index++) {
            int groupIndex = getGroupIndex(index);
            targets[groupIndex].words().appendRow(sources[groupIndex], nextRows[groupIndex]++, 1);
            padded.groupIndexes[padded.changeCount++] = targets[groupIndex].index();
        }
        return padded;
    }

    private static Batch padRows(Batch rows, List<Expression> values, long nowTimestamp, ValuePool pool) {
        // Expressions need equal values to have equal handles, which the pool of a router does not ensure.
        ValuePool constants = new ValuePool();
        long[][] columns = Arrays.copyOf(rows.getColumns(), values.size());
        for (int column = rows.getColumnCount(); column < columns.length; column++) {
            columns[column] = new long[rows.getRowCount()];
            Arrays.fill(
                    columns[column],
                    pool.importWord(
                            Evaluator.evaluateConstant(
                                    Expressions.bindNow(values.get(column), nowTimestamp), constants),
                            constants));
        }
        return new Batch(columns, rows.getWeights(), rows.getRowCount());
    }

    public void appendAll(ChangeList source) {
        int[] targetIndexes = new int[source.groups.size()];
        for (Group group : source.groups) {
            if (!group.words().isEmpty()) {
                Group target = openGroup(group.shape());
                target.words().appendAll(group.words());
                targetIndexes[group.index()] = target.index();
            }
        }
        ensureCapacity(changeCount + source.changeCount);
        for (int index = 0; index < source.changeCount; index++) {
            groupIndexes[changeCount++] = targetIndexes[source.getGroupIndex(index)];
        }
    }

    /**
     * Appends the changes of {@code source} at the first {@code count} of {@code indexes}.
     *
     * @param sourceRows the result of {@code source.computeRows()}
     */
    public void appendSelection(ChangeList source, int[] sourceRows, int[] indexes, int count) {
        int[] ends = new int[source.groups.size()];
        for (int index = 0; index < count; index++) {
            ends[source.getGroupIndex(indexes[index])]++;
        }
        int[] targetIndexes = new int[ends.length];
        for (int group = 0, start = 0; group < ends.length; group++) {
            int rowCount = ends[group];
            targetIndexes[group] = rowCount == 0
                    ? -1
                    : openGroup(source.groups.get(group).shape()).index();
            ends[group] = start;
            start += rowCount;
        }
        int[] rowsByGroup = new int[count];
        ensureCapacity(changeCount + count);
        for (int index = 0; index < count; index++) {
            int group = source.getGroupIndex(indexes[index]);
            rowsByGroup[ends[group]++] = sourceRows[indexes[index]];
            groupIndexes[changeCount++] = targetIndexes[group];
        }
        for (int group = 0, start = 0; group < ends.length; start = ends[group++]) {
            if (start < ends[group]) {
                gatherRows(
                        source.groups.get(group).words(),
                        rowsByGroup,
                        start,
                        ends[group],
                        groups.get(targetIndexes[group]).words());
            }
        }
    }

    /** Removes the changes from index {@code newChangeCount} on. */
    public void truncate(int newChangeCount) {
        while (changeCount > newChangeCount) {
            Batch words = groups.get(getGroupIndex(--changeCount)).words();
            words.setRowCount(words.getRowCount() - 1);
        }
    }

    /** Removes all changes. Groups from before the call must not be used afterward. */
    public void clear() {
        if (groups.size() > MAX_RETAINED_GROUP_COUNT || hasLargeShape) {
            hasLargeShape = false;
            groups.clear();
            groupByShape.clear();
        }
        for (Group group : groups) {
            group.words().clear();
        }
        changeCount = 0;
    }

    public void encode(ColumnCodec codec, ValuePool pool, ByteWriter writer) {
        int[] encodedIndexes = new int[groups.size()];
        int encodedGroupCount = 0;
        for (Group group : groups) {
            encodedIndexes[group.index()] = group.words().isEmpty() ? -1 : encodedGroupCount++;
        }
        writer.writeVarint(changeCount).writeVarint(encodedGroupCount);
        for (Group group : groups) {
            int rowCount = group.words().getRowCount();
            if (rowCount > 0) {
                group.shape().writeTo(writer);
                writer.writeVarint(rowCount);
                for (long[] column : group.words().getColumns()) {
                    codec.encode(column, 0, rowCount, pool, writer);
                }
            }
        }
        if (encodedGroupCount > 1) {
            long[] indexes = new long[changeCount];
            Arrays.setAll(indexes, index -> encodedIndexes[getGroupIndex(index)]);
            codec.encode(indexes, 0, changeCount, pool, writer);
        }
    }

    /** Appends what {@link #encode} wrote. It is safe on untrusted bytes; after a failure the list must be cleared. */
    public void appendEncoded(ByteReader reader, ColumnCodec codec, ValuePool pool) {
        int count = reader.readVarintAsInt();
        checkLimit("changeCount", count, MAX_CHANGE_COUNT);
        int groupCount = reader.readCount();
        checkLimit("groupCount", groupCount, count);
        int[] targetIndexes = new int[groupCount];
        int[] rowCounts = new int[groupCount];
        long remainingRowCount = count;
        long wordCount = 0;
        for (int index = 0; index < groupCount; index++) {
            ChangeShape shape = ChangeShape.readFrom(reader);
            rowCounts[index] = reader.readVarintAsInt();
            remainingRowCount -= rowCounts[index];
            if (rowCounts[index] == 0 || remainingRowCount < 0 || shape.getWordCount() > reader.getRemaining()) {
                throw reader.createMalformedError("rowCount", rowCounts[index]);
            }
            wordCount += (long) rowCounts[index] * shape.getWordCount();
            checkLimit("wordCount", wordCount, MAX_WORD_COUNT);
            Group group = openGroup(shape);
            targetIndexes[index] = group.index();
            decodeRows(reader, codec, pool, group.words(), rowCounts[index]);
        }
        if (remainingRowCount != 0) {
            throw reader.createMalformedError("changeCount", count);
        }
        decodeGroupIndexes(reader, codec, pool, count, targetIndexes, rowCounts);
    }

    static void checkLimit(String name, long value, long limit) {
        if (value > limit) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "a segment's %s=%d exceeds the limit of %d", name, value, limit);
        }
    }

    private static void gatherRows(Batch source, int[] rows, int from, int to, Batch target) {
        int offset = target.getRowCount() - from;
        target.ensureCapacity(offset + to);
        for (int column = 0; column < source.getColumnCount(); column++) {
            long[] sourceWords = source.getColumn(column);
            long[] targetWords = target.getColumn(column);
            for (int index = from; index < to; index++) {
                targetWords[offset + index] = sourceWords[rows[index]];
            }
        }
        target.setRowCount(offset + to);
    }

    private static void decodeRows(ByteReader reader, ColumnCodec codec, ValuePool pool, Batch words, int rowCount) {
        int offset = words.getRowCount();
        words.ensureCapacity(offset + rowCount);
        for (long[] column : words.getColumns()) {
            codec.decode(reader, column, offset, rowCount, pool);
        }
        words.setRowCount(offset + rowCount);
    }

    private void decodeGroupIndexes(
            ByteReader reader, ColumnCodec codec, ValuePool pool, int count, int[] targetIndexes, int[] rowCounts) {
        int end = changeCount + count;
        ensureCapacity(end);
        if (targetIndexes.length == 1) {
            Arrays.fill(groupIndexes, changeCount, end, targetIndexes[0]);
        } else {
            codec.decode(reader, groupIndexes, changeCount, count, pool);
            for (int index = changeCount; index < end; index++) {
                long encodedIndex = groupIndexes[index];
                if (encodedIndex < 0 || encodedIndex >= rowCounts.length || --rowCounts[(int) encodedIndex] < 0) {
                    throw reader.createMalformedError("groupIndex", encodedIndex);
                }
                groupIndexes[index] = targetIndexes[(int) encodedIndex];
            }
        }
        changeCount = end;
    }

    private void ensureCapacity(int capacity) {
        if (capacity > groupIndexes.length) {
            groupIndexes = Arrays.copyOf(groupIndexes, Math.max(capacity, 2 * groupIndexes.length));
        }
    }
}
