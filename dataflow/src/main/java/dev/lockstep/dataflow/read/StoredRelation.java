package dev.lockstep.dataflow.read;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.state.chunk.ColumnBounds;
import java.util.List;

/**
 * The locations of a relation's rows at one timestamp. They do not depend on the shards or the plan that computed them.
 *
 * @param keyColumns the columns by which each part is sorted; the key ranges of different parts may overlap
 */
public record StoredRelation(List<Integer> keyColumns, List<Part> parts, List<SharedRun> sharedRuns) {
    /**
     * Consecutive blocks, and their index.
     *
     * <pre>
     * block        | row count | each column, then the weights, by BlockCodec |
     * index entry  | length of the block | SortKeyRange |
     * </pre>
     */
    public record Part(Extent blocks, Extent index, SortKeyRange keys, ColumnBounds bounds) {
        private void writeTo(ByteWriter writer) {
            blocks.writeTo(writer);
            index.writeTo(writer);
            keys.writeTo(writer);
            bounds.writeTo(writer);
        }

        private static Part readFrom(ByteReader reader) {
            return new Part(
                    Extent.readFrom(reader),
                    Extent.readFrom(reader),
                    SortKeyRange.readFrom(reader),
                    ColumnBounds.readFrom(reader));
        }
    }

    public long getSizeBytes() {
        return parts.stream().mapToLong(part -> part.blocks.length()).sum()
                + sharedRuns.stream().mapToLong(SharedRun::length).sum();
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeIntList(keyColumns)
                .writeList(parts, Part::writeTo)
                .writeList(sharedRuns, SharedRun::writeTo)
                .toByteArray();
    }

    public static StoredRelation decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new StoredRelation(
                reader.readIntList(), reader.readList(Part::readFrom), reader.readList(SharedRun::readFrom));
    }
}
