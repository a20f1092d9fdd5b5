package dev.lockstep.worker.topology;

import dev.lockstep.transport.Address;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The tree of replica groups along which timestamp records and topologies flow down and heartbeats flow up. The first
 * {@link #FAN_OUT} groups are roots and talk to the sequencers. Every replica of a group talks to every replica of its
 * parent and children, so no single node is on the path.
 */
public final class GroupTree {
    public static final int FAN_OUT = 12;

    private GroupTree() {}

    public static boolean isRoot(int groupIndex) {
        return groupIndex < FAN_OUT;
    }

    /** Returns the replicas of the parent group; none for a root. */
    public static List<Address> getParentReplicas(Layout layout, int groupIndex) {
        return isRoot(groupIndex) ? List.of() : layout.getReplicas(groupIndex / FAN_OUT - 1);
    }

    public static List<Address> getChildReplicas(Layout layout, int groupIndex) {
        int firstChild = (groupIndex + 1) * FAN_OUT;
        return layout.getReplicas(IntStream.range(firstChild, Math.min(firstChild + FAN_OUT, layout.getGroupCount()))
                .boxed()
                .toList());
    }
}
