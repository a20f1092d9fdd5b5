package dev.lockstep.state.chunk;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteReader;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.PartSource;
import dev.lockstep.state.run.BlockIndexCache;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The parts that the scans of one store's chunk logs are reading, or are about to. A part that is read ahead displaces only
 * those that have been used, so each of any number of scans makes progress. A chunk of any other part is read with its block alone.
 */
public final class ChunkPartCache {
    private static final long MAX_SIZE_BYTES = 10 << 20;

    /** A part that stays unused while this many requests are refused was read for a scan that has ended. */
    private static final long MAX_REFUSAL_COUNT = 512;

    private static final long EXPIRY_MILLIS = 30_000;

    private final PartSource source;
    private final BlockIndexCache indexes;
    private final LinkedHashMap<ByteBuffer, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long sizeBytes;
    private long timestamp;
    private long refusalCount;
    private @Nullable DecodedBlock lastBlock;

    /** The chunks of {@code part} whose distance from its first is from {@code fromOffset} up to {@code toOffset}. */
    private record DecodedBlock(Part part, long fromOffset, long toOffset, ChunkPart chunks) {}

    private static final class Entry {
        final int sizeBytes;
        PartSource.@Nullable Read read;

        @Nullable
        ChunkPart chunks;

        long accessTimestamp;
        long refusalCountAtAccess;

        Entry(int sizeBytes, PartSource.Read read) {
            this.sizeBytes = sizeBytes;
            this.read = read;
        }
    }

    public ChunkPartCache(PartSource source, BlockIndexCache indexes) {
        this.indexes = indexes;
        this.source = source;
    }

    /** Starts a step, and discards the parts that have expired. */
    public void beginStep(long newTimestamp) {
        timestamp = newTimestamp;
        lastBlock = null;
        if (!entries.isEmpty()) {
            evictParts(0, entry -> timestamp - entry.accessTimestamp > EXPIRY_MILLIS);
        }
    }

    BlockIndexCache getBlockIndexes() {
        return indexes;
    }

    long getMinOffloadBytes() {
        return source.getMinOffloadBytes();
    }

    /** Returns a chunk of {@code run}, and blocks until it has arrived. */
    Chunk readChunk(ChunkRun run, long sequence) {
        long offset = sequence - run.fromSequence();
        if (entries.containsKey(run.part().getKey()) || !run.hasBlocks()) {
            return getChunks(run).readChunk(offset);
        }
        if (lastBlock == null
                || !lastBlock.part.equals(run.part())
                || offset < lastBlock.fromOffset
                || offset >= lastBlock.toOffset) {
            BlockIndexCache.Block block = indexes.readBlock(run.toRunPart(), offset);
            lastBlock = new DecodedBlock(
                    run.part(), block.fromPosition(), block.toPosition(), new ChunkPart(new ByteReader(block.bytes())));
        }
        return lastBlock.chunks.readChunk(offset - lastBlock.fromOffset);
    }

    /** Returns the chunks of {@code run}, and blocks until they have arrived. */
    ChunkPart getChunks(ChunkRun run) {
        Entry entry = requireNonNull(openEntry(run.part(), _ -> true));
        if (entry.chunks == null) {
            entry.chunks =
                    new ChunkPart(run, new ByteReader(requireNonNull(entry.read).getBytes()));
            entry.read = null;
        }
        return entry.chunks;
    }

    /** Starts reading {@code part} if there is room, and returns whether it has arrived. */
    boolean prefetchPart(Part part) {
        Entry entry = openEntry(
                part, other -> other.chunks != null || refusalCount - other.refusalCountAtAccess > MAX_REFUSAL_COUNT);
        return entry != null && (entry.read == null || entry.read.isDone());
    }

    private @Nullable Entry openEntry(Part part, Predicate<Entry> isEvictable) {
        Entry entry = entries.get(part.getKey());
        if (entry == null) {
            long maxOtherBytes = Math.max(0, MAX_SIZE_BYTES - part.sizeBytes());
            evictParts(maxOtherBytes, isEvictable);
            if (sizeBytes > maxOtherBytes) {
                refusalCount++;
                return null;
            }
            entry = new Entry(part.sizeBytes(), source.startRead(part, 0, part.sizeBytes(), part::matches));
            entries.put(part.getKey(), entry);
            sizeBytes += part.sizeBytes();
        }
        entry.accessTimestamp = timestamp;
        entry.refusalCountAtAccess = refusalCount;
        return entry;
    }

    private void evictParts(long maxSizeBytes, Predicate<Entry> isEvictable) {
        for (Iterator<Entry> iterator = entries.values().iterator(); sizeBytes > maxSizeBytes && iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (isEvictable.test(entry)) {
                iterator.remove();
                sizeBytes -= entry.sizeBytes;
            }
        }
    }
}
