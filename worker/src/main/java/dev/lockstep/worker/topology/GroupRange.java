package dev.lockstep.worker.topology;

import java.util.ArrayList;
import java.util.List;

/**
 * {@code count} consecutive groups from {@code head}, wrapping around. Outputs and history are gathered recursively:
 * the head answers for the whole range, after asking the heads of the parts of its tail. Gateways start from
 * different heads, which spreads the relaying over the cluster.
 */
public record GroupRange(int head, int count) {
    /** Splits this range into at most {@link GroupTree#FAN_OUT} ranges of nearly equal size. */
    public List<GroupRange> split(int groupCount) {
        int partCount = Math.min(count, GroupTree.FAN_OUT);
        List<GroupRange> parts = new ArrayList<>();
        for (int part = 0; part < partCount; part++) {
            int start = part * count / partCount;
            parts.add(new GroupRange((head + start) % groupCount, (part + 1) * count / partCount - start));
        }
        return parts;
    }

    /** Splits the groups after the head. */
    public List<GroupRange> splitTail(int groupCount) {
        return new GroupRange((head + 1) % groupCount, count - 1).split(groupCount);
    }
}
