package dev.lockstep.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

final class ColumnCodecTest {
    private final ColumnCodec codec = new ColumnCodec();
    private final ValuePool sourcePool = new ValuePool();

    @Test
    void roundTripsRandomColumnsIntoAnotherPool() {
        for (int seed = 0; seed < 3000; seed++) {
            long[] words = generateColumn(new Random(seed));
            ByteReader reader = new ByteReader(encode(words));
            ValuePool targetPool = new ValuePool();
            long[] decoded = new long[words.length + 1];
            codec.decode(reader, decoded, 1, words.length, targetPool);

            assertThat(reader.hasRemaining()).isFalse();
            for (int index = 0; index < words.length; index++) {
                assertThat(decoded[index + 1])
                        .as("seed=%d", seed)
                        .isEqualTo(targetPool.importWord(words[index], sourcePool));
            }
        }
    }

    @Test
    void neverDecodesCorruptedBytesIntoDanglingHandles() {
        int refusalCount = 0;
        for (int seed = 0; seed < 5000; seed++) {
            Random random = new Random(seed);
            long[] words = generateColumn(random);
            byte[] bytes = encode(words);
            bytes[random.nextInt(Math.min(bytes.length, 16))] = (byte) random.nextInt();
            ValuePool targetPool = new ValuePool();
            try {
                codec.decode(new ByteReader(bytes), words, 0, words.length, targetPool);
            } catch (LockstepException exception) {
                assertThat(exception.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED);
                refusalCount++;
                continue;
            }
            for (long word : words) {
                if (!Words.isInline(word) && !Words.isNullOrError(word)) {
                    assertThat(targetPool.intern(targetPool.getBytes(word))).isEqualTo(word);
                }
            }
        }
        assertThat(refusalCount).isPositive();
    }

    private byte[] encode(long[] words) {
        ByteWriter writer = new ByteWriter(0);
        codec.encode(words, 0, words.length, sourcePool, writer);
        return writer.toByteArray();
    }

    private long[] generateColumn(Random random) {
        long[] domain = new long[1 + random.nextInt(random.nextBoolean() ? 8 : 300)];
        int shift = random.nextInt(64);
        int specialPercent = random.nextBoolean() ? 0 : random.nextInt(101);
        for (int index = 0; index < domain.length; index++) {
            domain[index] = random.nextInt(100) >= specialPercent
                    ? IntegerWords.fromLong(random.nextLong() >> shift, sourcePool)
                    : generateSpecialWord(random);
        }
        return random.ints(1 + random.nextInt(200), 0, domain.length)
                .mapToLong(index -> domain[index])
                .toArray();
    }

    private long generateSpecialWord(Random random) {
        return switch (random.nextInt(3)) {
            case 0 -> Words.NULL;
            case 1 -> Words.fromError(ErrorCode.DIVISION_BY_ZERO);
            default -> TextWords.fromString("long text " + random.nextInt(1000), sourcePool);
        };
    }
}
