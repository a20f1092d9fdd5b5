package dev.lockstep.sequencer.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogMember;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.sequencer.raft.RaftFileFormat.Commit;
import dev.lockstep.sequencer.raft.RaftFileFormat.Entry;
import dev.lockstep.sequencer.raft.RaftFileFormat.Frame;
import dev.lockstep.sequencer.raft.RaftFileFormat.Header;
import dev.lockstep.sequencer.raft.RaftFileFormat.Metadata;
import dev.lockstep.sequencer.raft.RaftFileFormat.Snapshot;
import dev.lockstep.sequencer.raft.RaftFileFormat.Truncation;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseService;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class RaftFileFormatTest {
    private final SequencerState state = new SequencerState();
    private final byte[] logFile = concatenatePieces(RaftFileFormat.encodeLog(createFrames()));
    private final byte[] snapshotFile = concatenatePieces(RaftFileFormat.encodeSnapshot(createSnapshot()));

    /** The codecs are derived from the records, so changing one of them changes the format. */
    @Test
    void changesItsBytesOnlyTogetherWithItsVersion() {
        assertThat(RaftFileFormat.VERSION + ":" + Hashing.crc32c().hashBytes(Bytes.concat(logFile, snapshotFile)))
                .isEqualTo("9:78a5a9b4");
    }

    @Test
    void readsAnIntactPrefixWhicheverByteIsCorrupt() {
        int headerBytes = concatenatePieces(RaftFileFormat.encodeLog(List.of())).length;
        for (int index = 0; index < logFile.length; index++) {
            byte[] prefix = concatenatePieces(RaftFileFormat.encodeLog(decodeLog(flipBit(logFile, index))));

            assertThat(prefix)
                    .hasSizeLessThanOrEqualTo(Math.max(index, headerBytes))
                    .isEqualTo(Arrays.copyOf(logFile, prefix.length));
        }
    }

    @Test
    void readsASnapshotOnlyIfNoByteIsCorrupt() {
        Snapshot intact = requireNonNull(decodeSnapshot(snapshotFile));

        assertThat(concatenatePieces(RaftFileFormat.encodeSnapshot(intact))).isEqualTo(snapshotFile);
        for (int index = 0; index < snapshotFile.length; index++) {
            assertThat(decodeSnapshot(flipBit(snapshotFile, index))).isNull();
        }
    }

    @Test
    void refusesAnotherVersion() {
        byte[] newer = concatenatePieces(RaftFileFormat.encodeFrames(List.of(new Header(RaftFileFormat.VERSION + 1))));

        assertThatThrownBy(() -> decodeLog(newer)).hasMessageContaining("is not supported");
    }

    private static List<Frame> decodeLog(byte[] file) {
        return readBlocks(file).getFrames();
    }

    private static Snapshot decodeSnapshot(byte[] file) {
        return readBlocks(file).getSnapshot();
    }

    private static RaftFileReader readBlocks(byte[] file) {
        RaftFileReader reader = new RaftFileReader(UnaryOperator.identity());
        Lists.partition(Bytes.asList(file), 37).forEach(block -> reader.addBlock(Bytes.toArray(block)));
        return reader;
    }

    private static byte[] concatenatePieces(List<ByteBuffer> pieces) {
        return Bytes.concat(pieces.stream().map(ByteBuffer::array).toArray(byte[][]::new));
    }

    private static byte[] flipBit(byte[] file, int index) {
        byte[] corrupt = file.clone();
        corrupt[index] ^= 0x10;
        return corrupt;
    }

    /** Returns every kind of frame of a log file, with every kind of command, and applies the commands. */
    private List<Frame> createFrames() {
        Address address = new Address("host", 1);
        BlobId blob = new BlobId(2, 3);
        InputEntry input = new InputEntry("producer", 1, 4, 0, List.of(new BlobSlice(blob, 5, 6)));
        List<Submission> submissions = List.of(new Submission(7, 1, 1, 0, List.of(input, input)));
        List<Command> commands = List.of(
                new Command.UpdateLogView(
                        new LogView(1, 3, List.of(new LogMember(address, "zone", "machine", 8, LogMember.State.DOWN)))),
                new Command.UpdateWorkerState(0, new byte[] {9}, 10, List.of(blob), List.of(new BlobId(11, 12)), null),
                new Command.OpenWriter(new LeaseService.WriterRequest("writer", 21, 22)),
                new Command.UpdateLeases(LeaseUpdate.forAddition(
                        "lease", new Lease(List.of(blob), BlobRanges.of(List.of(blob)), 23L), BlobRanges.EMPTY)),
                new Command.CommitTimestamp(
                        13,
                        submissions,
                        new CatalogChange(14, 0, new byte[0], true, input, 15, false),
                        true,
                        16,
                        new byte[0],
                        19L,
                        20));
        List<Frame> frames = new ArrayList<>();
        frames.add(new Metadata(Roster.createInitial(List.of(address)), 17, new Member(0), false, null));
        for (Command command : commands) {
            state.applyCommand(Command.CODEC.encode(command));
            frames.add(new Entry(frames.size(), 17, Command.CODEC.encode(command)));
        }
        frames.add(new Truncation(18));
        frames.add(new Commit(new LogPosition(17, 2)));
        return frames;
    }

    private Snapshot createSnapshot() {
        // The page of compressed records is left out, because its bytes depend on the compression library.
        List<byte[]> chunks = new ArrayList<>(state.takeSnapshot());
        chunks.set(
                chunks.size() - 1,
                RecordCodec.of(TimestampRecord.class)
                        .encode(state.readRecords(0, 1).getFirst()));
        return new Snapshot(new LogPosition(17, 3), chunks);
    }
}
