package dev.lockstep.conformance.random;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The random decisions of a generator. Constants come from their own sequence, so that one structure seed with several
 * constant seeds gives a family of queries that differ only in their constants.
 */
public final class Choices {
    private final SplittableRandom structure;
    private final SplittableRandom constants;
    private int nameCount;

    public Choices(long structureSeed, long constantSeed) {
        structure = new SplittableRandom(structureSeed);
        constants = new SplittableRandom(constantSeed).split();
    }

    long nextSeed() {
        return structure.nextLong();
    }

    /** Returns a number from {@code lowest} through {@code highest}. */
    public int pickNumber(int lowest, int highest) {
        return structure.nextInt(lowest, highest + 1);
    }

    public boolean isChosen(int percent) {
        return structure.nextInt(100) < percent;
    }

    public <T> T pickElement(List<T> elements) {
        return elements.get(structure.nextInt(elements.size()));
    }

    String pickText(String... texts) {
        return pickElement(List.of(texts));
    }

    String pickConstant(List<String> values) {
        return values.get(constants.nextInt(values.size()));
    }

    /** Returns from {@code lowest} through {@code highest} generated elements. */
    <T> List<T> generateList(int lowest, int highest, Supplier<T> generator) {
        return Stream.generate(generator).limit(pickNumber(lowest, highest)).toList();
    }

    String createName(String prefix) {
        return prefix + nameCount++;
    }
}
