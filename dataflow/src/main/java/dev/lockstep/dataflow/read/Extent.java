package dev.lockstep.dataflow.read;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;

/** A range of bytes in one of the objects that a snapshot's manifest lists. */
public record Extent(int objectIndex, int offset, int length) {
    Extent getSubrange(int relativeOffset, int subrangeLength) {
        return new Extent(objectIndex, offset + relativeOffset, subrangeLength);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(objectIndex).writeVarint(offset).writeVarint(length);
    }

    static Extent readFrom(ByteReader reader) {
        return new Extent(reader.readVarintAsInt(), reader.readVarintAsInt(), reader.readVarintAsInt());
    }
}
