package dev.lockstep.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StoredCodecTest {
    sealed interface Released {
        record First(long id) implements Released {}

        record Second(long id, List<String> names) implements Released {}
    }

    sealed interface Extended {
        @Tag(3)
        record Added(String name) implements Extended {}

        record First(long id) implements Extended {}

        record Second(
                long id,
                @Tag(3) int count,
                List<String> names,
                @Tag(4) Set<Long> keys,
                @Tag(5) @Nullable First first) implements Extended {}
    }

    record AllTypes(
            boolean flag,
            double ratio,
            byte[] bytes,
            int[] ints,
            long[] longs,
            TimeUnit unit,
            Map<Long, Extended> map) {}

    record Page(ByteBuffer content) {}

    record Colliding(long id, @Tag(1) int count) {}

    @Test
    void decodesEveryTypeAsEncoded() {
        StoredCodec<AllTypes> codec = StoredCodec.of(AllTypes.class);
        AllTypes value = new AllTypes(
                true,
                -0.5,
                new byte[2_000],
                new int[] {-1, 7},
                new long[] {Long.MIN_VALUE},
                TimeUnit.DAYS,
                Map.of(
                        1L,
                        new Extended.Added("é"),
                        2L,
                        new Extended.Second(3, 4, List.of(""), Set.of(5L), new Extended.First(6))));
        byte[] encoded = codec.encode(value);
        assertThat(codec.decode(encoded)).usingRecursiveComparison().isEqualTo(value);
        for (int length = 0; length < encoded.length; length++) {
            byte[] truncated = Arrays.copyOf(encoded, length);
            assertThatThrownBy(() -> codec.decode(truncated)).isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void decodesBufferWithoutCopy() {
        StoredCodec<Page> codec = StoredCodec.of(Page.class);
        byte[] encoded = codec.encode(new Page(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}, 1, 2)));
        ByteBuffer content = codec.decode(encoded).content();
        assertThat(content).isEqualTo(ByteBuffer.wrap(new byte[] {2, 3}));
        Arrays.fill(encoded, (byte) 9);
        assertThat(content.get(0)).isEqualTo((byte) 9);
    }

    @Test
    void decodesEarlierDeclarationsOfBothFormatsWithDefaults() {
        Released value = new Released.Second(7, List.of("a"));
        for (byte[] encoded : List.of(
                RecordCodec.of(Released.class).encode(value),
                StoredCodec.of(Released.class).encode(value))) {
            assertThat(StoredCodec.of(Extended.class).decode(encoded))
                    .isEqualTo(new Extended.Second(7, 0, List.of("a"), Set.of(), null));
        }
    }

    @Test
    void rejectsFieldOfLaterRelease() {
        byte[] encoded = StoredCodec.of(Extended.class).encode(new Extended.Added("a"));
        assertThatThrownBy(() -> StoredCodec.of(Released.class).decode(encoded)).hasMessageContaining("fieldNumber=3");
    }

    @Test
    void rejectsDuplicateFieldNumber() {
        assertThatThrownBy(() -> StoredCodec.of(Colliding.class)).hasMessageContaining("fieldNumber=1");
    }
}
