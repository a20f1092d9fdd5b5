package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeList;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import java.util.function.Supplier;

/**
 * One shard's share of a segment or statement, as {@link ChangeRouter} writes it:
 *
 * <pre>
 * | order | has permanent overflows | byte count: 4 bytes | a {@link ChangeList} |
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

    /** Decodes the changes. It may be called repeatedly. */
    public void appendTo(ChangeList changes, ColumnCodec codec, ValuePool pool) {
        changes.appendEncoded(bytes.get(), codec, pool);
    }
}
