package dev.lockstep.sequencer.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogMember;
import dev.lockstep.log.LogProtocol;
import dev.lockstep.log.LogProtocol.InventoryRequest;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Looks for a blob that a restore of the workers needs, and that no member of the log view stores. The log nodes' own repair
 * cannot notice one, because each verifies only the blobs of which it has a copy.
 */
record LostBlobSearch(Messenger messenger, SequencerState state, ObjectStore store) {
    private static final int PAGE_RECORD_COUNT = 512;
    private static final int PAGE_BLOB_COUNT = 4_096;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Searches the blobs that leases reach, and the input from the replay floor to the newest timestamp. */
    CompletableFuture<Optional<BlobId>> findLostBlob() {
        long endTimestamp = state.getLatestTimestamp();
        List<BlobId> roots = state.getLeases().listLeases().stream()
                .flatMap(lease -> lease.roots().stream())
                .toList();
        BlobRanges leasedBlobs = state.getLeases().getLeasedBlobs();
        List<BlobId> blobs = new ArrayList<>(leasedBlobs.listBlobsWithoutWriter());
        CompletableFuture<Void> listing = ManifestTree.collectBlobs(store, roots, leasedBlobs, blobs);
        // An unreadable manifest is among the listed blobs, and fails the search only if it is not lost.
        return listing.handle((_, _) -> blobs)
                .thenCompose(_ -> searchFrom(blobs, 0, endTimestamp))
                .thenCompose(lost -> lost.isPresent() ? completedFuture(lost) : listing.thenApply(_ -> lost));
    }

    /** Searches blobs, and then the records that follow afterTimestamp, a page at a time. */
    private CompletableFuture<Optional<BlobId>> searchFrom(List<BlobId> blobs, long afterTimestamp, long endTimestamp) {
        return findUnstoredBlob(blobs).thenCompose(lost -> {
            long startTimestamp = Math.max(afterTimestamp, state.getInputFloorTimestamp());
            if (lost.isPresent() || startTimestamp >= endTimestamp) {
                return completedFuture(lost);
            }
            List<TimestampRecord> page = state.readRecords(startTimestamp, PAGE_RECORD_COUNT);
            List<BlobId> inputBlobs = page.stream()
                    .flatMap(record -> record.entries().stream())
                    .flatMap(entry -> entry.chunks().stream())
                    .map(BlobSlice::blob)
                    .distinct()
                    .toList();
            return searchFrom(inputBlobs, page.getLast().timestamp(), endTimestamp);
        });
    }

    private CompletableFuture<Optional<BlobId>> findUnstoredBlob(List<BlobId> blobs) {
        CompletableFuture<Optional<BlobId>> search = completedFuture(Optional.empty());
        for (List<BlobId> page : Lists.partition(blobs, PAGE_BLOB_COUNT)) {
            search = search.thenCompose(lost -> lost.isPresent() ? completedFuture(lost) : searchPage(page));
        }
        return search;
    }

    private CompletableFuture<Optional<BlobId>> searchPage(List<BlobId> blobs) {
        CompletableFuture<List<BlobId>> unstored = completedFuture(blobs);
        for (LogMember member : state.getLogView().members()) {
            unstored = unstored.thenCompose(remaining -> remaining.isEmpty()
                    ? completedFuture(remaining)
                    : messenger
                            .call(member.address(), LogProtocol.INVENTORY, new InventoryRequest(remaining), TIMEOUT)
                            .thenApply(response -> List.copyOf(response.missingBlobs())));
        }
        return unstored.thenApply(remaining -> remaining.stream().findFirst());
    }
}
