package dev.lockstep.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Maps a row's 64-bit path to its {@link Bucket}. The path is the hash of the group key and then the hash of the whole key,
 * so one group's rows share a subtree, which splits like any other once the group is large. A directory on the top bits
 * replaces the descent for all but those subtrees.
 */
final class BucketTrie {
    /** The directory entry of a prefix that has several leaves. */
    static final int DEEPER = -1;

    static final int GROUP_HASH_BITS = 32;
    private static final int MAX_DIRECTORY_BITS = 26;

    private final Bucket root = new Bucket(0, 0, 0);
    private final List<Bucket> leaves = new ArrayList<>(List.of(root));
    /** By the low bits of a group hash, where the last descent ended. */
    private final Bucket[] recentGroupRoots = Collections.nCopies(64, root).toArray(Bucket[]::new);

    private int[] directory = new int[2];
    private int directoryBits = 1;

    /** Returns the leaves by {@link Bucket#index}. */
    List<Bucket> getLeaves() {
        return leaves;
    }

    /** Returns the index of the only leaf for a group hash, or {@link #DEEPER}. */
    int findLeafIndex(int groupHash) {
        return directory[groupHash >>> (Integer.SIZE - directoryBits)];
    }

    /** The batched form of {@link #findLeafIndex}, in place. */
    void findLeafIndexes(int[] groupHashes, int count) {
        int shift = Integer.SIZE - directoryBits;
        for (int index = 0; index < count; index++) {
            groupHashes[index] >>>= shift;
        }

        for (int index = 0; index < count; index++) {
            groupHashes[index] = directory[groupHashes[index]];
        }
    }

    Bucket findLeaf(long path) {
        return descend(findGroupRoot((int) (path >>> GROUP_HASH_BITS)), path, Long.SIZE);
    }

    /** Visits the leaves that may hold rows with this group hash. */
    void forEachLeaf(int groupHash, Consumer<Bucket> visitor) {
        int index = findLeafIndex(groupHash);
        visitLeaves(index == DEEPER ? findGroupRoot(groupHash) : leaves.get(index), visitor);
    }

    /** Gives a leaf two empty children. */
    Bucket[] splitLeaf(Bucket leaf) {
        Bucket[] children = {
            new Bucket(leaf.prefix, leaf.depth + 1, leaf.index),
            new Bucket(leaf.prefix | (Long.MIN_VALUE >>> leaf.depth), leaf.depth + 1, leaves.size())
        };
        leaf.children = children;
        leaves.set(leaf.index, children[0]);
        leaves.add(children[1]);
        if (leaves.size() > directory.length / 4 && directoryBits < MAX_DIRECTORY_BITS) {
            directory = new int[1 << ++directoryBits];
            leaves.forEach(this::fillDirectory);
        } else {
            fillDirectory(children[1]);
        }
        return children;
    }

    private void fillDirectory(Bucket leaf) {
        int from = (int) (leaf.prefix >>> (Long.SIZE - directoryBits));
        if (leaf.depth > directoryBits) {
            directory[from] = DEEPER;
        } else {
            Arrays.fill(directory, from, from + (1 << (directoryBits - leaf.depth)), leaf.index);
        }
    }

    /** Returns the subtree of a large group, or else the leaf that holds the group. */
    private Bucket findGroupRoot(int groupHash) {
        long prefix = (long) groupHash << GROUP_HASH_BITS;
        int slot = groupHash & (recentGroupRoots.length - 1);
        Bucket recent = recentGroupRoots[slot];
        boolean isAncestor = recent.depth == 0 || (recent.prefix ^ prefix) >>> (Long.SIZE - recent.depth) == 0;
        recentGroupRoots[slot] = descend(isAncestor ? recent : root, prefix, GROUP_HASH_BITS);
        return recentGroupRoots[slot];
    }

    private static Bucket descend(Bucket start, long path, int maxDepth) {
        Bucket bucket = start;
        while (bucket.children != null && bucket.depth < maxDepth) {
            bucket = bucket.children[bucket.selectChild(path)];
        }
        return bucket;
    }

    private static void visitLeaves(Bucket bucket, Consumer<Bucket> visitor) {
        if (bucket.children == null) {
            visitor.accept(bucket);
        } else {
            for (Bucket child : Objects.requireNonNull(bucket.children)) {
                visitLeaves(child, visitor);
            }
        }
    }
}
