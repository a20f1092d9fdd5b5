package dev.lockstep.connectors.sink;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.core.Cursor;
import dev.lockstep.plan.catalog.CatalogView;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection to the external system, which has claimed the sink's tables or topics. One thread owns it. */
public interface SinkTarget extends AutoCloseable {
    /** Connects and claims the target. */
    interface Factory {
        SinkTarget openTarget(ConnectorContext context, List<CatalogView> views)
                throws IOException, SQLException, InterruptedException;
    }

    /** Returns the cursor of the committed content, or null while the target awaits a snapshot. */
    @Nullable
    Cursor getCursor();

    /** Returns whether rows await a commit. */
    boolean hasChanges();

    /** Buffers a view's changes at timestamp, which never decreases. encodedRows is in the feed's columnar format. */
    void addRows(long timestamp, int viewIndex, byte[] encodedRows) throws IOException, SQLException;

    /** Commits the buffered rows together with newCursor, or fails if another writer has committed. They are a snapshot if the target awaits one. */
    void commitChanges(Cursor newCursor) throws IOException, SQLException, InterruptedException;

    /** Makes the next attempt take a snapshot. The target keeps its content until that commits. */
    void resetCursor() throws IOException, SQLException, InterruptedException;

    @Override
    void close() throws IOException, SQLException;
}
