package dev.lockstep.sequencer.raft;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.Hashing;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.RecordCodec;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.transport.rpc.Tag;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a sequencer's two files. Each is a sequence of payloads, of which the first is a {@link Header}. In the
 * log file all are {@link Frame}s. The snapshot file continues with a {@link SnapshotStart}, and then its chunks as they
 * are, so that writing them copies nothing.
 *
 * <pre>
 * payload length (4 bytes) | CRC32C of the payload (4) | payload
 * </pre>
 */
final class RaftFileFormat {
    static final int VERSION = 9;
    private static final int OLDEST_VERSION = 4;

    static final int PREFIX_BYTES = 8;
    private static final StoredCodec<Frame> CODEC = StoredCodec.of(Frame.class);

    /** The header is positional in every version, so that any release can name the version that it refuses. */
    private static final byte[] HEADER = RecordCodec.of(Frame.class).encode(new Header(VERSION));

    sealed interface Frame {}

    record Header(int formatVersion) implements Frame {}

    /**
     * Replaces the earlier metadata frames. A member {@code isRebuilding} from an empty disk until it has caught up.
     *
     * @param replacedMember the address whose position this directory has already taken over, if any
     */
    record Metadata(
            Roster roster,
            int term,
            @Nullable Member vote,
            boolean isRebuilding,
            @Tag(5) @Nullable Address replacedMember)
            implements Frame {}

    record Entry(long index, int term, byte[] command) implements Frame {}

    /** Removes the entries from {@code index} on. */
    record Truncation(long index) implements Frame {}

    /** States that the entries up to {@code position} are committed. */
    record Commit(LogPosition position) implements Frame {}

    record SnapshotStart(LogPosition position, int chunkCount) implements Frame {}

    record Snapshot(LogPosition position, List<byte[]> chunks) {}

    private RaftFileFormat() {}

    static List<ByteBuffer> encodeLog(List<? extends Frame> frames) {
        List<ByteBuffer> pieces = new ArrayList<>();
        addPayload(HEADER, pieces);
        pieces.addAll(encodeFrames(frames));
        return pieces;
    }

    static List<ByteBuffer> encodeFrames(List<? extends Frame> frames) {
        List<ByteBuffer> pieces = new ArrayList<>();
        frames.forEach(frame -> addPayload(CODEC.encode(frame), pieces));
        return pieces;
    }

    static List<ByteBuffer> encodeSnapshot(Snapshot snapshot) {
        List<ByteBuffer> pieces = encodeLog(
                List.of(new SnapshotStart(snapshot.position(), snapshot.chunks().size())));
        snapshot.chunks().forEach(chunk -> addPayload(chunk, pieces));
        return pieces;
    }

    static Frame decodeFrame(byte[] payload) {
        return CODEC.decode(payload);
    }

    private static void addPayload(byte[] payload, List<ByteBuffer> pieces) {
        pieces.add(ByteBuffer.allocate(PREFIX_BYTES)
                .putInt(payload.length)
                .putInt(Hashing.computeChecksum(payload, 0, payload.length))
                .flip());
        pieces.add(ByteBuffer.wrap(payload));
    }

    static void checkHeader(byte[] payload) {
        int version = ((Header) CODEC.decode(payload)).formatVersion();
        checkState(
                version >= OLDEST_VERSION && version <= VERSION,
                "formatVersion=%s of a sequencer file is not supported",
                version);
    }
}
