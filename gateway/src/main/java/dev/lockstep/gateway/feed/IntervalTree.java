package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.BoundType;
import com.google.common.collect.Range;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.WordComparator;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ranges that contain a word, in logarithmic expected time for each. It is a treap in the order of the lower bounds,
 * whose nodes know the highest upper bound of their subtree.
 */
final class IntervalTree<T> {
    private static final long UNBOUNDED = Words.NULL;

    static final class Node<T> {
        private final long id;
        private final T value;
        private final long lower;
        private final long upper;
        private final boolean includesLower;
        private final boolean includesUpper;
        private long maxUpper;
        private @Nullable Node<T> left;
        private @Nullable Node<T> right;

        private Node(long id, Range<OrderedWord> range, T value) {
            this.id = id;
            this.value = value;
            this.lower = range.hasLowerBound() ? range.lowerEndpoint().word() : UNBOUNDED;
            this.upper = range.hasUpperBound() ? range.upperEndpoint().word() : UNBOUNDED;
            this.includesLower = range.hasLowerBound() && range.lowerBoundType() == BoundType.CLOSED;
            this.includesUpper = range.hasUpperBound() && range.upperBoundType() == BoundType.CLOSED;
            this.maxUpper = upper;
        }

        private long getPriority() {
            return HashCommon.murmurHash3(id);
        }
    }

    private final WordComparator comparator;
    private final ValuePool pool;
    private @Nullable Node<T> root;
    private long lastId;

    IntervalTree(WordComparator comparator, ValuePool pool) {
        this.comparator = comparator;
        this.pool = pool;
    }

    boolean isEmpty() {
        return root == null;
    }

    /** The caller retains the range's words until it has passed the result to {@link #removeNode}. */
    Node<T> addRange(Range<OrderedWord> range, T value) {
        Node<T> added = new Node<>(++lastId, range, value);
        root = insertNode(root, added);
        return added;
    }

    void removeNode(Node<T> removed) {
        root = deleteNode(requireNonNull(root), removed);
    }

    /** Appends the values of the ranges that contain word, until matches has maxCount elements. */
    void collectMatches(long word, List<T> matches, int maxCount) {
        if (root != null && !Words.isNullOrError(word)) {
            searchSubtree(root, word, matches, maxCount);
        }
    }

    private void searchSubtree(@Nullable Node<T> subtree, long word, List<T> matches, int maxCount) {
        for (Node<T> node = subtree; node != null && compareUppers(word, node.maxUpper) <= 0; node = node.right) {
            searchSubtree(node.left, word, matches, maxCount);
            int lowerOrder = compareLowers(word, node.lower);
            if (lowerOrder < 0 || matches.size() >= maxCount) {
                return;
            }
            int upperOrder = compareUppers(word, node.upper);
            if ((lowerOrder > 0 || node.includesLower) && (upperOrder < 0 || (upperOrder == 0 && node.includesUpper))) {
                matches.add(node.value);
            }
        }
    }

    private Node<T> insertNode(@Nullable Node<T> node, Node<T> added) {
        if (node == null) {
            return added;
        }
        boolean isLeft = isBefore(added, node);
        Node<T> child = insertNode(isLeft ? node.left : node.right, added);
        if (child.getPriority() <= node.getPriority()) {
            return setChild(node, isLeft, child);
        }
        return setChild(child, !isLeft, setChild(node, isLeft, isLeft ? child.right : child.left));
    }

    private @Nullable Node<T> deleteNode(Node<T> node, Node<T> removed) {
        if (node.id == removed.id) {
            return mergeSubtrees(node.left, node.right);
        }
        boolean isLeft = isBefore(removed, node);
        return setChild(node, isLeft, deleteNode(requireNonNull(isLeft ? node.left : node.right), removed));
    }

    private @Nullable Node<T> mergeSubtrees(@Nullable Node<T> left, @Nullable Node<T> right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        return left.getPriority() > right.getPriority()
                ? setChild(left, false, mergeSubtrees(left.right, right))
                : setChild(right, true, mergeSubtrees(left, right.left));
    }

    /** Returns node. */
    private Node<T> setChild(Node<T> node, boolean isLeft, @Nullable Node<T> child) {
        if (isLeft) {
            node.left = child;
        } else {
            node.right = child;
        }
        node.maxUpper = getMaxUpper(getMaxUpper(node.upper, node.left), node.right);
        return node;
    }

    private long getMaxUpper(long upper, @Nullable Node<T> subtree) {
        return subtree == null || compareUppers(upper, subtree.maxUpper) >= 0 ? upper : subtree.maxUpper;
    }

    private boolean isBefore(Node<T> first, Node<T> second) {
        int order = compareLowers(first.lower, second.lower);
        return order < 0 || (order == 0 && first.id < second.id);
    }

    private int compareLowers(long first, long second) {
        return first == UNBOUNDED || second == UNBOUNDED
                ? Boolean.compare(first != UNBOUNDED, second != UNBOUNDED)
                : comparator.compare(first, second, pool);
    }

    private int compareUppers(long first, long second) {
        return first == UNBOUNDED || second == UNBOUNDED
                ? Boolean.compare(first == UNBOUNDED, second == UNBOUNDED)
                : comparator.compare(first, second, pool);
    }
}
