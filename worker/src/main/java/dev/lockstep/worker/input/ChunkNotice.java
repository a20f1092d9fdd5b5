package dev.lockstep.worker.input;

import dev.lockstep.log.BlobSlice;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.topology.Layout;

/** Tells a group that a chunk of an uncommitted transaction is saved, so that it is read before the commit. It may be lost. */
public record ChunkNotice(long generation, BlobSlice chunk) {
    public static final MessageType<ChunkNotice> TYPE = MessageType.of(660, Lane.LIVE, ChunkNotice.class);

    /** Notifies the group that will decode {@code chunk}, unless that is too small to be staged. */
    public static void sendNotice(
            Messenger messenger, Layout layout, BlobSlice firstChunk, int chunkIndex, BlobSlice chunk) {
        if (chunk.length() >= InputAssignment.MIN_STAGED_CHUNK_BYTES) {
            int shard = InputAssignment.assignStagedChunk(
                    firstChunk, chunkIndex, layout.getGroupCount(), layout.shardsPerGroup());
            messenger.multicast(
                    layout.getReplicas(layout.getGroupOfShard(shard)),
                    TYPE,
                    new ChunkNotice(layout.generation(), chunk));
        }
    }
}
