package dev.lockstep.connectors.sink;

import dev.lockstep.query.feed.FeedEvent;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.sql.SQLException;

/**
 * Takes a snapshot at the feed's pace, into a temporary file if it is large. The workers keep a timestamp readable for
 * 10 minutes at most, which is less than the target may need for it.
 */
final class SnapshotSpool implements AutoCloseable {
    private static final int MAX_MEMORY_BYTES = 1 << 20;

    private final SpillFile storage = new SpillFile(MAX_MEMORY_BYTES);
    private final DataOutputStream output = new DataOutputStream(storage);
    private long partCount;

    void addParts(FeedEvent event) throws IOException {
        for (FeedEvent.Part part : event.parts()) {
            output.writeInt(part.viewIndex());
            output.writeInt(part.bytes().length);
            output.write(part.bytes());
            partCount++;
        }
    }

    /** Passes on the parts, and deletes them. */
    void drainParts(long timestamp, SinkTarget target) throws IOException, SQLException {
        try (DataInputStream input = new DataInputStream(storage.openInput(0))) {
            for (; partCount > 0; partCount--) {
                target.addRows(timestamp, input.readInt(), input.readNBytes(input.readInt()));
            }
        }
        storage.close();
    }

    @Override
    public void close() throws IOException {
        storage.close();
    }
}
