package dev.lockstep.dataflow.read;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.state.chunk.ColumnBounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a checkpoint that holds rows of a table without a primary key, which a snapshot refers to instead of copying them.
 *
 * @param length that of the chunks, with which the part starts
 */
@SuppressWarnings("ArrayRecordComponent")
public record SharedRun(byte[] locator, int length, ColumnBounds bounds) {
    static byte[] encodeList(List<SharedRun> runs) {
        return new ByteWriter().writeList(runs, SharedRun::writeTo).toByteArray();
    }

    /** Decodes {@link ReadPage#sharedRuns}. */
    public static List<SharedRun> decodeList(byte @Nullable [] bytes) {
        return bytes == null ? List.of() : new ByteReader(bytes).readList(SharedRun::readFrom);
    }

    void writeTo(ByteWriter writer) {
        bounds.writeTo(writer.writeBytes(locator).writeVarint(length));
    }

    static SharedRun readFrom(ByteReader reader) {
        return new SharedRun(reader.readBytes(), reader.readVarintAsInt(), ColumnBounds.readFrom(reader));
    }
}
