package dev.lockstep.state.run;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;

/**
 * One part of a {@link Run}: blocks of a few kilobytes, and from {@code indexOffset} on their {@link BlockIndex}. A block is its
 * row count and its columns, as {@link dev.lockstep.state.BlockCodec} writes them. A column has NULL in place of long values, and is
 * followed by their number and, for each, its row and its {@link ValueReference}.
 */
public record RunPart(
        long firstPosition, long lastPosition, int rowCount, int indexOffset, int indexChecksum, Part part) {
    public RunPart withPart(Part newPart) {
        return new RunPart(firstPosition, lastPosition, rowCount, indexOffset, indexChecksum, newPart);
    }

    RunPart scaleRowCount(double share) {
        return new RunPart(
                firstPosition, lastPosition, (int) Math.ceil(share * rowCount), indexOffset, indexChecksum, part);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeLong(firstPosition).writeLong(lastPosition).writeVarint(rowCount);
        part.writeTo(writer.writeVarint(indexOffset).writeInt(indexChecksum));
    }

    public static RunPart readFrom(ByteReader reader) {
        return new RunPart(
                reader.readLong(),
                reader.readLong(),
                reader.readVarintAsInt(),
                reader.readVarintAsInt(),
                reader.readInt(),
                Part.readFrom(reader));
    }
}
