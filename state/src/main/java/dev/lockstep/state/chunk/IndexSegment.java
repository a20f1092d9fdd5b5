package dev.lockstep.state.chunk;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.run.BlockIndexCache;
import dev.lockstep.state.run.RunPart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.List;

/**
 * Immutable entries of a chunk log's index on one column, sorted by key. An entry names a chunk by its <i>number</i>, which counts through
 * the {@code spans}. The parts' positions are keys. A block has, for each key, these varints:
 *
 * <pre>
 * | distance from the previous key | for each chunk: twice the distance from the previous number, plus 1 unless it is the last |
 * </pre>
 */
public record IndexSegment(int column, List<Span> spans, List<RunPart> parts) {
    /** Consecutive chunks of a run. A span applies to every run with that content, wherever a rescaling puts it, and to no rewritten one. */
    public record Span(long runId, long firstOffset, long chunkCount) {}

    /** Returns a hash of the run's content. */
    static long getRunId(ChunkRun run) {
        long hash = Hashing.combine(
                Hashing.combine(Hashing.SEED, run.part().timestamp()),
                run.part().sizeBytes());
        return Hashing.combine(
                hash, (long) run.part().checksum() << Integer.SIZE | Integer.toUnsignedLong(run.indexChecksum()));
    }

    /** Writes the ascending, distinct {@code numbers} of one key. */
    static void writeKey(long keyDistance, LongArrayList numbers, ByteWriter writer) {
        writer.writeVarint(keyDistance);
        for (int index = 0; index < numbers.size(); index++) {
            long distance = numbers.getLong(index) - (index == 0 ? 0 : numbers.getLong(index - 1));
            writer.writeVarint(2 * distance + (index + 1 < numbers.size() ? 1 : 0));
        }
    }

    /** Passes the key and the number of each entry of a block to {@code visitor}. */
    static void readEntries(BlockIndexCache.Block block, LongLongBiConsumer visitor) {
        ByteReader reader = new ByteReader(block.bytes());
        for (long key = block.fromPosition(); reader.hasRemaining(); ) {
            key += reader.readVarint();
            for (long number = 0, code = 1; (code & 1) != 0; ) {
                code = reader.readVarint();
                number += code >>> 1;
                visitor.accept(key, number);
            }
        }
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(column)
                .writeList(
                        spans,
                        (span, _) -> writer.writeLong(span.runId)
                                .writeVarint(span.firstOffset)
                                .writeVarint(span.chunkCount))
                .writeList(parts, RunPart::writeTo);
    }

    static IndexSegment readFrom(ByteReader reader) {
        return new IndexSegment(
                reader.readVarintAsInt(),
                reader.readList(_ -> new Span(reader.readLong(), reader.readVarint(), reader.readVarint())),
                reader.readList(RunPart::readFrom));
    }
}
