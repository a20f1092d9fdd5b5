package dev.lockstep.state;

import dev.lockstep.state.run.HashRange;
import dev.lockstep.state.run.RowPositions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Maps a row's {@linkplain RowPositions position} to its {@link Bucket}.
 * One group's rows share a subtree, which splits like any other once the group is large. A directory on the top bits of the shard's hashes
 * replaces the descent for all but those subtrees.
 */
final class BucketTrie {
    /** The directory entry of a prefix that has several leaves. */
    static final int DEEPER = -1;

    private static final int MIN_DIRECTORY_SHIFT = 2;
    private static final int MAX_DIRECTORY_LENGTH = 1 << 26;

    private final Bucket root = new Bucket(null, 0, 0);
    private final HashRange ownHashes;
    private final IntArrayList freeIndexes = new IntArrayList();
    private final List<Bucket> leaves = new ArrayList<>(List.of(root));
    /** By the low bits of a group hash, where the last descent ended. */
    private final Bucket[] recentGroupRoots = Collections.nCopies(64, root).toArray(Bucket[]::new);

    /** Its first and its last entry stand for all other hashes, and are {@link #DEEPER}. */
    private int[] directory = new int[0];

    private int directoryShift;

    /** The prefix of the directory's first entry. */
    private int directoryOffset;

    /** @param ownHashes the group hashes for which lookups are fast */
    BucketTrie(HashRange ownHashes) {
        this.ownHashes = ownHashes;
        createDirectory(Math.clamp(
                Long.SIZE - 1 - Long.numberOfLeadingZeros(ownHashes.getLength()),
                MIN_DIRECTORY_SHIFT,
                Integer.SIZE - 1));
    }

    Bucket getRoot() {
        return root;
    }

    /** Returns the leaves by {@link Bucket#index}. An unused index has an empty bucket outside the trie. */
    List<Bucket> getLeaves() {
        return leaves;
    }

    int getLeafCount() {
        return leaves.size() - freeIndexes.size();
    }

    boolean hasSeveralOwnHashes(Bucket node) {
        return ownHashes
                        .intersect(new HashRange(
                                node.fromPosition / RowPositions.GROUP_SPAN,
                                node.getPositionLimit() / RowPositions.GROUP_SPAN))
                        .getLength()
                > 1;
    }

    /** Returns the index of the only leaf for a group hash, or {@link #DEEPER}. */
    int findLeafIndex(int groupHash) {
        return directory[getDirectoryIndex(groupHash)];
    }

    /** The batched form of {@link #findLeafIndex}, in place. */
    void findLeafIndexes(int[] groupHashes, int count) {

        for (int index = 0; index < count; index++) {
            groupHashes[index] = getDirectoryIndex(groupHashes[index]);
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
        int secondIndex = freeIndexes.isEmpty() ? leaves.size() : freeIndexes.popInt();
        Bucket[] children = {
            new Bucket(leaf, leaf.fromPosition, leaf.index),
            new Bucket(leaf, (leaf.fromPosition + leaf.getPositionLimit()) >>> 1, secondIndex)
        };
        leaf.children = children;
        leaves.set(leaf.index, children[0]);
        if (secondIndex == leaves.size()) {
            leaves.add(children[1]);
        } else {
            leaves.set(secondIndex, children[1]);
        }
        if (leaves.size() > directory.length / 4
                && directory.length < MAX_DIRECTORY_LENGTH
                && directoryShift > MIN_DIRECTORY_SHIFT) {
            createDirectory(directoryShift - 1);
        } else {
            fillDirectory(children[1]);
        }
        return children;
    }

    /** Makes a node, whose children are empty leaves, a leaf. */
    void mergeChildren(Bucket node) {
        int secondIndex = Objects.requireNonNull(node.children)[1].index;
        leaves.set(secondIndex, new Bucket(null, 0, secondIndex));
        freeIndexes.add(secondIndex);
        node.children = null;
        leaves.set(node.index, node);
        fillDirectory(node);
        Arrays.fill(recentGroupRoots, root);
    }

    private int getDirectoryIndex(int groupHash) {
        return Math.min(Math.max((groupHash >>> directoryShift) - directoryOffset, 0), directory.length - 1);
    }

    private void createDirectory(int shift) {
        directoryShift = shift;
        directoryOffset = (int) (ownHashes.fromPrefix() >>> shift) - 1;
        directory = new int[(int) ((ownHashes.toPrefix() - 1) >>> shift) - directoryOffset + 2];
        Arrays.fill(directory, DEEPER);
        visitLeaves(root, this::fillDirectory);
    }

    private void fillDirectory(Bucket leaf) {
        int shift = RowPositions.BITS - Integer.SIZE + directoryShift;
        int from = Math.clamp((leaf.fromPosition >>> shift) - directoryOffset, 1, directory.length - 1);
        int to = Math.clamp(((leaf.getPositionLimit() - 1) >>> shift) - directoryOffset + 1, 1, directory.length - 1);
        Arrays.fill(directory, from, to, leaf.depth > Integer.SIZE - directoryShift ? DEEPER : leaf.index);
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
