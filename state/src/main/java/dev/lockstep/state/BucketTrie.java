package dev.lockstep.state;

import dev.lockstep.state.run.RowPositions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Maps a row's {@linkplain RowPositions position} to its {@link Bucket}.
 * One group's rows share a subtree, which splits like any other once the group is large. A directory on the top bits
 * replaces the descent for all but those subtrees.
 */
final class BucketTrie {
    /** The directory entry of a prefix that has several leaves. */
    static final int DEEPER = -1;

    private static final int MAX_DIRECTORY_BITS = 26;

    private final Bucket root = new Bucket(0, 0, 0, false);
    private final List<Bucket> leaves = new ArrayList<>(List.of(root));
    /** By the low bits of a group hash, where the last descent ended. */
    private final Bucket[] recentGroupRoots = Collections.nCopies(64, root).toArray(Bucket[]::new);

    private int[] directory = new int[2];
    private int directoryBits = 1;

    Bucket getRoot() {
        return root;
    }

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

    Bucket findLeaf(long position) {
        return descend(findGroupRoot(RowPositions.getGroupHash(position)), position, RowPositions.BITS);
    }

    /** Visits the leaves that may hold rows with this group hash. */
    void forEachLeaf(int groupHash, Consumer<Bucket> visitor) {
        int index = findLeafIndex(groupHash);
        visitLeaves(index == DEEPER ? findGroupRoot(groupHash) : leaves.get(index), visitor);
    }

    /** Gives a leaf two empty children. */
    Bucket[] splitLeaf(Bucket leaf) {
        Bucket[] children = {
            new Bucket(leaf.fromPosition, leaf.depth + 1, leaf.index, leaf.isOffloaded),
            new Bucket(
                    (leaf.fromPosition + leaf.getPositionLimit()) >>> 1,
                    leaf.depth + 1,
                    leaves.size(),
                    leaf.isOffloaded)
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
        int from = (int) (leaf.fromPosition >>> (RowPositions.BITS - directoryBits));
        if (leaf.depth > directoryBits) {
            directory[from] = DEEPER;
        } else {
            Arrays.fill(directory, from, from + (1 << (directoryBits - leaf.depth)), leaf.index);
        }
    }

    /** Returns the subtree of a large group, or else the leaf that holds the group. */
    private Bucket findGroupRoot(int groupHash) {
        long position = RowPositions.getGroupStart(groupHash);
        int slot = groupHash & (recentGroupRoots.length - 1);
        Bucket recent = recentGroupRoots[slot];
        boolean isAncestor = position >= recent.fromPosition && position < recent.getPositionLimit();
        recentGroupRoots[slot] = descend(isAncestor ? recent : root, position, RowPositions.GROUP_HASH_BITS);
        return recentGroupRoots[slot];
    }

    private static Bucket descend(Bucket start, long position, int maxDepth) {
        Bucket bucket = start;
        while (bucket.children != null && bucket.depth < maxDepth) {
            bucket = bucket.children[bucket.selectChild(position)];
        }
        return bucket;
    }

    /** Visits the leaves under {@code bucket} in the order of their positions. The visitor may split its leaf. */
    static void visitLeaves(Bucket bucket, Consumer<Bucket> visitor) {
        if (bucket.children == null) {
            visitor.accept(bucket);
        } else {
            for (Bucket child : Objects.requireNonNull(bucket.children)) {
                visitLeaves(child, visitor);
            }
        }
    }
}
