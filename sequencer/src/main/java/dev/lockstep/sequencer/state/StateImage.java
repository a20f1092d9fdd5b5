package dev.lockstep.sequencer.state;

import com.google.common.collect.Streams;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.ClusterHistory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A copy of the sequencers' state outside a cluster. With the blobs that it lists, it is a whole cluster's data. */
public final class StateImage {
    private final SequencerState state = new SequencerState();

    public StateImage(List<byte[]> chunks) {
        state.installSnapshot(chunks);
    }

    public long getTimestamp() {
        return state.getLatestTimestamp();
    }

    /** Returns the timestamp after which the image has every record. */
    public long getTruncatedTimestamp() {
        return state.getTruncatedTimestamp();
    }

    public ClusterHistory getHistory() {
        return state.getHistory();
    }

    public LogView getLogView() {
        return state.getLogView();
    }

    /** Returns the blobs of the checkpoints, the feed history and the retained input. */
    public Set<BlobId> listBlobs() {
        Set<BlobId> blobs = new LinkedHashSet<>(state.getWorkerState().liveBlobs());
        Streams.stream(state.iterateRecords(getTruncatedTimestamp()))
                .flatMap(record -> record.entries().stream())
                .flatMap(entry -> entry.chunks().stream())
                .forEach(chunk -> blobs.add(chunk.blob()));
        return blobs;
    }

    /** Appends the records up to {@code timestamp} of a later image, which must continue this one without a gap. */
    public void advanceTo(long timestamp, StateImage later) {
        state.appendHistory(later.state, timestamp);
    }

    /**
     * Returns the commands that give new sequencers this state, without its former nodes.
     *
     * @param workerRemoval removes the former workers from the value of the {@link WorkerState}
     */
    public List<Command.RestoreChunk> createRestoreCommands(UnaryOperator<byte[]> workerRemoval) {
        long timestamp = getTimestamp();
        SequencerState copy = new StateImage(state.takeSnapshot()).state;
        copy.prepareRestore(workerRemoval.apply(copy.getWorkerState().value()));
        List<byte[]> chunks = copy.takeSnapshot();
        return IntStream.range(0, chunks.size())
                .mapToObj(index ->
                        new Command.RestoreChunk(index, chunks.get(index), index == chunks.size() - 1 ? timestamp : 0))
                .toList();
    }
}
