package dev.lockstep.state.run;

import dev.lockstep.core.Hashing;
import dev.lockstep.state.checkpoint.PartSource;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Set;

/** The recently used {@link BlockIndex}es of one store, which take about a 200th of their parts' bytes. */
public final class BlockIndexCache {
    private static final int MAX_ENTRY_COUNT = 4096;

    private final PartSource source;
    private final LinkedHashMap<ByteBuffer, PartSource.Read> reads = new LinkedHashMap<>(16, 0.75f, true);

    public BlockIndexCache(PartSource source) {
        this.source = source;
    }

    /** Discards the indexes of the parts whose {@linkplain Part#getKey keys} are not in {@code partKeys}. */
    public void retainParts(Set<ByteBuffer> partKeys) {
        reads.keySet().retainAll(partKeys);
    }

    PartSource getSource() {
        return source;
    }

    BlockIndex getIndex(RunPart part) {
        return new BlockIndex(startRead(part).getBytes());
    }

    /** Starts reading the index of {@code part}, unless it is cached. */
    PartSource.Read startRead(RunPart part) {
        if (reads.size() > MAX_ENTRY_COUNT) {
            reads.pollFirstEntry();
        }
        return reads.computeIfAbsent(
                part.part().getKey(),
                _ -> source.startRead(
                        part.part(),
                        part.indexOffset(),
                        part.part().sizeBytes() - part.indexOffset(),
                        bytes -> Hashing.computeChecksum(bytes, 0, bytes.length) == part.indexChecksum()));
    }
}
