package dev.lockstep.log;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.LogProtocol.WriteRequest;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger.EncodedRequest;
import dev.lockstep.transport.rpc.RpcType.Empty;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One blob's write: sent to the best responsive nodes at once, and to one more node after each hedge delay. */
final class BlobWrite {
    private final LogPeers peers;
    private final Supplier<BlobId> idFactory;
    private final BlobKind kind;
    private final byte[] data;
    private final long deadlineMillis;
    private final CompletableFuture<BlobId> result = new CompletableFuture<>();
    private final Set<Address> pendingNodes = new LinkedHashSet<>();
    private final Set<Address> holders = new LinkedHashSet<>();
    private final Map<Address, LockstepException> refusals = new LinkedHashMap<>();
    private final Cancellable timer;
    private @Nullable BlobId blob;
    private @Nullable EncodedRequest<Empty> request;

    BlobWrite(LogPeers peers, Supplier<BlobId> idFactory, BlobKind kind, byte[] data) {
        this.peers = peers;
        this.idFactory = idFactory;
        this.kind = kind;
        this.data = data;
        long timeoutMillis = peers.getLane() == Lane.LIVE ? 10_000 : 30_000;
        this.deadlineMillis = peers.getEnvironment().getClock().getMonotonicMillis() + timeoutMillis;
        this.timer = peers.getEnvironment().getScheduler().scheduleRepeating(peers.getHedgeDelay(), this::handleTimer);
    }

    CompletableFuture<BlobId> start() {
        sendCopies(peers.getPlacement().getView().copyCount());
        return result;
    }

    private void handleTimer() {
        if (peers.getPlacement().isWriteQuorum(holders)) {
            completeIfDurable();
        } else if (peers.getEnvironment().getClock().getMonotonicMillis() >= deadlineMillis) {
            failWrite();
        } else {
            int copyCount = peers.getPlacement().getView().copyCount();
            sendCopies(Math.max(1, copyCount - holders.size() - pendingNodes.size()));
        }
    }

    private void sendCopies(int count) {
        if (peers.getPlacement().getView().members().isEmpty()) {
            return;
        }
        // The id is created only now, because the cluster uptime arrives together with the first view.
        if (blob == null || request == null) {
            blob = idFactory.get();
            request = peers.encodeRequest(
                    LogProtocol.getWriteType(peers.getLane()), new WriteRequest(blob, kind, ByteBuffer.wrap(data)));
        }
        List<Address> targets = peers.getCandidates(blob).stream()
                .filter(node -> !pendingNodes.contains(node) && !holders.contains(node) && !refusals.containsKey(node))
                .limit(count)
                .toList();
        for (Address node : targets) {
            pendingNodes.add(node);
            peers.call(node, request, _ -> handleAcknowledgment(node), failure -> handleFailure(node, failure));
        }
        if (pendingNodes.isEmpty()
                && !refusals.isEmpty()
                && !peers.getPlacement().isWriteQuorum(holders)) {
            failWrite();
        }
    }

    private void handleAcknowledgment(Address node) {
        pendingNodes.remove(node);
        holders.add(node);
        completeIfDurable();
    }

    private void handleFailure(Address node, Throwable failure) {
        pendingNodes.remove(node);
        if (failure instanceof LockstepException refusal && !result.isDone()) {
            refusals.put(node, refusal);
            sendCopies(1);
        }
        completeIfDurable();
    }

    private void completeIfDurable() {
        if (!result.isDone()
                && peers.getPlacement().isWriteQuorum(holders)
                && (peers.getLane() == Lane.LIVE || pendingNodes.stream().allMatch(peers::isUnresponsive))) {
            timer.cancel();
            result.complete(requireNonNull(blob));
        }
    }

    private void failWrite() {
        timer.cancel();
        String message = "too few log nodes stored sizeBytes=%d: acknowledged=%s, unresponsive=%s"
                .formatted(data.length, holders, pendingNodes);
        result.completeExceptionally(refusals.values().stream()
                .findFirst()
                .orElseGet(() -> new LockstepException(ErrorCode.UNAVAILABLE, message)));
    }
}
