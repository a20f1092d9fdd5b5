package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeList;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One shard's share of a segment or statement, as {@link ChangeRouter} writes it:
 *
 * <pre>
 * | order | has permanent overflows |  byte count: 4 bytes | a {@link ChangeList} |
 * </pre>
 *
 * @param order the segment's rank among all segments of the timestamp
 * @param bytes returns a new reader of the change list
 */
public record RoutedChanges(long order, boolean hasPermanentOverflows, Supplier<ByteReader> bytes) {
    /** The order of all conditional transactions, which precede the other transactions of their timestamp. */
    public static final long CONDITIONAL_ORDER = -1;

    /** Reads a share without copying it, so the array of {@code reader} must stay unchanged. */
    public static RoutedChanges readFrom(ByteReader reader) {
        return new RoutedChanges(
                reader.readSignedVarint(), reader.readBoolean(), toSource(reader.readSlice(reader.readInt())));
    }

    RoutedChanges retainIn(StepBuffers buffers) {
        return new RoutedChanges(order, hasPermanentOverflows, buffers.retainBytes(bytes));
    }

    private static Supplier<ByteReader> toSource(ByteReader slice) {
        return () -> new ByteReader(slice.getArray(), slice.getPosition(), slice.getRemaining());
    }

    /** Returns the changes whose indexes {@code isSelected} accepts. They are selected when they are decoded. */
    public RoutedChanges selectChanges(IntPredicate isSelected) {
        return new RoutedChanges(order, hasPermanentOverflows, () -> {
            ColumnCodec codec = new ColumnCodec();
            ValuePool pool = new ValuePool();
            ChangeList changes = new ChangeList();
            appendTo(changes, codec, pool);
            int[] indexes = IntStream.range(0, changes.getChangeCount())
                    .filter(isSelected)
                    .toArray();
            ChangeList selection = new ChangeList();
            selection.appendSelection(changes, changes.computeRows(), indexes, indexes.length);
            ByteWriter writer = new ByteWriter();
            selection.encode(codec, pool, writer);
            return new ByteReader(writer.toByteArray());
        });
    }

    /** Decodes the changes. It may be called repeatedly. */
    public void appendTo(ChangeList changes, ColumnCodec codec, ValuePool pool) {
        changes.appendEncoded(bytes.get(), codec, pool);
    }
}
