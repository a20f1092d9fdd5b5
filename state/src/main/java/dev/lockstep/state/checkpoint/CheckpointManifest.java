package dev.lockstep.state.checkpoint;

import com.google.common.collect.Lists;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LittleEndian;
import dev.lockstep.core.LockstepException;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.TableSummary;
import dev.lockstep.state.chunk.ColumnBounds;
import dev.lockstep.state.chunk.StoredIndexes;
import dev.lockstep.state.run.RunPart;
import dev.lockstep.state.run.RunSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's complete state at a timestamp, as references to stored parts, some of them written by earlier
 * checkpoints. The encoding is a version, the fields in order and a CRC-32C.
 *
 * @param rowParts the last full checkpoint of the small tables and the increments since, in the order they are applied
 * @param metadata the owner's own state, such as the catalog
 */
public record CheckpointManifest(
        long timestamp, ShardRange range, List<Table> tables, List<Part> rowParts, List<Log> logs, byte[] metadata) {
    static final int FORMAT_VERSION = 5;

    /** The first format in which delta tables have runs, and chunk runs have a row count and bounds. */
    private static final int RUN_FORMAT_VERSION = 5;

    /** Its parts have no {@link dev.lockstep.state.SharedValues}, and its tables no {@code liveBytes}. */
    private static final int OLDEST_FORMAT_VERSION = 3;

    /**
     * Stored bytes.
     *
     * @param locator whatever the caller needs to fetch the bytes
     * @param timestamp that of the checkpoint that wrote the part
     */
    public record Part(byte[] locator, long timestamp, int sizeBytes, int checksum) {
        /** Returns whether {@code bytes} are this part's; if not, the caller should fetch another copy. */
        public boolean matches(byte[] bytes) {
            return bytes.length == sizeBytes && Hashing.computeChecksum(bytes, 0, bytes.length) == checksum;
        }

        /** Returns a value that is equal for all references to this part. */
        public ByteBuffer getKey() {
            return ByteBuffer.wrap(locator);
        }

        public static long sumBytes(List<Part> parts) {
            return parts.stream().mapToLong(Part::sizeBytes).sum();
        }

        public void writeTo(ByteWriter writer) {
            writer.writeBytes(locator)
                    .writeVarint(timestamp)
                    .writeVarint(sizeBytes)
                    .writeInt(checksum);
        }

        public static Part readFrom(ByteReader reader) {
            return new Part(reader.readBytes(), reader.readVarint(), reader.readVarintAsInt(), reader.readInt());
        }
    }

    /**
     * A table, whose blocks in parts older than {@code fullTimestamp} are obsolete.
     *
     * @param storedRowCount the rows in its blocks that are not obsolete, superseded ones included
     * @param parts the chain of a large table, in the order it is applied; empty if the table is in the shared parts
     * @param liveBytes the size of its blocks that are not obsolete, reduced in proportion whenever its row count or its size has fallen
     * @param runs all rows of an offloaded delta table, which then has no chain
     */
    public record Table(
            String name,
            TableLayout layout,
            boolean isDeltaTable,
            long fullTimestamp,
            int rowCount,
            long storedRowCount,
            List<Part> parts,
            long liveBytes,
            @Nullable RunSet runs) {
        /** Returns whether this table's own chain starts with that of {@code earlier}. */
        boolean extendsChain(Table earlier) {
            return name.equals(earlier.name)
                    && layout.equals(earlier.layout)
                    && parts.size() >= earlier.parts.size()
                    && Lists.transform(parts.subList(0, earlier.parts.size()), Part::getKey)
                            .equals(Lists.transform(earlier.parts, Part::getKey));
        }

        /** Returns {@link #liveBytes} for a table that has {@code newRowCount} rows now. */
        long estimateLiveBytes(int newRowCount) {
            return newRowCount >= rowCount ? liveBytes : (long) ((double) liveBytes * newRowCount / rowCount);
        }

        /** Reduces {@link #liveBytes} by as much as the size of {@code current} has fallen further than its row count. */
        Table discountRemovedValues(TableSummary current) {
            if (current.sharedValueBytes() >= current.baseSharedValueBytes() || current.rowCount() == 0) {
                return this;
            }
            double rowBytes = (double) layout.getWidth() * Long.BYTES;
            double sizeRatio = (current.rowCount() * rowBytes + current.sharedValueBytes())
                    / (rowCount * rowBytes + current.baseSharedValueBytes());
            double factor = Math.min(1, sizeRatio * Math.max(rowCount, current.rowCount()) / current.rowCount());
            return new Table(
                    name,
                    layout,
                    isDeltaTable,
                    fullTimestamp,
                    rowCount,
                    storedRowCount,
                    parts,
                    (long) (liveBytes * factor),
                    runs);
        }

        private void writeTo(ByteWriter writer) {
            layout.writeTo(writer.writeString(name));
            writer.writeBoolean(isDeltaTable).writeVarint(fullTimestamp).writeVarint(rowCount);
            writer.writeVarint(storedRowCount).writeList(parts, Part::writeTo).writeVarint(liveBytes);
            writer.writeNullable(runs, RunSet::writeTo);
        }

        /** The shared parts of the oldest version count as garbage, so they are written again if they are large. */
        private static Table readFrom(ByteReader reader, int version) {
            String name = reader.readString();
            TableLayout layout = TableLayout.readFrom(reader);
            boolean isDeltaTable = reader.readBoolean();
            long fullTimestamp = reader.readVarint();
            int rowCount = reader.readVarintAsInt();
            long storedRowCount = reader.readVarint();
            List<Part> parts = reader.readList(Part::readFrom);
            long liveBytes = version == OLDEST_FORMAT_VERSION ? Part.sumBytes(parts) : reader.readVarint();
            RunSet runs = version < RUN_FORMAT_VERSION ? null : reader.readNullable(RunSet::readFrom);
            return new Table(
                    name, layout, isDeltaTable, fullTimestamp, rowCount, storedRowCount, parts, liveBytes, runs);
        }
    }

    /** A chunk log; its runs are in sequence order, and all chunks outside them are empty. */
    public record Log(String name, long sequenceLimit, long rowCount, List<ChunkRun> runs, StoredIndexes indexes) {
        public Log(String name, long sequenceLimit, long rowCount, List<ChunkRun> runs) {
            this(name, sequenceLimit, rowCount, runs, StoredIndexes.EMPTY);
        }

        public Stream<Part> streamParts() {
            return Stream.concat(runs.stream().map(ChunkRun::part), indexes.streamParts());
        }

        private Log withIndexes(StoredIndexes newIndexes) {
            return new Log(name, sequenceLimit, rowCount, runs, newIndexes);
        }

        private void writeTo(ByteWriter writer) {
            writer.writeString(name)
                    .writeVarint(sequenceLimit)
                    .writeVarint(rowCount)
                    .writeList(runs, ChunkRun::writeTo);
        }

        private static Log readFrom(ByteReader reader, int version) {
            return new Log(
                    reader.readString(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readList(_ -> ChunkRun.readFrom(reader, version)));
        }
    }

    /**
     * The part that holds the chunks from {@code fromSequence} up to but excluding {@code toSequence}.
     *
     * @param minSortKey the least sort key of those chunks
     * @param rowCount 0 in a run of an older format, which has no bounds either
     * @param indexOffset the end of the chunks, which an index of their blocks follows except in an older format
     */
    public record ChunkRun(
            long fromSequence,
            long toSequence,
            long minSortKey,
            long rowCount,
            ColumnBounds bounds,
            int indexOffset,
            int indexChecksum,
            Part part) {
        public boolean hasBlocks() {
            return indexOffset < part.sizeBytes();
        }

        /** Returns the part of a run that has blocks, whose positions are the distances from its first sequence number. */
        public RunPart toRunPart() {
            return new RunPart(0, toSequence - fromSequence - 1, 0, indexOffset, indexChecksum, part);
        }

        public boolean hasSummary() {
            return rowCount > 0;
        }

        public ChunkRun withSummary(long newRowCount, ColumnBounds newBounds) {
            return new ChunkRun(
                    fromSequence, toSequence, minSortKey, newRowCount, newBounds, indexOffset, indexChecksum, part);
        }

        public ChunkRun withFirstSequence(long sequence) {
            return new ChunkRun(
                    sequence,
                    sequence + toSequence - fromSequence,
                    minSortKey,
                    rowCount,
                    bounds,
                    indexOffset,
                    indexChecksum,
                    part);
        }

        ChunkRun withPart(Part newPart) {
            return new ChunkRun(
                    fromSequence, toSequence, minSortKey, rowCount, bounds, indexOffset, indexChecksum, newPart);
        }

        private void writeTo(ByteWriter writer) {
            writer.writeVarint(fromSequence).writeVarint(toSequence).writeSignedVarint(minSortKey);
            bounds.writeTo(writer.writeVarint(rowCount));
            part.writeTo(writer.writeVarint(indexOffset).writeInt(indexChecksum));
        }

        private static ChunkRun readFrom(ByteReader reader, int version) {
            long fromSequence = reader.readVarint();
            long toSequence = reader.readVarint();
            long minSortKey = reader.readSignedVarint();
            if (version < RUN_FORMAT_VERSION) {
                Part part = Part.readFrom(reader);
                return new ChunkRun(
                        fromSequence, toSequence, minSortKey, 0, ColumnBounds.NONE, part.sizeBytes(), 0, part);
            }
            return new ChunkRun(
                    fromSequence,
                    toSequence,
                    minSortKey,
                    reader.readVarint(),
                    ColumnBounds.readFrom(reader),
                    reader.readVarintAsInt(),
                    reader.readInt(),
                    Part.readFrom(reader));
        }
    }

    /** Returns every part that the checkpoint refers to, and that must therefore be kept. */
    public List<Part> getParts() {
        return Stream.of(listChainParts(), listRunParts(), listChunkParts())
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the parts of the tables that a restore loads. */
    public List<Part> listChainParts() {
        return Stream.concat(rowParts.stream(), tables.stream().flatMap(table -> table.parts().stream()))
                .toList();
    }

    /** Returns the parts of the offloaded delta tables, from which lookups read single blocks. */
    public List<Part> listRunParts() {
        return tables.stream()
                .flatMap(table -> Objects.requireNonNullElse(table.runs(), RunSet.EMPTY).listParts().stream())
                .toList();
    }

    /** Returns the parts of the chunk logs and of their indexes. */
    public List<Part> listChunkParts() {
        return logs.stream().flatMap(Log::streamParts).toList();
    }

    /** Returns a manifest that restores only the tables and logs in {@code names}. */
    public CheckpointManifest selectState(Set<String> names) {
        List<Table> selectedTables =
                tables.stream().filter(table -> names.contains(table.name())).toList();
        List<Log> selectedLogs =
                logs.stream().filter(log -> names.contains(log.name())).toList();
        return new CheckpointManifest(
                timestamp,
                range,
                selectedTables,
                selectedTables.stream().anyMatch(table -> table.parts().isEmpty()) ? rowParts : List.of(),
                selectedLogs,
                metadata);
    }

    public CheckpointManifest withMetadata(byte[] newMetadata) {
        return new CheckpointManifest(timestamp, range, tables, rowParts, logs, newMetadata);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeVarint(FORMAT_VERSION).writeVarint(timestamp);
        writer.writeVarint(range.index()).writeVarint(range.count());
        writer.writeList(tables, Table::writeTo)
                .writeList(rowParts, Part::writeTo)
                .writeList(logs, Log::writeTo);
        writer.writeBytes(metadata);
        if (logs.stream().anyMatch(log -> !log.indexes.equals(StoredIndexes.EMPTY))) {
            logs.forEach(log -> log.indexes.writeTo(writer));
        }
        return writer.writeInt(Hashing.computeChecksum(writer.getArray(), 0, writer.getSize()))
                .toByteArray();
    }

    /** Decodes a manifest, or throws DATA_CORRUPTED. */
    public static CheckpointManifest decode(byte[] bytes) {
        int length = bytes.length - Integer.BYTES;
        if (length < 0 || Hashing.computeChecksum(bytes, 0, length) != LittleEndian.getInt(bytes, length)) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "checkpoint manifest of sizeBytes=%d has a wrong checksum", bytes.length);
        }
        ByteReader reader = new ByteReader(bytes, 0, length);
        int version = reader.readVersion("checkpoint manifest", OLDEST_FORMAT_VERSION, FORMAT_VERSION);
        return new CheckpointManifest(
                        reader.readVarint(),
                        new ShardRange(reader.readVarintAsInt(), reader.readVarintAsInt()),
                        reader.readList(_ -> Table.readFrom(reader, version)),
                        reader.readList(Part::readFrom),
                        reader.readList(_ -> Log.readFrom(reader, version)),
                        reader.readBytes())
                .readIndexes(reader);
    }

    /** The logs' indexes follow the metadata, if there are any. */
    private CheckpointManifest readIndexes(ByteReader reader) {
        List<Log> indexedLogs = reader.hasRemaining()
                ? logs.stream()
                        .map(log -> log.withIndexes(StoredIndexes.readFrom(reader)))
                        .toList()
                : logs;
        return new CheckpointManifest(timestamp, range, tables, rowParts, indexedLogs, metadata);
    }
}
