package dev.lockstep.sequencer.raft;

import io.microraft.RaftEndpoint;

/** A position in the Raft group. Positions are fixed; the {@link Membership} says which process fills each. */
record Member(int index) implements RaftEndpoint {
    @Override
    public Object getId() {
        return index;
    }
}
