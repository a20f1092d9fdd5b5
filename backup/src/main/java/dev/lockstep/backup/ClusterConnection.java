package dev.lockstep.backup;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.LogMember;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.StateTransfer;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.server.AdminClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcTimeoutException;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The calls with which a backup or a restore reaches the sequencers and the log nodes. Thread-safe. */
final class ClusterConnection {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final AdminClient admin;
    private final SequencerClient sequencers;

    ClusterConnection(AdminClient admin) {
        this.admin = admin;
        this.sequencers = admin.getSequencerClient();
    }

    List<byte[]> exportState() {
        long exportId = ThreadLocalRandom.current().nextLong();
        List<byte[]> chunks = new ArrayList<>();
        StateTransfer.ExportResponse page;
        do {
            page = callLeader(StateTransfer.EXPORT_STATE, new StateTransfer.ExportRequest(exportId, chunks.size()));
            chunks.addAll(page.chunks());
        } while (chunks.size() < page.totalCount());
        return chunks;
    }

    /** Returns the log nodes of a cluster that awaits its restore. */
    LogView fetchRestoreView() {
        StateTransfer.RestoreTarget target = callLeader(StateTransfer.GET_RESTORE_TARGET, new Empty());
        return new LogView(
                1,
                target.copyCount(),
                target.logNodes().stream()
                        .map(address -> {
                            NodeDescriptor node = callAny(List.of(address), StateTransfer.DESCRIBE_NODE, new Empty());
                            return new LogMember(address, node.zone(), node.machine(), 0, LogMember.State.ACTIVE);
                        })
                        .toList());
    }

    void restoreChunk(Command.RestoreChunk chunk) {
        callLeader(StateTransfer.RESTORE_CHUNK, chunk);
    }

    void setLogView(LogView view) {
        admin.call(() -> {
            sequencers.getLogClient().updateView(view);
            return CompletableFuture.completedFuture(view);
        });
    }

    /** Returns null if no reachable log node has the blob. */
    byte @Nullable [] readBlob(BlobId blob) {
        return admin.call(() -> sequencers
                        .getLogClient()
                        .read(blob, Lane.BULK)
                        .handle((bytes, _) -> Optional.ofNullable(bytes)))
                .orElse(null);
    }

    void writeBlobs(Map<BlobId, byte[]> blobs) {
        admin.call(() -> CompletableFuture.allOf(blobs.entrySet().stream()
                .map(blob -> sequencers.getLogClient().writeCopy(blob.getKey(), blob.getValue()))
                .toArray(CompletableFuture[]::new)));
    }

    private <Q, R> R callLeader(RpcType<Q, R> type, Q request) {
        return callAny(admin.call(() -> CompletableFuture.completedFuture(sequencers.getSequencers())), type, request);
    }

    /** Returns the first answer or refusal. */
    private <Q, R> R callAny(List<Address> nodes, RpcType<Q, R> type, Q request) {
        return admin.call(() -> {
            CompletableFuture<R> result = new CompletableFuture<>();
            Messenger messenger = admin.getMessenger();
            for (Address node : nodes) {
                messenger
                        .getEnvironment()
                        .whenComplete(
                                messenger.call(node, type, request, TIMEOUT),
                                result::complete,
                                failure -> result.completeExceptionally(
                                        failure instanceof RpcTimeoutException
                                                ? LockstepException.format(
                                                        ErrorCode.UNAVAILABLE,
                                                        "none of nodes=%s answered within %s",
                                                        nodes,
                                                        TIMEOUT)
                                                : failure));
            }
            return result;
        });
    }
}
