package dev.lockstep.dataflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.value.Measures;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowAccumulatorTest {
    private final ValuePool pool = new ValuePool();
    private final Scratch scratch = new Scratch();

    /** More than 380,000 keys overflow the buffer, and lose their order. */
    @ParameterizedTest
    @ValueSource(ints = {3, 3000, 370_000, 900_000})
    void sumsByKeyInTheOrderOfFirstOccurrence(int keyCount) {
        RowAccumulator accumulator = new RowAccumulator(2, 1, pool, scratch);
        Random random = new Random(keyCount);
        long[] keys = random.longs(keyCount).toArray();
        for (int timestamp = 0; timestamp < 2; timestamp++) {
            Batch rows = new Batch(3);
            long[] expectedSums = new long[keyCount];
            for (int row = 0; row < 2 * keyCount + 1000; row++) {
                int keyIndex = row < keyCount ? row : random.nextInt(keyCount);
                rows.appendRow(new long[] {keys[keyIndex], keyIndex, row}, 1);
                expectedSums[keyIndex] += row;
            }
            scratch.forEachChunk(rows, accumulator::addRows);

            Batch sums = drainRows(accumulator, 3);
            long[] actualSums = new long[keyCount];
            IntStream.range(0, keyCount).forEach(row -> actualSums[(int) sums.getWord(1, row)] = sums.getWord(2, row));
            assertThat(sums.getRowCount()).isEqualTo(keyCount);
            assertThat(Arrays.mismatch(actualSums, expectedSums)).isEqualTo(-1);
            if (keyCount < 900_000) {
                assertThat(Arrays.copyOf(sums.getColumn(1), 3)).containsExactly(0, 1, 2);
            }
        }
    }

    @Test
    void sumsManyKeysAfterATimestampWithFew() {
        RowAccumulator accumulator = new RowAccumulator(2, 0, pool, scratch);
        int rowCount = 100_000;
        for (int keyCount : new int[] {5, 10, 50_000, 5, 5}) {
            Batch rows = new Batch(2);
            IntStream.range(0, rowCount).forEach(row -> rows.appendRow(new long[] {row % keyCount, 7}, 1));
            scratch.forEachChunk(rows, accumulator::addRows);

            Map<List<Long>, Long> weights = drainWeights(accumulator);

            assertThat(weights).hasSize(keyCount);
            assertThat(weights.values().stream().distinct()).containsExactly((long) rowCount / keyCount);
        }
    }

    @Test
    void sumsMeasuresBeyondALongExactly() {
        RowAccumulator accumulator = new RowAccumulator(1, 1, pool, scratch);
        long measure = (1L << 60) + 1;
        Batch rows = new Batch(2);
        IntStream.range(0, 40).forEach(row -> rows.appendRow(new long[] {row % 2, row % 2 == 0 ? measure : 1}, 1));
        accumulator.addRows(rows);
        accumulator.addRows(rows);

        Batch sums = drainRows(accumulator, 2);

        long sum = Measures.finishSum(sums.getWord(1, 0), DataType.numericWithScale(0), pool);
        assertThat(IntegerWords.toBigInteger(sum, pool))
                .isEqualTo(BigInteger.valueOf(measure).multiply(BigInteger.valueOf(40)));
        assertThat(sums.getWord(1, 1)).isEqualTo(40);
    }

    @Test
    void rejectsAWeightBeyondALong() {
        Batch rows = new Batch(1);
        IntStream.range(0, 9).forEach(_ -> rows.appendRow(new long[] {7}, 1L << 60));

        RowAccumulator accumulator = new RowAccumulator(1, 0, pool, scratch);
        accumulator.addRows(rows);

        assertThatThrownBy(() -> drainRows(accumulator, 1)).isInstanceOf(ArithmeticException.class);
    }

    @Test
    void consolidatesUpdatesWhetherOrNotTheirKeysRepeat() {
        RowAccumulator accumulator = new RowAccumulator(2, 0, pool, scratch);
        accumulator.expectUpdates(new int[] {0});

        accumulator.addRows(createUpdate(1, 10, 11));
        accumulator.addRows(createUpdate(2, 20, 20));
        assertThat(drainWeights(accumulator)).isEqualTo(Map.of(List.of(1L, 10L), -1L, List.of(1L, 11L), 1L));

        accumulator.addRows(createUpdate(1, 11, 12));
        accumulator.addRows(createUpdate(1, 12, 13));
        assertThat(drainWeights(accumulator)).isEqualTo(Map.of(List.of(1L, 11L), -1L, List.of(1L, 13L), 1L));

        accumulator.addRows(createUpdate(1, 13, 14));
        accumulator.addRows(new Batch(new long[][] {{1}, {14}}, new long[] {-1}, 1));
        assertThat(drainWeights(accumulator)).isEqualTo(Map.of(List.of(1L, 13L), -1L));
    }

    /** The hash of two small words is the first times the multiplier, plus the second. */
    @Test
    void separatesKeysWithEqualHashes() {
        RowAccumulator accumulator = new RowAccumulator(2, 0, pool, scratch);
        long multiplier = 0x9E3779B97F4A7C15L;
        accumulator.addRows(new Batch(
                new long[][] {{1, 0, 1, 0}, {0, multiplier, 0, multiplier}}, new long[] {1, 2, 4, 8}, 4));

        assertThat(drainWeights(accumulator)).isEqualTo(Map.of(List.of(1L, 0L), 5L, List.of(0L, multiplier), 10L));
    }

    /** The largest count exceeds the buffers for both updates and rows. */
    @ParameterizedTest
    @ValueSource(ints = {5, 3000, 600_000})
    void consolidatesUpdatesThatAreMixedWithOtherRows(int updateCount) {
        RowAccumulator accumulator = new RowAccumulator(2, 0, pool, scratch);
        accumulator.expectUpdates(new int[] {0});
        Random random = new Random(updateCount);
        int valueCount = 4;
        long[] remainingWeights = new long[updateCount * valueCount];
        Batch rows = new Batch(2);
        for (int update = 0; update < updateCount; update++) {
            long key = random.nextInt(updateCount);
            rows.appendRow(new long[] {key, random.nextInt(valueCount)}, random.nextInt(20) == 0 ? 1 : -1);
            long newKey = random.nextInt(20) == 0 ? random.nextInt(updateCount) : key;
            rows.appendRow(new long[] {newKey, random.nextInt(valueCount)}, 1);
        }
        for (int row = 0; row < rows.getRowCount(); row++) {
            remainingWeights[(int) (rows.getWord(0, row) * valueCount + rows.getWord(1, row))] += rows.getWeight(row);
        }

        scratch.forEachChunk(rows, accumulator::addRows);

        Batch sums = drainRows(accumulator, 2);
        assertThat(sums.getRowCount())
                .isEqualTo(Arrays.stream(remainingWeights)
                        .filter(weight -> weight != 0)
                        .count());
        for (int row = 0; row < sums.getRowCount(); row++) {
            remainingWeights[(int) (sums.getWord(0, row) * valueCount + sums.getWord(1, row))] -= sums.getWeight(row);
        }
        assertThat(Arrays.stream(remainingWeights).filter(weight -> weight != 0))
                .isEmpty();
    }

    /** As in a fan-out, each key has one update. A few have a second one much later, and a few are then deleted. */
    @ParameterizedTest
    @ValueSource(longs = {1, 0x9E3779B97F4A7C15L})
    void sumsOnlyFewOfVeryManyDistinctUpdates(long keyStride) {
        RowAccumulator accumulator = new RowAccumulator(3, 0, pool, scratch);
        accumulator.expectUpdates(new int[] {0});
        int keyCount = 600_000;
        Batch rows = new Batch(3);
        long[] remainingWeights = new long[3 * keyCount];
        for (int version = 0; version < 3; version++) {
            for (int index = 0; index < keyCount; index += 1 + 998 * version) {
                rows.appendRow(new long[] {index * keyStride, index, version * keyStride}, -1);
                remainingWeights[3 * index + version]--;
                if (version < 2) {
                    rows.appendRow(new long[] {index * keyStride, index, (version + 1) * keyStride}, 1);
                    remainingWeights[3 * index + version + 1]++;
                }
            }
        }
        rows.appendRow(new long[] {5 * keyStride, 5, keyStride}, -1);
        remainingWeights[3 * 5 + 1]--;
        scratch.forEachChunk(rows, accumulator::addRows);

        Batch drained = new Batch(3);
        Batch summed = new Batch(3);
        accumulator.drain(updates -> updates.forEachChunk(scratch, drained::appendAll), summed::appendAll);

        assertThat(summed.getRowCount()).isLessThan(keyCount / 5);
        drained.appendAll(summed);
        assertThat(drained.getRowCount())
                .isEqualTo(Arrays.stream(remainingWeights)
                        .filter(weight -> weight != 0)
                        .count());
        for (int row = 0; row < drained.getRowCount(); row++) {
            int version = List.of(0L, keyStride, 2 * keyStride).indexOf(drained.getWord(2, row));
            remainingWeights[(int) (3 * drained.getWord(1, row)) + version] -= drained.getWeight(row);
        }
        assertThat(Arrays.stream(remainingWeights).filter(weight -> weight != 0))
                .isEmpty();
        assertThat(scratch.getHeap().getSizeBytes()).isZero();
    }

    private static Batch createUpdate(long key, long oldValue, long newValue) {
        return Updates.createBatch(new long[][] {{key, key}, {oldValue, newValue}}, 1);
    }

    private static Map<List<Long>, Long> drainWeights(RowAccumulator accumulator) {
        Batch rows = drainRows(accumulator, 2);
        return IntStream.range(0, rows.getRowCount())
                .boxed()
                .collect(Collectors.toMap(row -> List.of(rows.getWord(0, row), rows.getWord(1, row)), rows::getWeight));
    }

    private static Batch drainRows(RowAccumulator accumulator, int width) {
        Batch rows = new Batch(width);
        accumulator.drain(rows::appendAll);
        return rows;
    }
}
