package dev.lockstep.sequencer.raft;

import com.google.common.primitives.Bytes;
import dev.lockstep.core.Hashing;
import dev.lockstep.sequencer.raft.RaftFileFormat.Entry;
import dev.lockstep.sequencer.raft.RaftFileFormat.Frame;
import dev.lockstep.sequencer.raft.RaftFileFormat.Snapshot;
import dev.lockstep.sequencer.raft.RaftFileFormat.SnapshotStart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decodes a file in the {@link RaftFileFormat} from consecutive blocks, up to its first torn or corrupt payload. */
final class RaftFileReader {
    private final UnaryOperator<byte[]> upgrade;
    private final List<Frame> frames = new ArrayList<>();
    private final List<byte[]> chunks = new ArrayList<>();
    private byte[] undecodedBytes = new byte[0];
    private boolean hasHeader;
    private boolean isCorrupt;

    /** {@code upgrade} is applied to each command of a log, or each chunk of a snapshot, before it is kept. */
    RaftFileReader(UnaryOperator<byte[]> upgrade) {
        this.upgrade = upgrade;
    }

    RaftFileReader addBlock(byte[] block) {
        ByteBuffer buffer = ByteBuffer.wrap(Bytes.concat(undecodedBytes, block));
        while (!isCorrupt
                && buffer.remaining() > RaftFileFormat.PREFIX_BYTES
                && buffer.getInt(buffer.position()) <= buffer.remaining() - RaftFileFormat.PREFIX_BYTES) {
            int length = buffer.getInt();
            int checksum = buffer.getInt();
            isCorrupt = length <= 0 || Hashing.computeChecksum(buffer.array(), buffer.position(), length) != checksum;
            if (!isCorrupt) {
                byte[] payload = new byte[length];
                buffer.get(payload);
                addPayload(payload);
            }
        }
        undecodedBytes = new byte[isCorrupt ? 0 : buffer.remaining()];
        buffer.get(undecodedBytes);
        return this;
    }

    /** Returns the frames of a log file after its header. */
    List<Frame> getFrames() {
        return frames;
    }

    /** Returns the content of a snapshot file, or null if the file is empty or damaged. */
    @Nullable
    Snapshot getSnapshot() {
        return !frames.isEmpty()
                        && frames.getFirst() instanceof SnapshotStart start
                        && start.chunkCount() == chunks.size()
                ? new Snapshot(start.position(), chunks)
                : null;
    }

    private void addPayload(byte[] payload) {
        if (!hasHeader) {
            RaftFileFormat.checkHeader(payload);
            hasHeader = true;
        } else if (!frames.isEmpty() && frames.getFirst() instanceof SnapshotStart) {
            chunks.add(upgrade.apply(payload));
        } else {
            Frame frame = RaftFileFormat.decodeFrame(payload);
            frames.add(
                    frame instanceof Entry entry
                            ? new Entry(entry.index(), entry.term(), upgrade.apply(entry.command()))
                            : frame);
        }
    }
}
