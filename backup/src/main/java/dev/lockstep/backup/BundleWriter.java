package dev.lockstep.backup;

import dev.lockstep.backup.archive.Threads;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.LogObjectStore;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.WriteLease;
import dev.lockstep.storage.manifest.BlobBundle;
import dev.lockstep.transport.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Writes a {@link BlobBundle} and its blobs under a write lease. Create it on the event loop, and call it elsewhere. */
final class BundleWriter implements AutoCloseable {
    private final Environment environment;
    private final Threads threads;
    private final WriteLease lease;
    private final ObjectClient client;
    private final CompletableFuture<BlobId> failure = new CompletableFuture<>();

    BundleWriter(Environment environment, Threads threads, SequencerClient sequencers, String leaseName) {
        this.environment = environment;
        this.threads = threads;
        this.lease = new WriteLease(
                environment,
                sequencers.getLeaseService(),
                leaseName,
                0,
                () -> failure.completeExceptionally(
                        LockstepException.format(ErrorCode.UNAVAILABLE, "lease=%s has ended", leaseName)));
        this.client = new ObjectClient(environment, new LogObjectStore(sequencers.getLogClient()), lease);
        client.setFullDisksListener(() -> failure.completeExceptionally(
                new LockstepException(ErrorCode.DISK_FULL, "the log nodes' disks are full")));
    }

    /** {@code data} must fit one blob. */
    CompletableFuture<BlobId> writeBlob(byte[] data) {
        return startWrite(receiver -> client.writeObject(
                data,
                BlobKind.SNAPSHOT,
                locator -> receiver.accept(locator.blobs().getFirst())));
    }

    /** Blocks, and returns the root of the tree. */
    BlobId writeBundle(BlobBundle bundle) {
        return threads.awaitResult(
                startWrite(receiver -> bundle.writeTree(client, tree -> receiver.accept(tree.getRoot()))));
    }

    BlobRanges getWrittenBlobs() {
        return threads.awaitResult(CompletableFuture.supplyAsync(client::getWrittenBlobs, environment.getScheduler()));
    }

    @Override
    public void close() {
        environment.getScheduler().execute(() -> {
            client.close();
            lease.close();
        });
    }

    private CompletableFuture<BlobId> startWrite(Consumer<Consumer<BlobId>> write) {
        CompletableFuture<BlobId> result = new CompletableFuture<>();
        environment.getScheduler().execute(() -> write.accept(result::complete));
        return result.applyToEither(failure, Function.identity());
    }
}
