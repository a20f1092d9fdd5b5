package dev.lockstep.connectors.kafka.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.lockstep.core.LockstepException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Checks that a parser throws only LockstepException, which makes a record malformed instead of failing its source. */
public final class RecordFuzzer {
    private static final int MUTATION_COUNT = 20_000;

    private RecordFuzzer() {}

    public static void mutateRecord(byte[] original, Consumer<byte[]> parser) {
        int refusalCount = 0;
        for (int seed = 0; seed < MUTATION_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] bytes = original;
            for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
                bytes = mutateBytes(bytes, random);
            }
            try {
                parser.accept(bytes);
            } catch (LockstepException _) {
                refusalCount++;
            } catch (RuntimeException failure) {
                throw new AssertionError("seed=" + seed, failure);
            }
        }
        assertThat(refusalCount).isStrictlyBetween(0, MUTATION_COUNT);
    }

    /** Replaces a few bytes with a run of a random byte, or of one of the record's. */
    private static byte[] mutateBytes(byte[] bytes, SplittableRandom random) {
        int startIndex = random.nextInt(bytes.length);
        int endIndex = Math.min(bytes.length, startIndex + random.nextInt(3));
        byte[] run = new byte[random.nextBoolean() ? 1 : random.nextInt(20)];
        Arrays.fill(run, random.nextBoolean() ? (byte) random.nextInt() : bytes[random.nextInt(bytes.length)]);
        return Bytes.concat(Arrays.copyOf(bytes, startIndex), run, Arrays.copyOfRange(bytes, endIndex, bytes.length));
    }
}
