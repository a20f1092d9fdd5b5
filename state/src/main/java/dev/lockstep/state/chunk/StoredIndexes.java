package dev.lockstep.state.chunk;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.run.RunPart;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a checkpoint holds of a chunk log's indexes. Omitting any of it is safe: later checkpoints index those runs again.
 *
 * @param idleSegments the segments that take part in no merge
 */
public record StoredIndexes(List<IndexSegment> idleSegments, List<Merge> merges) {
    public static final StoredIndexes EMPTY = new StoredIndexes(List.of(), List.of());

    /** A merge that spans checkpoints. It has written the keys up to the last of {@code output}, and its inputs serve until it ends. */
    public record Merge(List<IndexSegment> inputs, IndexSegment output) {}

    /** Returns the segments that lookups on {@code column} read. */
    List<IndexSegment> listSegments(int column) {
        return streamInputs().filter(segment -> segment.column() == column).toList();
    }

    public Stream<Part> streamParts() {
        return Stream.concat(streamInputs(), merges.stream().map(Merge::output))
                .flatMap(segment -> segment.parts().stream())
                .map(RunPart::part);
    }

    /** Returns the complete segments of both. The shards of a rescaling may have shared some. */
    StoredIndexes addSegments(StoredIndexes other) {
        Map<ByteBuffer, IndexSegment> segments = new LinkedHashMap<>();
        Stream.concat(streamInputs(), other.streamInputs())
                .forEach(segment ->
                        segments.put(segment.parts().getFirst().part().getKey(), segment));
        return new StoredIndexes(List.copyOf(segments.values()), List.of());
    }

    private Stream<IndexSegment> streamInputs() {
        return Stream.concat(idleSegments.stream(), merges.stream().flatMap(merge -> merge.inputs.stream()));
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(idleSegments, IndexSegment::writeTo)
                .writeList(
                        merges,
                        (merge, _) -> merge.output.writeTo(writer.writeList(merge.inputs, IndexSegment::writeTo)));
    }

    public static StoredIndexes readFrom(ByteReader reader) {
        return new StoredIndexes(
                reader.readList(IndexSegment::readFrom),
                reader.readList(
                        _ -> new Merge(reader.readList(IndexSegment::readFrom), IndexSegment.readFrom(reader))));
    }
}
