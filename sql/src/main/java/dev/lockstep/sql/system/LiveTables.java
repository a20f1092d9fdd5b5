package dev.lockstep.sql.system;

import dev.lockstep.sql.SqlErrors;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Gives the binder the rows of the system tables that describe the running cluster. They are fetched only if a statement names such a table. */
public final class LiveTables {
    /** Methods may block. */
    public interface Source {
        List<PoolStatus> fetchPools();

        List<SnapshotStatus> fetchSnapshots();

        List<NodeSummary> fetchNodes();

        /** Returns the materialized views that the user may read. */
        List<ViewLoad> fetchViews();
    }

    /** The tables that describe the nodes and not the data, so that an operator must be able to read them while output stalls. */
    public static final Set<String> STATUS_NAMES = Set.of("lockstep.nodes", "lockstep.pools", "lockstep.view_status");

    private static final ScopedValue<Source> SOURCE = ScopedValue.newInstance();

    private LiveTables() {}

    public static <T> T runWithSource(Source source, Supplier<T> action) {
        return ScopedValue.where(SOURCE, source).call(action::get);
    }

    static Source getSource() {
        return SOURCE.orElseThrow(() -> SqlErrors.createUnsupported("the cluster's status in this context"));
    }
}
