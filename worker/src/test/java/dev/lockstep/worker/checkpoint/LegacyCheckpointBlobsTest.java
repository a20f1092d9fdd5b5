package dev.lockstep.worker.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Log;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.CheckpointManifest.Table;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.chunk.ColumnBounds;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.history.HistoryManifest;
import dev.lockstep.worker.output.ViewSet;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** On full disks the legacy lease is reduced to the listed blobs, so an incomplete list would delete the only checkpoint. */
class LegacyCheckpointBlobsTest {
    private static final int LEGACY_FORMAT_VERSION = 1;
    private static final StoredCodec<GroupManifest> CODEC = StoredCodec.of(GroupManifest.class);

    private final Map<BlobId, byte[]> blobs = new HashMap<>();

    private final class ReadOnlyStore implements ObjectStore {
        @Override
        public CompletableFuture<?> writeBlob(BlobId blob, byte[] data, BlobKind kind) {
            throw new UnsupportedOperationException("cannot write blob=" + blob);
        }

        @Override
        public CompletableFuture<byte[]> readSlice(BlobSlice slice, Lane lane) {
            return blobs.containsKey(slice.blob())
                    ? CompletableFuture.completedFuture(blobs.get(slice.blob()))
                    : CompletableFuture.failedFuture(new IllegalStateException("missing blob=" + slice.blob()));
        }
    }

    @Test
    void listsManifestsPiecesPartsAndHistoryOfAllGroups() {
        List<BlobId> roots = List.of(storeBlob(encodeManifest()), storeInPieces(encodeManifest()));
        BlobRanges expected = BlobRanges.of(blobs.keySet());
        storeBlob(encodeManifest());

        assertThat(listBlobs(roots)).isCompletedWithValue(expected);
    }

    @Test
    void failsIfTheManifestOfOneGroupIsUnreadable() {
        List<BlobId> roots = List.of(storeBlob(encodeManifest()), storeBlob(encodeManifest()));
        blobs.remove(roots.getLast());

        assertThat(listBlobs(roots)).isCompletedExceptionally();
    }

    private CompletableFuture<BlobRanges> listBlobs(List<BlobId> roots) {
        List<Environment> environments = new ArrayList<>();
        new Simulation(1).addNode(new Address("sequencer", 1), environments::add);
        return GroupManifest.readLegacyBlobs(
                new ObjectClient(environments.getFirst(), new ReadOnlyStore(), null), new Checkpoint(1, 1, roots));
    }

    private byte[] encodeManifest() {
        Table table = new Table("table", TableLayout.of(1, 1), false, 1, 1, 1, List.of(storePart()), 0, null);
        Log log = new Log("log", 1, 1, List.of(new ChunkRun(0, 1, 0, 0, ColumnBounds.NONE, 0, 0, storePart())));
        CheckpointManifest shard = new CheckpointManifest(
                1, new ShardRange(0, 1), List.of(table), List.of(storePart()), List.of(log), new byte[0]);
        HistoryManifest.Section section = new HistoryManifest.Section(ViewSet.EMPTY, 0, storePieces(new byte[2]), 0);
        HistoryManifest history =
                new HistoryManifest(0, List.of(new HistoryManifest.Chunk(0, 1, 1, 0, 1, List.of(section))));
        return CODEC.encode(new GroupManifest(LEGACY_FORMAT_VERSION, List.of(shard.encode()), history, 0, List.of()));
    }

    private Part storePart() {
        return new Part(new ObjectLocator(storePieces(new byte[2])).encode(), 1, 2, 0);
    }

    private BlobId storeInPieces(byte[] manifest) {
        return storeBlob(CODEC.encode(new GroupManifest(
                LEGACY_FORMAT_VERSION, List.of(), new HistoryManifest(0, List.of()), 0, storePieces(manifest))));
    }

    private List<BlobId> storePieces(byte[] bytes) {
        return List.of(storeBlob(Arrays.copyOf(bytes, 1)), storeBlob(Arrays.copyOfRange(bytes, 1, bytes.length)));
    }

    private BlobId storeBlob(byte[] bytes) {
        BlobId blob = new BlobId(0, blobs.size());
        blobs.put(blob, bytes);
        return blob;
    }
}
