package dev.lockstep.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ValuePoolTest {
    @Test
    void keepsExactlyTheRetainedValuesAcrossSweeps() {
        ValuePool pool = new ValuePool();
        Map<String, Long> retained = new HashMap<>();
        Random random = new Random(1);
        for (int round = 0; round < 100; round++) {
            for (int operation = 0; operation < 500; operation++) {
                String text = "long text " + random.nextInt(3000);
                long word = TextWords.fromString(text, pool);
                if (retained.remove(text) != null) {
                    pool.release(word);
                } else if (random.nextBoolean()) {
                    pool.retain(word);
                    retained.put(text, word);
                }
            }
            pool.sweep();
            assertThat(pool.getValueCount()).isEqualTo(retained.size());
            retained.forEach(
                    (text, word) -> assertThat(TextWords.fromString(text, pool)).isEqualTo(word));
        }
    }

    @Test
    void comparesValuesAsUnsignedBytes() {
        ValuePool pool = new ValuePool();
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            byte[] left = new byte[1 + random.nextInt(round % 2 == 0 ? 24 : 200)];
            random.nextBytes(left);
            byte[] right = Arrays.copyOf(left, 1 + random.nextInt(left.length + 9));
            right[random.nextInt(right.length)] ^= (byte) (random.nextBoolean() ? 0 : random.nextInt());

            assertThat(Integer.signum(pool.compareBytes(pool.intern(left), pool.intern(right))))
                    .isEqualTo(Integer.signum(Arrays.compareUnsigned(left, right)));
            pool.sweep();
        }
    }

    @Test
    void hashesByContentInEveryPool() {
        ValuePool first = new ValuePool();
        ValuePool second = new ValuePool();
        TextWords.fromString("shifts the handles", second);
        assertThat(first.hash(TextWords.fromString("counterparty", first)))
                .isEqualTo(second.hash(TextWords.fromString("counterparty", second)));
    }

    @Test
    void keepsPackedValuesIntactWhileOthersAreFreedAndReplaced() {
        ValuePool largePool = new ValuePool();
        Random lengths = new Random(1);
        String[] texts = new String[100_000];
        long[] handles = new long[texts.length];
        for (int round = 0; round < 8; round++) {
            for (int index = 0; index < texts.length; index += 1 + round % 3) {
                largePool.release(handles[index]);
                texts[index] = "value " + round + "/" + index + "x".repeat(lengths.nextInt(150));
                handles[index] = TextWords.fromString(texts[index], largePool);
                largePool.retain(handles[index]);
            }
            largePool.sweep();
        }

        assertThat(largePool.getValueCount()).isEqualTo(texts.length);
        assertThat(LongStream.of(handles)
                        .mapToObj(handle -> TextWords.toString(handle, largePool))
                        .toArray())
                .isEqualTo(texts);
        assertThat(Stream.of(texts)
                        .mapToLong(text -> TextWords.fromString(text, largePool))
                        .toArray())
                .isEqualTo(handles);
    }

    @Test
    void passThroughPoolKeepsValuesUntilEachSweep() {
        ValuePool passThrough = ValuePool.createPassThrough();
        for (int count : new int[] {40_000, 3, 20_000}) {
            List<String> texts = IntStream.range(0, count)
                    .mapToObj(index -> count + "x".repeat(index % 140))
                    .toList();
            long[] words = texts.stream()
                    .mapToLong(text -> TextWords.fromString(text, passThrough))
                    .toArray();
            assertThat(LongStream.of(words)
                            .mapToObj(word -> TextWords.toString(word, passThrough))
                            .toList())
                    .isEqualTo(texts);
            passThrough.sweep();
            assertThat(passThrough.getSizeBytes()).isZero();
        }
    }

    @Test
    void transfersAColumnOfEveryValueLengthBetweenLargePools() {
        ValuePool source = new ValuePool();
        ValuePool target = new ValuePool();
        String[] texts = IntStream.range(0, 20_000)
                .mapToObj(index -> index / 2 + "x".repeat(index / 2 % 140))
                .toArray(String[]::new);
        long[] words = Stream.of(texts)
                .mapToLong(text -> TextWords.fromString(text, source))
                .toArray();
        ByteWriter writer = new ByteWriter();
        new ColumnCodec().encode(words, 0, words.length, source, writer);
        new ColumnCodec().decode(new ByteReader(writer.toByteArray()), words, 0, words.length, target);
        assertThat(LongStream.of(words)
                        .mapToObj(word -> TextWords.toString(word, target))
                        .toArray())
                .isEqualTo(texts);
        assertThat(target.getValueCount()).isEqualTo(source.getValueCount());
        target.sweep();
        assertThat(target.getSizeBytes()).isZero();
    }
}
