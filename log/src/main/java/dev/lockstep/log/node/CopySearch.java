package dev.lockstep.log.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.LogClient;
import dev.lockstep.log.LogProtocol;
import dev.lockstep.log.LogProtocol.InventoryRequest;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Determines whether a blob has no copy left, as when the only copy of an unacknowledged write is damaged. */
final class CopySearch {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Messenger messenger;
    private final LogClient client;

    CopySearch(Messenger messenger, LogClient client) {
        this.messenger = messenger;
        this.client = client;
    }

    /** Fails unless every member answers. It asks twice, because repair may move a copy between two answers. */
    CompletableFuture<Boolean> checkAbsence(BlobId blob) {
        return askMembers(blob).thenCompose(isAbsent -> isAbsent ? askMembers(blob) : completedFuture(false));
    }

    private CompletableFuture<Boolean> askMembers(BlobId blob) {
        InventoryRequest request = new InventoryRequest(List.of(blob));
        return client.getPlacement().getRanking(blob).stream()
                .map(member -> messenger
                        .call(member, LogProtocol.INVENTORY, request, TIMEOUT)
                        .thenApply(response -> response.missingBlobs().contains(blob)))
                .reduce((left, right) -> left.thenCombine(right, Boolean::logicalAnd))
                .orElse(completedFuture(false));
    }
}
