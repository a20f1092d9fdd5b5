package dev.lockstep.simulation.fault;

/** The kinds of fault. Each seed enables a random subset, so that rare combinations are not drowned by the others. */
public enum Fault {
    KILL,
    POWER_LOSS,
    /** Every machine of one role, or of the whole cluster, loses power at once. */
    MASS_POWER_LOSS,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    /** Messages are lost, duplicated and reordered. */
    UNRELIABLE_NETWORK,
    /** One machine's network, disk or processor is slow. */
    SLOW_MACHINE,
    CLOCK_JUMP,
    FULL_DISK,
    EMPTY_DISK,
    ROLLED_BACK_DISK,
    CORRUPT_FILE,
    /** The leader stops just when a follower forgets entries that only a bare majority holds. */
    DISK_LOSS_AT_FAILOVER,
    /** A machine is gone for good, and another takes its place at a new address. */
    DESTROYED_MACHINE
}
