package dev.lockstep.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TemporaryValuesTest {
    private final ValuePool pool = new ValuePool();

    /** The values span several pages, of which some become empty before the sweep and some in it. */
    @Test
    void freesOnlyTheNewValuesThatAreNoResults() {
        long earlier = internValue(-1);
        Batch results = new Batch(1);
        pool.beginTemporaryValues();
        assertThat(internValue(-1)).isEqualTo(earlier);
        for (int index = 0; index < 4 * PoolPage.CAPACITY; index++) {
            long word = internValue(index);
            if (index % (2 * PoolPage.CAPACITY) == 0) {
                results.appendRow(new long[] {word}, 1);
            }
        }
        pool.freeTemporaryValues(results);

        assertThat(pool.getValueCount()).isEqualTo(3);
        assertThat(internValue(-1)).isEqualTo(earlier);
        assertThat(internValue(2 * PoolPage.CAPACITY)).isEqualTo(results.getWord(0, 1));

        pool.sweep();
        assertThat(pool.getValueCount()).isZero();
    }

    private long internValue(int number) {
        return TextWords.fromString("%100d".formatted(number), pool);
    }
}
