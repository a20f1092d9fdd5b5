package dev.lockstep.worker.history;

import dev.lockstep.log.BlobId;
import dev.lockstep.transport.rpc.Tag;
import dev.lockstep.worker.output.ViewSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The durable feed history of one group, as listed in a checkpoint.
 *
 * @param startTimestamp cursors below it have expired for all views
 * @param viewSets empty, except in the result of {@link #toStoredForm}
 * @param hasRelativeAges whether each chunk's age is relative to that of the next, so that it is the same in every checkpoint
 */
public record HistoryManifest(
        long startTimestamp,
        List<Chunk> chunks,
        @Tag(3) List<ViewSet> viewSets,
        @Tag(160) boolean hasRelativeAges) {
    public HistoryManifest(long startTimestamp, List<Chunk> chunks) {
        this(startTimestamp, chunks, List.of(), false);
    }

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
            List<Section> sections) {
        private Chunk withAge(long newAgeMillis) {
            return new Chunk(afterTimestamp, throughTimestamp, durationMillis, newAgeMillis, viewIdLimit, sections);
        }
    }

    /**
     * Views that expire together. The bytes are split over {@code blobs}, of which an expired section has none.
     *
     * @param viewSetNumber 0, or the position from 1 of the manifest's view set that stands for {@code views}
     */
    public record Section(
            ViewSet views,
            int headerBytes,
            List<BlobId> blobs,
            @Tag(4) int viewSetNumber) {}

    /** Returns the form to store, which has relative ages, and each distinct view set once instead of in every chunk. */
    public HistoryManifest toStoredForm() {
        Map<ViewSet, Integer> numbers = new LinkedHashMap<>();
        List<Chunk> shared = mapSections(section -> new Section(
                ViewSet.EMPTY,
                section.headerBytes,
                section.blobs,
                numbers.computeIfAbsent(section.views, _ -> numbers.size() + 1)));
        for (int index = 0; index + 1 < shared.size(); index++) {
            shared.set(index, shared.get(index).withAge(shared.get(index).ageMillis - shared.get(index + 1).ageMillis));
        }
        return new HistoryManifest(startTimestamp, shared, List.copyOf(numbers.keySet()), true);
    }

    /** Reverses {@link #toStoredForm}. */
    public HistoryManifest resolveStoredForm() {
        List<Chunk> resolved = mapSections(section -> section.viewSetNumber == 0
                ? section
                : new Section(viewSets.get(section.viewSetNumber - 1), section.headerBytes, section.blobs, 0));
        for (int index = resolved.size() - 2; hasRelativeAges && index >= 0; index--) {
            resolved.set(
                    index,
                    resolved.get(index).withAge(resolved.get(index).ageMillis + resolved.get(index + 1).ageMillis));
        }
        return new HistoryManifest(startTimestamp, resolved);
    }

    private List<Chunk> mapSections(UnaryOperator<Section> mapper) {
        return chunks.stream()
                .map(chunk -> new Chunk(
                        chunk.afterTimestamp,
                        chunk.throughTimestamp,
                        chunk.durationMillis,
                        chunk.ageMillis,
                        chunk.viewIdLimit,
                        chunk.sections.stream().map(mapper).toList()))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    public List<BlobId> getBlobs() {
        return chunks.stream()
                .flatMap(chunk -> chunk.sections.stream())
                .flatMap(section -> section.blobs.stream())
                .toList();
    }
}
