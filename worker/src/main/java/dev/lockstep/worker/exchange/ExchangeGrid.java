package dev.lockstep.worker.exchange;

import com.google.common.math.IntMath;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Routes between any number of groups in a few hops, so that a group's neighbors grow only as its logarithm.
 *
 * <p>The distance from the source to the destination, taken around a ring, is written in a balanced odd radix, with
 * digits from {@code -radix / 2} to {@code radix / 2}. Hop {@code k} covers digit {@code k}. As the digits are
 * symmetric, a group receives in each hop from exactly the groups to which it sends. A small cluster has one digit,
 * which is a direct all-to-all exchange.
 */
final class ExchangeGrid {
    /** Up to this many groups exchange directly. See journal/exchange-topology.md for this limit and the radix. */
    private static final int MAX_DIRECT_GROUP_COUNT = 9;

    private static final int MULTI_HOP_RADIX = 3;

    private final int groupCount;
    private final int hopCount;
    private final int radix;

    ExchangeGrid(int groupCount) {
        this.groupCount = groupCount;
        this.radix = groupCount <= MAX_DIRECT_GROUP_COUNT ? MAX_DIRECT_GROUP_COUNT : MULTI_HOP_RADIX;
        int hops = 1;
        while (IntMath.pow(radix, hops) < groupCount) {
            hops++;
        }
        this.hopCount = hops;
    }

    int getHopCount() {
        return hopCount;
    }

    /** Returns the signed shortest distance around the ring. */
    int getDistance(int sourceGroup, int destinationGroup) {
        int distance = Math.floorMod(destinationGroup - sourceGroup, groupCount);
        return distance > groupCount / 2 ? distance - groupCount : distance;
    }

    /** Returns the part of {@code remainingDistance} that {@code hop} covers, given that the earlier hops are done. */
    int getStride(int hop, int remainingDistance) {
        int unit = IntMath.pow(radix, hop);
        int digit = Math.floorMod(remainingDistance / unit + radix / 2, radix) - radix / 2;
        return digit * unit;
    }

    int getGroupAt(int group, int stride) {
        return Math.floorMod(group + stride, groupCount);
    }

    /** Returns the other groups with which {@code group} exchanges one message each in {@code hop}. */
    SortedSet<Integer> getNeighbors(int group, int hop) {
        SortedSet<Integer> neighbors = new TreeSet<>();
        for (int distance = -groupCount / 2; distance <= groupCount / 2; distance++) {
            int remainingDistance = distance;
            for (int earlierHop = 0; earlierHop < hop; earlierHop++) {
                remainingDistance -= getStride(earlierHop, remainingDistance);
            }
            neighbors.add(getGroupAt(group, getStride(hop, remainingDistance)));
        }
        neighbors.remove(group);
        return neighbors;
    }
}
