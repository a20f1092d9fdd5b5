package dev.lockstep.state.run;

import com.google.common.collect.Lists;
import dev.lockstep.core.Hashing;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.PartSource;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;

/** The recently used {@link BlockIndex}es of one store, which take about a 200th of their parts' bytes. */
public final class BlockIndexCache {
    private static final int MAX_ENTRY_COUNT = 4096;

    private final PartSource source;
    private final LinkedHashMap<ByteBuffer, PartSource.Read> reads = new LinkedHashMap<>(16, 0.75f, true);

    public BlockIndexCache(PartSource source) {
        this.source = source;
    }

    /** Discards the indexes of all but {@code parts}. */
    public void retainParts(List<Part> parts) {
        reads.keySet().retainAll(new HashSet<>(Lists.transform(parts, Part::getKey)));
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
