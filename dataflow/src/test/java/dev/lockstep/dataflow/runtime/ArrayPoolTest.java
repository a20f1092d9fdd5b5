package dev.lockstep.dataflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ArrayPoolTest {
    private static final int MEBIBYTE_WORD_COUNT = 1 << 17;

    @ParameterizedTest
    @CsvSource({"256, 1, 8", "1024, 2, 32", "8192, 1, 32", "8192, 16, 32", "256, 16, 1", "1024, 8, 8"})
    void retainsArraysInProportionToASmallHeap(long heapMebibytes, int shardCount, long expectedMebibytes) {
        ArrayPool<Object> pool = new ArrayPool<>(_ -> new Object(), heapMebibytes << 20, () -> shardCount);
        List<Object> arrays = takeArrays(pool);

        arrays.forEach(array -> pool.returnArray(array, MEBIBYTE_WORD_COUNT));

        assertThat(takeArrays(pool).stream()
                        .filter(Set.copyOf(arrays)::contains)
                        .count())
                .isEqualTo(expectedMebibytes);
    }

    private static List<Object> takeArrays(ArrayPool<Object> pool) {
        return Stream.generate(() -> pool.takeArray(MEBIBYTE_WORD_COUNT))
                .limit(64)
                .toList();
    }
}
