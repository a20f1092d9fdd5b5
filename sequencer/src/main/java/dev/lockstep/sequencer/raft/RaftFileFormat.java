package dev.lockstep.sequencer.raft;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.Hashing;
import dev.lockstep.transport.rpc.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a sequencer's two files. Each is a sequence of frames and starts with a {@link Header}.
 *
 * <pre>
 * payload length (4 bytes) | CRC32C of the payload (4) | payload: one {@link Frame}
 * </pre>
 */
final class RaftFileFormat {
    static final int VERSION = 1;

    private static final int PREFIX_BYTES = 8;
    private static final RecordCodec<Frame> CODEC = RecordCodec.of(Frame.class);

    sealed interface Frame {}

    record Header(int formatVersion) implements Frame {}

    /** Replaces the earlier metadata frames. A member {@code isRebuilding} from an empty disk until it has caught up. */
    record Metadata(Roster roster, int term, @Nullable Member vote, boolean isRebuilding) implements Frame {}

    record Entry(long index, int term, byte[] command) implements Frame {}

    /** Removes the entries from {@code index} on. */
    record Truncation(long index) implements Frame {}

    /** The only frame after the header of the snapshot file. */
    record Snapshot(LogPosition position, List<byte[]> chunks) implements Frame {}

    private RaftFileFormat() {}

    static byte[] encodeFile(List<? extends Frame> frames) {
        return encodeFrames(
                Stream.concat(Stream.of(new Header(VERSION)), frames.stream()).toList());
    }

    static byte[] encodeFrames(List<? extends Frame> frames) {
        List<byte[]> payloads = frames.stream().map(CODEC::encode).toList();
        ByteBuffer buffer = ByteBuffer.allocate(payloads.stream()
                .mapToInt(payload -> PREFIX_BYTES + payload.length)
                .sum());
        payloads.forEach(payload -> buffer.putInt(payload.length)
                .putInt(Hashing.computeChecksum(payload, 0, payload.length))
                .put(payload));
        return buffer.array();
    }

    /** Returns the frames before the first torn or corrupt one. */
    static List<Frame> decodeFile(byte[] file) {
        List<Frame> frames = new ArrayList<>();
        ByteBuffer buffer = ByteBuffer.wrap(file);
        while (buffer.remaining() > PREFIX_BYTES) {
            int length = buffer.getInt();
            int checksum = buffer.getInt();
            if (length <= 0 || length > buffer.remaining()) {
                break;
            }
            byte[] payload = new byte[length];
            buffer.get(payload);
            if (Hashing.computeChecksum(payload, 0, payload.length) != checksum) {
                break;
            }
            Frame frame = CODEC.decode(payload);
            if (frame instanceof Header(int version)) {
                checkState(version == VERSION, "formatVersion=%s of a sequencer file is not supported", version);
            }
            frames.add(frame);
        }
        return frames;
    }
}
