package dev.lockstep.worker.history;

import dev.lockstep.log.BlobId;
import dev.lockstep.transport.rpc.Tag;
import dev.lockstep.worker.output.ViewSet;
import java.util.List;

/**
 * The durable feed history of one group, as listed in a checkpoint.
 *
 * @param startTimestamp cursors below it have expired for all views
 */
public record HistoryManifest(long startTimestamp, List<Chunk> chunks) {
    /**
     * The timestamps after {@code afterTimestamp} and up to {@code throughTimestamp}.
     *
     * @param durationMillis the service time that the chunk spans, outages excluded
     * @param ageMillis the service time from the chunk's end to the checkpoint
     * @param viewIdLimit views with this or a higher id did not exist yet
     * @param sections the last has the views that the others do not list
     */
    public record Chunk(
            long afterTimestamp,
            long throughTimestamp,
            long durationMillis,
            long ageMillis,
            int viewIdLimit,
            List<Section> sections) {}

    /**
     * Views that expire together. The bytes are split over {@code blobs}, of which an expired section has none.
     *
     * @param blobBytes the size of each blob but the last; 0 in the data of release 0.1.0
     */
    public record Section(
            ViewSet views,
            int headerBytes,
            List<BlobId> blobs,
            @Tag(4) int blobBytes) {}

    public List<BlobId> getBlobs() {
        return chunks.stream()
                .flatMap(chunk -> chunk.sections.stream())
                .flatMap(section -> section.blobs.stream())
                .toList();
    }
}
