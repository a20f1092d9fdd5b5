package dev.lockstep.plan.collection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted map whose versions share their unchanged subtrees. It is a treap, so an update takes expected
 * logarithmic time and memory. Unlike the libraries' persistent maps, it compares two versions in time proportional to
 * their difference.
 */
public final class PersistentMap<K extends Comparable<K>, V> {
    private final @Nullable Node<K, V> root;
    private final int size;

    /** A key whose value differs between two maps. A null value means that the key is absent. */
    public record Change<K, V>(
            K key, @Nullable V oldValue, @Nullable V newValue) {}

    private record Node<K, V>(
            K key,
            V value,
            int priority,
            @Nullable Node<K, V> left,
            @Nullable Node<K, V> right) {
        @SuppressWarnings("ReferenceEquality")
        Node<K, V> withChildren(@Nullable Node<K, V> newLeft, @Nullable Node<K, V> newRight) {
            return newLeft == left && newRight == right ? this : new Node<>(key, value, priority, newLeft, newRight);
        }
    }

    /** The trees of the keys below and above a key, and that key's own node. */
    private record Split<K, V>(
            @Nullable Node<K, V> lower,
            @Nullable Node<K, V> match,
            @Nullable Node<K, V> upper) {}

    private PersistentMap(@Nullable Node<K, V> root, int size) {
        this.root = root;
        this.size = size;
    }

    public static <K extends Comparable<K>, V> PersistentMap<K, V> createEmpty() {
        return new PersistentMap<K, V>(null, 0);
    }

    public int getSize() {
        return size;
    }

    public @Nullable V get(K key) {
        for (Node<K, V> node = root; node != null; ) {
            int order = key.compareTo(node.key);
            if (order == 0) {
                return node.value;
            }
            node = order < 0 ? node.left : node.right;
        }
        return null;
    }

    public V getOrDefault(K key, V defaultValue) {
        return Objects.requireNonNullElse(get(key), defaultValue);
    }

    /** Returns the greatest key, or {@code defaultKey} if the map is empty. */
    public K getLastKey(K defaultKey) {
        K key = defaultKey;
        for (Node<K, V> node = root; node != null; node = node.right) {
            key = node.key;
        }
        return key;
    }

    /** Returns this map with {@code key} set to {@code value}, or removed if that is null. */
    public PersistentMap<K, V> withValue(K key, @Nullable V value) {
        Split<K, V> split = splitTree(root, key);
        if (value == null) {
            return split.match == null ? this : new PersistentMap<>(joinTrees(split.lower, split.upper), size - 1);
        }
        int priority = split.match == null ? ThreadLocalRandom.current().nextInt() : split.match.priority;
        Node<K, V> node = new Node<>(key, value, priority, null, null);
        return new PersistentMap<>(
                joinTrees(joinTrees(split.lower, node), split.upper), split.match == null ? size + 1 : size);
    }

    public PersistentMap<K, V> withoutKey(K key) {
        return withValue(key, null);
    }

    /** Returns the values by ascending key. */
    public List<V> listValues() {
        List<V> values = new ArrayList<>();
        visitNodes(root, node -> values.add(node.value));
        return Collections.unmodifiableList(values);
    }

    /** Returns the keys whose values are not equal in {@code base} and this map, in ascending order. */
    public List<Change<K, V>> listChangesSince(PersistentMap<K, V> base) {
        List<Change<K, V>> changes = new ArrayList<>();
        collectChanges(base.root, root, changes);
        return changes;
    }

    @SuppressWarnings("ReferenceEquality")
    private void collectChanges(@Nullable Node<K, V> before, @Nullable Node<K, V> after, List<Change<K, V>> changes) {
        if (before == null || after == null) {
            visitNodes(before, node -> changes.add(new Change<>(node.key, node.value, null)));
            visitNodes(after, node -> changes.add(new Change<>(node.key, null, node.value)));
        } else if (before != after) {
            K key = before.priority > after.priority ? before.key : after.key;
            Split<K, V> oldSplit = splitTree(before, key);
            Split<K, V> newSplit = splitTree(after, key);
            V oldValue = oldSplit.match == null ? null : oldSplit.match.value;
            V newValue = newSplit.match == null ? null : newSplit.match.value;
            collectChanges(oldSplit.lower, newSplit.lower, changes);
            if (!Objects.equals(oldValue, newValue)) {
                changes.add(new Change<>(key, oldValue, newValue));
            }
            collectChanges(oldSplit.upper, newSplit.upper, changes);
        }
    }

    private void visitNodes(@Nullable Node<K, V> node, Consumer<Node<K, V>> visitor) {
        if (node != null) {
            visitNodes(node.left, visitor);
            visitor.accept(node);
            visitNodes(node.right, visitor);
        }
    }

    private Split<K, V> splitTree(@Nullable Node<K, V> node, K key) {
        if (node == null) {
            return new Split<>(null, null, null);
        }
        int order = key.compareTo(node.key);
        if (order == 0) {
            return new Split<>(node.left, node, node.right);
        }
        Split<K, V> inner = splitTree(order < 0 ? node.left : node.right, key);
        return order < 0
                ? new Split<>(inner.lower, inner.match, node.withChildren(inner.upper, node.right))
                : new Split<>(node.withChildren(node.left, inner.lower), inner.match, inner.upper);
    }

    /** Joins two trees. Every key of {@code lower} is below every key of {@code upper}. */
    private @Nullable Node<K, V> joinTrees(@Nullable Node<K, V> lower, @Nullable Node<K, V> upper) {
        if (lower == null || upper == null) {
            return lower == null ? upper : lower;
        }
        return lower.priority > upper.priority
                ? lower.withChildren(lower.left, joinTrees(lower.right, upper))
                : upper.withChildren(joinTrees(lower, upper.left), upper.right);
    }
}
