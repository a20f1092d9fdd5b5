package dev.lockstep.worker.exchange;

import java.util.Arrays;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Routes between any number of groups in a few hops, so that a group's neighbors grow only as its logarithm.
 *
 * <p>The distance from the source to the destination, taken around a ring, is written with an odd radix for each hop, and
 * digits from {@code -radix / 2} to {@code radix / 2}. Hop {@code k} covers digit {@code k}. As the digits are
 * symmetric, a group receives in each hop from exactly the groups to which it sends. A small cluster has one digit,
 * which is a direct all-to-all exchange.
 */
final class ExchangeGrid {
    /** Up to this many groups exchange directly. See journal/exchange-topology.md for both limits. */
    private static final int MAX_DIRECT_GROUP_COUNT = 13;

    private static final int MAX_NEIGHBOR_COUNT = 8;
    private static final int MIN_RADIX = 3;

    private final int groupCount;
    private final int[] radixByHop;

    /** Uses the fewest hops that keep the neighbors within their limit, or else the fewest neighbors. */
    ExchangeGrid(int groupCount) {
        this.groupCount = groupCount;
        int[] radixes = chooseRadixes(groupCount, 1);
        while (groupCount > MAX_DIRECT_GROUP_COUNT
                && radixes[0] > MIN_RADIX
                && Arrays.stream(radixes).sum() - radixes.length > MAX_NEIGHBOR_COUNT) {
            radixes = chooseRadixes(groupCount, radixes.length + 1);
        }
        this.radixByHop = radixes;
    }

    /** Returns {@code hopCount} small odd numbers, in descending order, whose product is at least {@code groupCount}. */
    private static int[] chooseRadixes(int groupCount, int hopCount) {
        int[] radixes = new int[hopCount];
        Arrays.fill(radixes, MIN_RADIX);
        for (int hop = 0; multiplyRadixes(radixes, hopCount) < groupCount; hop = (hop + 1) % hopCount) {
            radixes[hop] += 2;
        }
        return radixes;
    }

    private static int multiplyRadixes(int[] radixes, int count) {
        return Arrays.stream(radixes, 0, count).reduce(1, Math::multiplyExact);
    }

    int getHopCount() {
        return radixByHop.length;
    }

    /** Returns the signed shortest distance around the ring. */
    int getDistance(int sourceGroup, int destinationGroup) {
        int distance = Math.floorMod(destinationGroup - sourceGroup, groupCount);
        return distance > groupCount / 2 ? distance - groupCount : distance;
    }

    /** Returns the part of {@code remainingDistance} that {@code hop} covers, given that the earlier hops are done. */
    int getStride(int hop, int remainingDistance) {
        int radix = radixByHop[hop];
        int unit = multiplyRadixes(radixByHop, hop);
        int digit = Math.floorMod(remainingDistance / unit + radix / 2, radix) - radix / 2;
        return digit * unit;
    }

    int getGroupAt(int group, int stride) {
        return Math.floorMod(group + stride, groupCount);
    }

    /**
     * Returns, by destination group, where {@code group} sends its rows in {@code hop}. That is {@code group} itself for the
     * rows that stay, and for the destinations that it has no rows for.
     */
    int[] getNextGroups(int group, int hop) {
        int[] nextGroups = new int[groupCount];
        Arrays.fill(nextGroups, group);
        for (int distance = -groupCount / 2; distance <= groupCount / 2; distance++) {
            int remainingDistance = getRemainingDistance(hop, distance);
            nextGroups[getGroupAt(group, remainingDistance)] = getGroupAt(group, getStride(hop, remainingDistance));
        }
        nextGroups[group] = group;
        return nextGroups;
    }

    /** Returns the other groups with which {@code group} exchanges one message each in {@code hop}. */
    SortedSet<Integer> getNeighbors(int group, int hop) {
        SortedSet<Integer> neighbors = new TreeSet<>();
        for (int distance = -groupCount / 2; distance <= groupCount / 2; distance++) {
            neighbors.add(getGroupAt(group, getStride(hop, getRemainingDistance(hop, distance))));
        }
        neighbors.remove(group);
        return neighbors;
    }

    private int getRemainingDistance(int hop, int distance) {
        int remainingDistance = distance;
        for (int earlierHop = 0; earlierHop < hop; earlierHop++) {
            remainingDistance -= getStride(earlierHop, remainingDistance);
        }
        return remainingDistance;
    }
}
