package dev.lockstep.state.run;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;

/** Where a long value is stored: a range of the part at {@code partIndex} of {@link Run#valueParts}, with its CRC-32C. */
record ValueReference(int partIndex, int offset, int length, int checksum) {
    void writeTo(ByteWriter writer) {
        writer.writeVarint(partIndex).writeVarint(offset).writeVarint(length).writeInt(checksum);
    }

    static ValueReference readFrom(ByteReader reader) {
        return new ValueReference(
                reader.readVarintAsInt(), reader.readVarintAsInt(), reader.readVarintAsInt(), reader.readInt());
    }
}
