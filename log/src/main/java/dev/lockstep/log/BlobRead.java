package dev.lockstep.log;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One hedged read: asks the next node as soon as the last one lacks the blob or exceeds the hedge delay. */
final class BlobRead {
    private final LogPeers peers;
    private final BlobSlice slice;
    private final Iterator<Address> candidates;
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final Cancellable timer;
    private int pendingCount;
    private @Nullable LockstepException refusal;

    BlobRead(LogPeers peers, BlobSlice slice) {
        this.peers = peers;
        this.slice = slice;
        this.candidates = peers.getCandidates(slice.blob()).iterator();
        this.timer = peers.getEnvironment()
                .getScheduler()
                .scheduleRepeating(peers.getReadHedgeDelay(slice), this::askNextNode);
    }

    CompletableFuture<byte[]> start() {
        if (candidates.hasNext()) {
            askNextNode();
        }
        return result;
    }

    private void askNextNode() {
        if (candidates.hasNext()) {
            pendingCount++;
            peers.call(
                    candidates.next(),
                    peers.encodeRequest(LogProtocol.getReadType(peers.getLane()), slice),
                    response -> handleResponse(response.data()),
                    this::handleFailure);
        } else if (pendingCount == 0) {
            timer.cancel();
            result.completeExceptionally(
                    refusal != null
                            ? refusal
                            : new LockstepException(
                                    ErrorCode.UNAVAILABLE,
                                    "no reachable log node has blob=%s".formatted(slice.blob())));
        }
    }

    private void handleFailure(Throwable failure) {
        refusal = failure instanceof LockstepException known ? known : refusal;
        handleResponse(null);
    }

    private void handleResponse(@Nullable ByteBuffer data) {
        pendingCount--;
        if (data != null) {
            timer.cancel();
            int start = data.arrayOffset() + data.position();
            result.complete(Arrays.copyOfRange(data.array(), start, start + data.remaining()));
        } else if (!result.isDone()) {
            askNextNode();
        }
    }
}
