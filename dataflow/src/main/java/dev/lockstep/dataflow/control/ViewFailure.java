package dev.lockstep.dataflow.control;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The decision that some views fail.
 *
 * @param stateNames the operators that stop: the cause, and those that feed only these views
 */
public record ViewFailure(FailureCause cause, List<Integer> viewIds, Set<String> stateNames) {
    public ViewFailure withId(long id) {
        return new ViewFailure(cause.withId(id), viewIds, stateNames);
    }

    /**
     * Returns the cause for a view that depends on a stopped operator. A view that a later plan has moved there met no limit itself, so
     * it is rebuilt automatically. A failure of release 0.1.0 names no views.
     */
    public FailureCause getCause(int viewId) {
        return viewIds.isEmpty() || viewIds.contains(viewId)
                ? cause
                : new FailureCause(
                        cause.id(),
                        cause.timestamp(),
                        cause.catalogVersion(),
                        "it shares an operator with a suspended view",
                        true,
                        cause.isRetroactive());
    }

    /** See {@link FailureCause#isRetroactive}. */
    public ViewFailure toRetroactive() {
        return new ViewFailure(cause.withRetroactive(true), viewIds, stateNames);
    }

    public boolean isDeferred() {
        return cause.timestamp() == FailureCause.DEFERRED;
    }

    /** Returns a failure of the same views at its control record. It names no operators, because the plan may change until then. */
    public ViewFailure toDeferred() {
        return new ViewFailure(cause.withTimestamp(FailureCause.DEFERRED), viewIds, Set.of());
    }

    public void writeTo(ByteWriter writer) {
        cause.writeTo(writer);
        writer.writeIntList(viewIds).writeList(List.copyOf(stateNames), (name, names) -> names.writeString(name));
    }

    public static ViewFailure readFrom(ByteReader reader) {
        return new ViewFailure(
                FailureCause.readFrom(reader),
                reader.readIntList(),
                new TreeSet<>(reader.readList(ByteReader::readString)));
    }
}
