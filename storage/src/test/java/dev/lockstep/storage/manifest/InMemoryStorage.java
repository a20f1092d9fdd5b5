package dev.lockstep.storage.manifest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.storage.LeaseService;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.WriteLease;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A store and a lease table that answer at once, and count their I/O. */
final class InMemoryStorage implements ObjectStore, LeaseService {
    final Map<BlobId, byte[]> blobs = new HashMap<>();
    long readBytes;
    long writtenBytes;

    private final Simulation simulation = new Simulation(1);
    private final LeaseTable table = new LeaseTable();
    private final ObjectClient client;

    InMemoryStorage() {
        List<Environment> started = new ArrayList<>();
        simulation.addNode(new Address("writer", 1), started::add);
        client = new ObjectClient(
                started.getFirst(), this, new WriteLease(started.getFirst(), this, "writer", 0, () -> {}));
    }

    ManifestTree writeTree(ManifestTree base, ManifestTree.Content content) {
        CompletableFuture<ManifestTree> tree = new CompletableFuture<>();
        base.writeVersion(client, content, tree::complete);
        return simulation.runUntilComplete(tree, Duration.ofSeconds(1));
    }

    @Override
    public CompletableFuture<?> writeBlob(BlobId blob, byte[] data, BlobKind kind) {
        writtenBytes += data.length;
        return completedFuture(blobs.put(blob, data));
    }

    @Override
    public CompletableFuture<byte[]> readSlice(BlobSlice slice, Lane lane) {
        byte[] data = blobs.get(slice.blob());
        if (data == null) {
            return CompletableFuture.failedFuture(new LockstepException(ErrorCode.UNAVAILABLE, "the blob is missing"));
        }
        readBytes += data.length;
        return completedFuture(
                Arrays.copyOfRange(data, slice.offset(), Math.min(data.length, slice.offset() + slice.length())));
    }

    @Override
    public long getUptimeMillis() {
        return 0;
    }

    @Override
    public CompletableFuture<LeaseService.WriterGrant> openWriter(LeaseService.WriterRequest request) {
        table.openWriter(request);
        return completedFuture(new LeaseService.WriterGrant(table.findWriterNumber(request), 0));
    }

    @Override
    public CompletableFuture<Boolean> releaseBlobs(LeaseService.WriterRelease release) {
        return updateLeases(LeaseUpdate.forRelease(Map.of(release.writer().name(), release.blobs())));
    }

    @Override
    public CompletableFuture<Boolean> updateLeases(LeaseUpdate update) {
        return completedFuture(table.applyUpdate(update, 0));
    }
}
