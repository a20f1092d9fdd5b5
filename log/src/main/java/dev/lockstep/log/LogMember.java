package dev.lockstep.log;

import dev.lockstep.transport.Address;

/** A log node as the sequencers know it. A new {@code incarnation} means a restart, possibly with an older disk. */
public record LogMember(Address address, String zone, String machine, long incarnation, State state) {
    /** Only active members are assigned blobs; the others are still asked for blobs that the owners lack. */
    public enum State {
        ACTIVE,
        DOWN,
        DRAINING
    }

    public boolean isActive() {
        return state == State.ACTIVE;
    }

    public boolean isDraining() {
        return state == State.DRAINING;
    }

    public LogMember withState(State newState) {
        return new LogMember(address, zone, machine, incarnation, newState);
    }
}
