package dev.lockstep.sequencer.raft;

import dev.lockstep.sequencer.Lineage;
import java.util.List;

/** The deterministic application that a {@link RaftReplica} replicates. */
public interface ReplicatedStateMachine {
    /** Applies a committed command and returns whether it took effect. */
    boolean applyCommand(byte[] command);

    /** Describes the commands that have been applied. */
    Lineage getLineage();

    /** Returns the whole state as at least one chunk. */
    List<byte[]> takeSnapshot();

    /** Replaces the whole state. */
    void installSnapshot(List<byte[]> chunks);

    /** Returns a command with the same effect as a stored one, which an earlier release may have written less compactly. */
    byte[] upgradeCommand(byte[] command);

    /** Returns a chunk with the same content as a stored one; see {@link #upgradeCommand}. */
    byte[] upgradeSnapshotChunk(byte[] chunk);
}
