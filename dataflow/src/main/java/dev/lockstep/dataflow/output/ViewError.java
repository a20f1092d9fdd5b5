package dev.lockstep.dataflow.output;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A count of the rows that cause one kind of error in one view. A shard reports its own count, which may be negative
 * after a change of the shard count. A view is in error if {@link #combine} over all shards leaves an entry for it.
 */
public record ViewError(int viewId, ErrorCode code, long rowCount) {
    private static final Comparator<ViewError> ORDER = Comparator.comparingInt(ViewError::viewId)
            // The other errors of a view over a partly loaded table mean nothing.
            .thenComparing(error -> error.code() != ErrorCode.SOURCE_UNAVAILABLE)
            .thenComparing(ViewError::code);

    /** Sums the counts of each view and code, drops zeros and sorts the rest. Associative, so relays may apply it. */
    public static List<ViewError> combine(Collection<ViewError> errors) {
        Map<ViewError, ViewError> sums = new TreeMap<>(ORDER);
        for (ViewError error : errors) {
            sums.merge(error, error, (sum, next) -> new ViewError(sum.viewId, sum.code, sum.rowCount + next.rowCount));
        }
        return sums.values().stream().filter(error -> error.rowCount != 0).toList();
    }

    /** Returns the text that clients see. */
    public String getMessage() {
        if (code == ErrorCode.SOURCE_UNAVAILABLE) {
            return "its source has not completed a snapshot, or has missed changes; see lockstep.connectors and lockstep.unavailable_tables";
        }
        return code == ErrorCode.LIMIT_EXCEEDED
                ? "the view exceeded a limit on its state or output size; drop it to free its state"
                : code.getDescription();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(viewId).writeVarint(code.getId()).writeSignedVarint(rowCount);
    }

    public static ViewError readFrom(ByteReader reader) {
        return new ViewError(
                reader.readVarintAsInt(), ErrorCode.fromId(reader.readVarintAsInt()), reader.readSignedVarint());
    }
}
