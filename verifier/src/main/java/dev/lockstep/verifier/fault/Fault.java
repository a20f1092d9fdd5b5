package dev.lockstep.verifier.fault;

/** The kinds of fault. Each but the last stays within the documented failure model, and is repaired before the next begins. */
public enum Fault {
    /** Kills a node of each role in turn. */
    KILL,
    /** Pauses a node of each role, for longer than a producer waits before it retries elsewhere. */
    PAUSE,
    /** Restarts a node of each role with an empty directory. */
    EMPTY_DISK,
    /** Restarts a node of each role with an earlier copy of its directory. */
    OLD_DISK,
    /** Restarts a node of each role after inverting some bytes of its files. */
    CORRUPT_DISK,
    /** Kills both replicas of a group and empties their directories. */
    GROUP_LOSS,
    /** Two simultaneous faults, of which at most one destroys data of the same role. */
    DOUBLE,
    /** Kills a replica group and a log node or the leader just after a checkpoint begins. */
    DURING_CHECKPOINT,
    /** Kills a replica group, and then more nodes while it restores. */
    DURING_RECOVERY,
    /** Adds a replica group, a log node and a gateway, and then drains two workers and a log node. */
    RESIZE,
    /** Restarts every node, one at a time. */
    ROLLING_RESTART,
    /** Kills all nodes at once. */
    FULL_RESTART,
    /** After the traffic: restarts all nodes on earlier copies of their directories, which discards a transaction. */
    RESTORE;

    boolean isPerRole() {
        return this == KILL || this == PAUSE || this == EMPTY_DISK || this == OLD_DISK || this == CORRUPT_DISK;
    }
}
