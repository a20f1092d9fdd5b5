package dev.lockstep.verifier.model;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** A map from rows to nonzero weights, with its digest. */
public final class ZSet {
    private static final int DESCRIBED_ROW_COUNT = 5;

    private final Map<Row, Long> weights = new HashMap<>();
    private Digest digest = Digest.EMPTY;

    /** Returns the row's new weight. */
    public long add(Row row, long weight) {
        if (weight == 0) {
            return weights.getOrDefault(row, 0L);
        }
        digest = digest.add(row, weight);
        Long sum = weights.merge(row, weight, (left, right) -> left + right == 0 ? null : left + right);
        return sum == null ? 0 : sum;
    }

    public Map<Row, Long> getWeights() {
        return Collections.unmodifiableMap(weights);
    }

    public Digest getDigest() {
        return digest;
    }

    public ZSet copy() {
        ZSet copy = new ZSet();
        copy.weights.putAll(weights);
        copy.digest = digest;
        return copy;
    }

    /** Lists the first rows in which this set differs from {@code expected}. */
    public String describeDifference(ZSet expected) {
        ZSet difference = copy();
        expected.weights.forEach((row, weight) -> difference.add(row, -weight));
        return "%d rows differ (actual minus expected weight): %s"
                .formatted(
                        difference.weights.size(),
                        difference.weights.entrySet().stream()
                                .map(Object::toString)
                                .sorted()
                                .limit(DESCRIBED_ROW_COUNT)
                                .toList());
    }
}
