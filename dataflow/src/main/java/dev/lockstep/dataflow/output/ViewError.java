package dev.lockstep.dataflow.output;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.control.FailureCause;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A count of the rows that cause one kind of error in one view. A shard reports its own count, which may be negative
 * after a change of the shard count. A view is in error if {@link #combine} over all shards leaves an entry for it.
 *
 * @param failure set if the view has lost its state, so that only a rebuild ends the error
 */
public record ViewError(
        int viewId, ErrorCode code, long rowCount, @Nullable FailureCause failure) {
    private static final Comparator<ViewError> ORDER = Comparator.comparingInt(ViewError::viewId)
            // The other errors of a view over a partly loaded table mean nothing.
            .thenComparing(error -> error.code() != ErrorCode.SOURCE_UNAVAILABLE)
            .thenComparing(ViewError::code);

    public ViewError(int viewId, ErrorCode code, long rowCount) {
        this(viewId, code, rowCount, null);
    }

    /** Sums the counts of each view and code, drops zeros and sorts the rest. Associative, so relays may apply it. */
    public static List<ViewError> combine(Collection<ViewError> errors) {
        Map<ViewError, ViewError> sums = new TreeMap<>(ORDER);
        for (ViewError error : errors) {
            sums.merge(error, error, ViewError::addError);
        }
        return sums.values().stream().filter(error -> error.rowCount != 0).toList();
    }

    /** Returns the causes of the failed views among {@code errors}, by view id. */
    public static Map<Integer, FailureCause> listFailures(List<ViewError> errors) {
        Map<Integer, FailureCause> failures = new TreeMap<>();
        for (ViewError error : errors) {
            if (error.failure != null) {
                failures.put(error.viewId, error.failure);
            }
        }
        return failures;
    }

    private ViewError addError(ViewError other) {
        return new ViewError(viewId, code, rowCount + other.rowCount, failure != null ? failure : other.failure);
    }

    /** Returns whether this only informs the gateways, and puts no view in error. */
    public boolean isMarker() {
        return code == ErrorCode.VIEW_MOVED || code == ErrorCode.VIEW_POSTPONED || code == ErrorCode.VIEW_NOT_SERVED;
    }

    /** Returns the text that clients see. */
    public String getMessage() {
        if (code == ErrorCode.SOURCE_UNAVAILABLE) {
            return "its source is loading or has missed changes; see lockstep.unavailable_tables";
        }
        if (failure == null) {
            return code.getDescription();
        }
        return "the view is suspended: %s; %s"
                .formatted(
                        failure.message(),
                        failure.isOutdated()
                                ? "it is rebuilt automatically"
                                : "rebuild it with REFRESH MATERIALIZED VIEW, or drop it");
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(viewId)
                .writeVarint(code.getId())
                .writeSignedVarint(rowCount)
                .writeNullable(failure, FailureCause::writeTo);
    }

    public static ViewError readFrom(ByteReader reader) {
        ViewError counted = readWithoutCause(reader);
        return new ViewError(
                counted.viewId, counted.code, counted.rowCount, reader.readNullable(FailureCause::readFrom));
    }

    /** Reads the encoding in the feed history of release 0.1.0. */
    public static ViewError readWithoutCause(ByteReader reader) {
        int viewId = reader.readVarintAsInt();
        ErrorCode code = ErrorCode.fromId(reader.readVarintAsInt());
        return new ViewError(
                viewId,
                code,
                reader.readSignedVarint(),
                code == ErrorCode.LIMIT_EXCEEDED ? FailureCause.UNRECORDED : null);
    }
}
