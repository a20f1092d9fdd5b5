package dev.lockstep.benchmarks.workload;

import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A fixed list of text values with weights, from which generators draw words. */
public final class TextDomain {
    private final byte[][] values;
    /** Each value's index, repeated by its weight. */
    private final int[] weightedIndexes;

    /** Takes values that are separated by spaces, and either one weight for each or none for a uniform choice. */
    public TextDomain(String text, int... weights) {
        values = Arrays.stream(text.split(" "))
                .map(value -> value.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
        weightedIndexes = IntStream.range(0, values.length)
                .flatMap(index -> IntStream.range(0, weights.length == 0 ? 1 : weights[index])
                        .map(_ -> index))
                .toArray();
    }

    public int getSize() {
        return values.length;
    }

    public long getWord(int index, ValuePool pool) {
        return TextWords.fromUtf8(values[index], 0, values[index].length, pool);
    }

    public int drawIndex(RandomGenerator random) {
        return weightedIndexes[random.nextInt(weightedIndexes.length)];
    }

    public long drawWord(RandomGenerator random, ValuePool pool) {
        return getWord(drawIndex(random), pool);
    }
}
