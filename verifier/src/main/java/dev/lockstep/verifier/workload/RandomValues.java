package dev.lockstep.verifier.workload;

import com.google.common.collect.ImmutableList;
import dev.lockstep.verifier.model.Column;
import java.util.List;
import java.util.Random;

/** Random column values, as text. */
final class RandomValues {
    /** NULL, and the characters that each interface must escape. */
    static final ImmutableList<String> TEXTS = ImmutableList.of(
            Column.NULL,
            "",
            "bolts",
            "timber",
            "O'Neill \"crates\"",
            "tab\tand\\slash",
            "two\nlines",
            "貨物 📦",
            "zinc sheet, rolled");

    private RandomValues() {}

    static String pickNumber(Random random, int bound) {
        return Integer.toString(random.nextInt(bound));
    }

    static String pickText(Random random, List<String> texts) {
        return texts.get(random.nextInt(texts.size()));
    }

    /** Returns an index below {@code bound}. Half of the picks are uniform, and half follow Zipf(1). */
    static int pickSkewedIndex(Random random, int bound) {
        return random.nextBoolean() ? random.nextInt(bound) : (int) Math.pow(bound, random.nextDouble()) - 1;
    }
}
