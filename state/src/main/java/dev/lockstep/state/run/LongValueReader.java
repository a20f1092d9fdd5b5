package dev.lockstep.state.run;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.checkpoint.PartSource;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Reads the long values of blocks, and retains the recent ones, because many rows may repeat them. */
final class LongValueReader {
    private static final int MAX_CACHED_COUNT = 16_384;
    private static final long MAX_CACHED_BYTES = 64 << 20;

    private record Key(ByteBuffer partKey, int offset) {}

    private final ValuePool pool;
    private final PartSource source;
    private final Object2LongOpenHashMap<Key> handles = new Object2LongOpenHashMap<>();
    private long cachedBytes;

    LongValueReader(ValuePool pool, PartSource source) {
        this.pool = pool;
        this.source = source;
    }

    /** Reads the references that follow a column of a block of {@code run}, and sets the {@code words} of the selected rows. */
    void readValues(ByteReader reader, Run run, long[] words, IntPredicate isRowSelected) {
        int count = reader.readVarintAsInt();
        if (count == 0) {
            return;
        }
        if (handles.size() > MAX_CACHED_COUNT || cachedBytes > MAX_CACHED_BYTES) {
            releaseValues();
        }
        Map<Integer, ValueReference> referencesByRow = new LinkedHashMap<>();
        for (int index = 0; index < count; index++) {
            referencesByRow.put(reader.readVarintAsInt(), ValueReference.readFrom(reader));
        }
        referencesByRow.keySet().removeIf(row -> !isRowSelected.test(row));
        loadValues(
                run,
                referencesByRow.values().stream()
                        .distinct()
                        .filter(reference -> !handles.containsKey(getKey(run, reference)))
                        .toList());
        referencesByRow.forEach((row, reference) -> words[row] = handles.getLong(getKey(run, reference)));
    }

    /** The values stay valid until the pool's next sweep. */
    void releaseValues() {
        if (!handles.isEmpty()) {
            handles.values().forEach((long handle) -> pool.release(handle));
            handles.clear();
            handles.trim();
            cachedBytes = 0;
        }
    }

    /** Adjacent values share a read, and all reads overlap. */
    private void loadValues(Run run, List<ValueReference> references) {
        Map<List<ValueReference>, PartSource.Read> reads = new LinkedHashMap<>();
        for (int from = 0, to = 0; from < references.size(); from = to) {
            ValueReference first = references.get(from);
            int end = first.offset();
            while (to < references.size()
                    && references.get(to).partIndex() == first.partIndex()
                    && references.get(to).offset() == end) {
                end += references.get(to++).length();
            }
            List<ValueReference> range = references.subList(from, to);
            int length = end - first.offset();
            reads.put(
                    range,
                    source.startRead(
                            run.valueParts().get(first.partIndex()),
                            first.offset(),
                            length,
                            bytes -> bytes.length == length && matchesChecksums(range, bytes)));
        }
        reads.forEach((range, read) -> {
            ByteReader reader = new ByteReader(read.getBytes());
            for (ValueReference reference : range) {
                long handle = ColumnCodec.readWord(reader, pool);
                pool.retain(handle);
                handles.put(getKey(run, reference), handle);
                cachedBytes += reference.length();
            }
        });
    }

    private static boolean matchesChecksums(List<ValueReference> range, byte[] bytes) {
        int start = range.getFirst().offset();
        return range.stream()
                .allMatch(value ->
                        Hashing.computeChecksum(bytes, value.offset() - start, value.length()) == value.checksum());
    }

    private static Key getKey(Run run, ValueReference reference) {
        return new Key(run.valueParts().get(reference.partIndex()).getKey(), reference.offset());
    }
}
