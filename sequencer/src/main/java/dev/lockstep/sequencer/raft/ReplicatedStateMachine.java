package dev.lockstep.sequencer.raft;

import java.util.List;

/** The deterministic application that a {@link RaftReplica} replicates. */
public interface ReplicatedStateMachine {
    /** Applies a committed command and returns whether it took effect. */
    boolean applyCommand(byte[] command);

    /** Returns the whole state as at least one chunk. */
    List<byte[]> takeSnapshot();

    /** Replaces the whole state. */
    void installSnapshot(List<byte[]> chunks);
}
