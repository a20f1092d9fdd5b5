package dev.lockstep.transport.rpc;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private sealed interface Command {}

    private record Put(String key, @Nullable Address owner) implements Command {}

    private record Clear() implements Command {}

    private record Entry(long index, boolean last, Lane lane, List<Command> commands, Map<Integer, Set<Long>> sets) {}

    private record ArrayFields(byte[] bytes, int[] ints, long[] longs, double ratio) {}

    private static final RecordCodec<Entry> CODEC = RecordCodec.of(Entry.class);
    private static final Entry ENTRY = new Entry(
            -7,
            true,
            Lane.BULK,
            List.of(new Put("größe", new Address("a", 1)), new Clear(), new Put("", null)),
            Map.of(3, Set.of(4L, 5L)));

    @Test
    void decodesNestedRecords() {
        assertEquals(ENTRY, CODEC.decode(CODEC.encode(ENTRY)));
    }

    @Test
    void decodesArrays() {
        RecordCodec<ArrayFields> codec = RecordCodec.of(ArrayFields.class);
        ArrayFields expected = new ArrayFields(new byte[] {1}, new int[] {2, 3}, new long[] {Long.MIN_VALUE}, 0.5);
        ArrayFields actual = codec.decode(codec.encode(expected));
        assertArrayEquals(expected.bytes, actual.bytes);
        assertArrayEquals(expected.ints, actual.ints);
        assertArrayEquals(expected.longs, actual.longs);
        assertEquals(expected.ratio, actual.ratio);
    }

    @Test
    void rejectsEveryTruncationAndTrailingBytes() {
        byte[] encoded = CODEC.encode(ENTRY);
        for (int length = 0; length <= encoded.length + 1; length++) {
            byte[] resized = Arrays.copyOf(encoded, length);
            if (length != encoded.length) {
                assertThrows(IllegalArgumentException.class, () -> CODEC.decode(resized));
            }
        }
    }

    @Test
    void rejectsLengthBeyondInput() {
        byte[] encoded = {0x7f, -1, -1, -1, 0};
        assertThrows(
                IllegalArgumentException.class,
                () -> RecordCodec.of(ArrayFields.class).decode(encoded));
    }
}
