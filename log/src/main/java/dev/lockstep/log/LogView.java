package dev.lockstep.log;

import dev.lockstep.transport.Address;
import java.util.List;

/** One version of the log nodes' membership. Each blob is kept on {@code copyCount} members. */
public record LogView(long version, int copyCount, List<LogMember> members) {
    /** The view of a node that has not heard from the sequencers yet. */
    public static final LogView EMPTY = new LogView(0, 3, List.of());

    public boolean isDraining(Address node) {
        return members.stream()
                .anyMatch(member -> member.state() == LogMember.State.DRAINING
                        && member.address().equals(node));
    }
}
