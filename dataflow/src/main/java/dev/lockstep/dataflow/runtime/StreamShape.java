package dev.lockstep.dataflow.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lockstep.plan.physical.Distribution;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.TableLayout;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's state needs to know about the stream that it stores.
 *
 * @param uniqueKey columns on which no two rows agree between timestamps, or null if none are known
 */
public record StreamShape(
        int valueCount,
        int measureCount,
        Distribution distribution,
        @Nullable List<Integer> uniqueKey) {
    private static final int MAX_STORED_WIDTH = 2000;

    static StreamShape of(PhysicalPlan plan, PhysicalNode node) {
        return new StreamShape(
                node.valueTypes().size(),
                node.measureTypes().size(),
                node.distribution(),
                UniqueKeys.findKey(plan, node));
    }

    /** Returns the shape of a stream that keeps the leading columns of this one. */
    public StreamShape withValueCount(int newValueCount) {
        return new StreamShape(newValueCount, measureCount, distribution, uniqueKey);
    }

    public StreamShape withoutUniqueKey() {
        return new StreamShape(valueCount, measureCount, distribution, null);
    }

    /** Returns {@code leadingColumns}, followed by the other columns of the unique key and of the distribution. */
    public int[] extendToUniqueKey(int[] leadingColumns) {
        IntStream others = Stream.concat(requireNonNull(uniqueKey).stream(), distribution.columns().stream())
                .mapToInt(Integer::intValue)
                .distinct()
                .filter(column -> !Ints.contains(leadingColumns, column));
        return Ints.concat(leadingColumns, others.toArray());
    }

    /** Returns {@code leadingColumns} followed by the other value columns. */
    public int[] extendToAllColumns(int[] leadingColumns) {
        IntStream others = IntStream.range(0, valueCount).filter(column -> !Ints.contains(leadingColumns, column));
        return Ints.concat(leadingColumns, others.toArray());
    }

    /** Returns the layout of a table whose key words are the given columns, placed as the stream is. */
    public TableLayout createLayout(int[] keyColumns, int valueWidth) {
        if (keyColumns.length + valueWidth > MAX_STORED_WIDTH) {
            throw new ResourceLimitException(
                    "max_stored_columns", MAX_STORED_WIDTH, (long) keyColumns.length + valueWidth);
        }
        int[] positions = distribution.columns().stream()
                .mapToInt(column -> Ints.indexOf(keyColumns, column))
                .toArray();
        boolean isHashed = distribution.hashed() && !Ints.contains(positions, -1);
        return TableLayout.of(keyColumns.length, valueWidth)
                .withPartitioning(isHashed ? Partitioning.byColumns(positions) : Partitioning.LOCAL);
    }
}
