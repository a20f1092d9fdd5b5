package dev.lockstep.log;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Tag;
import java.util.List;

/**
 * One version of the log nodes' membership. Each blob is kept on {@code copyCount} members.
 *
 * @param departedMembers draining nodes that have fallen silent; nothing waits for them, and they return as draining
 */
public record LogView(
        long version,
        int copyCount,
        List<LogMember> members,
        @Tag(4) List<LogMember> departedMembers) {

    /** The view of a node that has not heard from the sequencers yet. */
    public static final LogView EMPTY = new LogView(0, 3, List.of());

    public LogView(long version, int copyCount, List<LogMember> members) {
        this(version, copyCount, members, List.of());
    }

    public boolean isDraining(Address node) {
        return hasDeparted(node)
                || members.stream()
                        .anyMatch(member ->
                                member.isDraining() && member.address().equals(node));
    }

    public boolean hasDeparted(Address node) {
        return departedMembers.stream().anyMatch(member -> member.address().equals(node));
    }
}
