package dev.lockstep.sequencer;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.raft.RaftReplica;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Exports the sequencers' state to a backup, and imports it from one. Only the member that Raft has elected answers. */
public final class StateTransfer {
    /** Asks for the chunks from {@code index} on. Index 0 takes a new snapshot. */
    public record ExportRequest(long exportId, int index) {}

    public record ExportResponse(List<byte[]> chunks, int totalCount) {}

    /** The log nodes that wait for the restore, and the number of copies that each blob needs. */
    public record RestoreTarget(List<Address> logNodes, int copyCount) {}

    public static final RpcType<ExportRequest, ExportResponse> EXPORT_STATE =
            RpcType.of(270, Lane.BULK, ExportRequest.class, ExportResponse.class);
    public static final RpcType<Empty, RestoreTarget> GET_RESTORE_TARGET =
            RpcType.of(271, Lane.BULK, Empty.class, RestoreTarget.class);
    public static final RpcType<Command.RestoreChunk, Empty> RESTORE_CHUNK =
            RpcType.of(272, Lane.BULK, Command.RestoreChunk.class, Empty.class);

    /** Served by log nodes, which cannot announce themselves before the restore is complete. */
    public static final RpcType<Empty, NodeDescriptor> DESCRIBE_NODE =
            RpcType.of(273, Lane.BULK, Empty.class, NodeDescriptor.class);

    private static final int PAGE_BYTES = 1 << 20;

    private final SequencerState state;
    private final HistoryGuard guard;
    private final RaftReplica replica;
    private long exportId;
    private List<byte[]> exportedChunks = List.of();
    private @Nullable Address restoreSource;
    private int restoredChunkCount;

    StateTransfer(SequencerState state, HistoryGuard guard, RaftReplica replica) {
        this.state = state;
        this.guard = guard;
        this.replica = replica;
    }

    void registerHandlers(Messenger messenger, int logCopyCount) {
        serve(
                messenger,
                EXPORT_STATE,
                (_, request) -> replica.confirmLeadership().thenApply(_ -> exportPage(request)));
        serve(messenger, RESTORE_CHUNK, this::restoreChunk);
        serve(
                messenger,
                GET_RESTORE_TARGET,
                (_, _) -> replica.confirmLeadership().thenApply(_ -> {
                    checkAwaitingRestore();
                    return new RestoreTarget(guard.listLogNodes(), logCopyCount);
                }));
    }

    private <Q, R> void serve(
            Messenger messenger, RpcType<Q, R> type, BiFunction<Address, Q, CompletableFuture<R>> handler) {
        messenger.register(
                type,
                (source, request) ->
                        replica.getLeaderTerm() == 0 ? new CompletableFuture<>() : handler.apply(source, request));
    }

    private ExportResponse exportPage(ExportRequest request) {
        if (request.index == 0) {
            exportId = request.exportId;
            exportedChunks = state.takeSnapshot();
        }
        if (request.exportId != exportId || request.index >= exportedChunks.size() || state.getLatestTimestamp() == 0) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "the cluster has not started, or has a new leader or another backup");
        }
        int endIndex = request.index;
        for (long sizeBytes = 0; endIndex < exportedChunks.size() && sizeBytes < PAGE_BYTES; endIndex++) {
            sizeBytes += exportedChunks.get(endIndex).length;
        }
        ExportResponse response =
                new ExportResponse(exportedChunks.subList(request.index, endIndex), exportedChunks.size());
        exportedChunks = endIndex == exportedChunks.size() ? List.of() : exportedChunks;
        return response;
    }

    private CompletableFuture<Empty> restoreChunk(Address source, Command.RestoreChunk chunk) {
        checkAwaitingRestore();
        if (chunk.index() != 0 && (!source.equals(restoreSource) || chunk.index() != restoredChunkCount)) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "a new leader or another restore has interrupted this one; run it again");
        }
        restoreSource = source;
        restoredChunkCount = chunk.index() + 1;
        return replica.replicateCommand(Command.CODEC.encode(chunk)).thenApply(_ -> new Empty());
    }

    private void checkAwaitingRestore() {
        if (!guard.isAwaitingRestore()) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "a restore needs a new cluster whose sequencers were started with --await-restore");
        }
    }
}
