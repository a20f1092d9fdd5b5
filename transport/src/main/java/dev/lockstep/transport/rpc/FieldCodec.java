package dev.lockstep.transport.rpc;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the values of one Java type. The size is computed first, so that a message is allocated exactly once. It is public
 * only because the codecs of records are generated in their packages.
 */
public interface FieldCodec {
    long getSizeBytes(Object value);

    void write(ByteBuffer buffer, Object value);

    /** Reads one value, which is null only for a component marked as nullable. */
    @Nullable
    Object read(ByteBuffer buffer);
}
