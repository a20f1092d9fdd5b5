package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.query.feed.FeedView;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The topics of one view that have a key. Finding those of a row costs one hash lookup and one tree search for each distinct
 * operand, however many topics there are.
 */
final class TopicIndex {
    /** Most rows have no subscriber, and a sparse table rejects them in one probe. */
    private static final float LOAD_FACTOR = 0.2f;

    private static final int MAX_COUNTED_OVERLAP = 32;

    private final ValuePool pool;
    private final Map<Expression, OperandIndex> indexesByOperand = new LinkedHashMap<>();
    private final List<Topic> matches = new ArrayList<>();

    TopicIndex(ValuePool pool) {
        this.pool = pool;
    }

    /**
     * Creates a topic without adding it. Its key is the one that it shares with the fewest topics, so that filters such as
     * {@code status = 'open' AND id = 7} are indexed by the condition in which they differ. The caller releases the key's endpoints.
     */
    Topic createTopic(FeedView view) {
        Optional<FilterKey> chosen = FilterKeyFinder.findKeys(view.filter(), pool).stream()
                .filter(key -> ExpressionCosts.hasBoundedCost(key.residual()))
                .min(Comparator.comparingInt(this::estimateOverlap));
        chosen.ifPresent(key -> key.forEachEndpoint(pool::retain));
        return new Topic(view, chosen.orElse(null));
    }

    private int estimateOverlap(FilterKey key) {
        if (key.getKind() == FilterKey.Kind.UNBOUNDED_RANGES) {
            return MAX_COUNTED_OVERLAP;
        }
        OperandIndex index = indexesByOperand.get(key.operand());
        matches.clear();
        if (index != null && !key.ranges().isEmpty()) {
            index.collectMatches(key.ranges().getFirst().lowerEndpoint().word(), MAX_COUNTED_OVERLAP);
            index.collectMatches(key.ranges().getLast().upperEndpoint().word(), MAX_COUNTED_OVERLAP);
        }
        return Math.min(matches.size(), MAX_COUNTED_OVERLAP);
    }

    void addTopic(Topic topic) {
        FilterKey key = requireNonNull(topic.key);
        OperandIndex index = indexesByOperand.computeIfAbsent(key.operand(), OperandIndex::new);
        key.ranges().forEach(range -> index.addRange(range, topic));
    }

    void removeTopic(Topic topic) {
        FilterKey key = requireNonNull(topic.key);
        requireNonNull(indexesByOperand.get(key.operand())).removeRanges(key.ranges(), topic);
    }

    /** Visits the index of each row with topics whose keys it has. The visitor may remove a topic both here and from its list. */
    void forEachMatch(Batch rows, ObjIntConsumer<List<Topic>> visitor) {
        for (OperandIndex index : indexesByOperand.values()) {
            if (!index.isEmpty()) {
                index.forEachMatch(rows, visitor);
            }
        }
    }

    private final class OperandIndex {
        private final Long2ObjectOpenHashMap<List<Topic>> topicsByWord = new Long2ObjectOpenHashMap<>(16, LOAD_FACTOR);
        private final IntervalTree<Topic> topicsByRange;
        private final ListMultimap<Topic, IntervalTree.Node<Topic>> nodesByTopic = ArrayListMultimap.create();
        private final int columnIndex;
        private final @Nullable Evaluator conversion;
        private final long[] conversionRow;

        OperandIndex(Expression operand) {
            this.topicsByRange = new IntervalTree<>(WordComparator.forType(operand.type()), pool);
            this.columnIndex = Expressions.getReferencedColumns(operand).nextSetBit(0);
            this.conversion = operand instanceof Expression.ColumnReference ? null : Evaluator.create(operand, pool);
            this.conversionRow = new long[conversion == null ? 0 : columnIndex + 1];
        }

        boolean isEmpty() {
            return topicsByWord.isEmpty() && topicsByRange.isEmpty();
        }

        void addRange(Range<OrderedWord> range, Topic topic) {
            if (FilterKey.isSingleWord(range)) {
                topicsByWord
                        .computeIfAbsent(range.lowerEndpoint().word(), (long _) -> new ArrayList<>(1))
                        .add(topic);
            } else {
                nodesByTopic.put(topic, topicsByRange.addRange(range, topic));
            }
        }

        void removeRanges(List<Range<OrderedWord>> ranges, Topic topic) {
            nodesByTopic.removeAll(topic).forEach(topicsByRange::removeNode);
            for (Range<OrderedWord> range : ranges) {
                if (FilterKey.isSingleWord(range)) {
                    long word = range.lowerEndpoint().word();
                    List<Topic> topics = topicsByWord.get(word);
                    if (topics.remove(topic) && topics.isEmpty()) {
                        topicsByWord.remove(word);
                    }
                }
            }
        }

        void forEachMatch(Batch rows, ObjIntConsumer<List<Topic>> visitor) {
            long[] words = rows.getColumn(columnIndex);
            for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
                // The two rows of an update are adjacent and usually have the same key.
                if (rowIndex == 0 || words[rowIndex] != words[rowIndex - 1]) {
                    matches.clear();
                    collectMatches(convertWord(words[rowIndex]), Integer.MAX_VALUE);
                }
                if (!matches.isEmpty()) {
                    visitor.accept(matches, rowIndex);
                }
            }
        }

        void collectMatches(long word, int maxRangeCount) {
            List<Topic> topics = topicsByWord.get(word);
            for (int index = 0; topics != null && index < topics.size(); index++) {
                matches.add(topics.get(index));
            }
            topicsByRange.collectMatches(word, matches, maxRangeCount);
        }

        private long convertWord(long word) {
            if (conversion == null) {
                return word;
            }
            conversionRow[columnIndex] = word;
            return conversion.evaluate(conversionRow);
        }
    }
}
