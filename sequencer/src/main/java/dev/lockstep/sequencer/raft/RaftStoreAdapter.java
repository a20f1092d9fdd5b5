package dev.lockstep.sequencer.raft;

import dev.lockstep.sequencer.raft.RaftFileFormat.Snapshot;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Presents {@link RaftStorage} as MicroRaft's store. MicroRaft expects blocking flushes. Here they return at once, and
 * {@link RaftReplica} holds back the messages and the commit decisions that depend on them.
 */
final class RaftStoreAdapter implements RaftStore {
    private final RaftStorage storage;
    private final Map<Long, NavigableMap<Integer, Object>> chunksBySnapshotIndex = new HashMap<>();

    RaftStoreAdapter(RaftStorage storage) {
        this.storage = storage;
    }

    RestoredRaftState restoreState(Member local, RaftModels models) {
        Snapshot snapshot = storage.getSnapshot();
        return new RestoredRaftState(
                RaftModels.FACTORY
                        .createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(local)
                        .setVoting(true)
                        .build(),
                models.getMembersView(),
                RaftModels.FACTORY
                        .createRaftTermPersistentStateBuilder()
                        .setTerm(storage.getMetadata().term())
                        .setVotedFor(storage.getMetadata().vote())
                        .build(),
                snapshot == null ? null : models.createSnapshotEntry(snapshot),
                storage.getEntries().stream().map(RaftModels::createLogEntry).toList());
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
        // The roster determines the local member.
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
        // The roster determines the members.
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        storage.saveTerm(state.getTerm(), (Member) state.getVotedFor());
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        entries.forEach(entry -> storage.appendEntry(RaftModels.convertLogEntry(entry)));
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        NavigableMap<Integer, Object> chunks =
                chunksBySnapshotIndex.computeIfAbsent(chunk.getIndex(), _ -> new TreeMap<>());
        chunks.put(chunk.getSnapshotChunkIndex(), chunk.getOperation());
        if (chunks.size() == chunk.getSnapshotChunkCount()) {
            chunksBySnapshotIndex.keySet().removeIf(index -> index <= chunk.getIndex());
            LogPosition position = new LogPosition(chunk.getTerm(), chunk.getIndex());
            storage.saveSnapshot(new Snapshot(position, SnapshotPage.joinPages(chunks.values())));
        }
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        storage.truncateEntries(index);
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        // The storage drops the entries that a snapshot covers once that snapshot is durable.
    }

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {
        chunksBySnapshotIndex.remove(index);
    }

    @Override
    public void flush() {
        // The storage writes every change without being asked.
    }
}
