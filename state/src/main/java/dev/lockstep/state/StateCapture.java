package dev.lockstep.state;

import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.chunk.SequenceSet;
import java.util.List;

/** All of a store's state at one timestamp, readable while later steps run, until it is closed. */
public record StateCapture(long timestamp, List<RowCapture> tables, List<LogCapture> logs, StateStore.Pin pin)
        implements AutoCloseable {
    /**
     * A chunk log, to be read at the capture's timestamp.
     *
     * @param runs those of the confirmed checkpoint
     * @param replacedSequences the chunks that were replaced or removed since the confirmed checkpoint
     */
    public record LogCapture(
            ChunkLog log, long sequenceLimit, long rowCount, List<ChunkRun> runs, SequenceSet replacedSequences) {}

    @Override
    public void close() {
        tables.forEach(RowCapture::close);
        pin.close();
    }
}
