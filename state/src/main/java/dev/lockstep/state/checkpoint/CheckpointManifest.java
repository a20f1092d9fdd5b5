package dev.lockstep.state.checkpoint;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LittleEndian;
import dev.lockstep.core.LockstepException;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.run.RunPart;
import dev.lockstep.state.run.RunSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's complete state at a timestamp, as references to stored parts, some of them written by earlier
 * checkpoints. The encoding is a version, the fields in order and a CRC-32C.
 *
 * @param rowParts the last full checkpoint of the small tables and the increments since, in the order they are applied
 * @param droppedParts those of dropped chunk logs that a running replica can still read at earlier timestamps
 * @param metadata the owner's own state, such as the catalog
 */
public record CheckpointManifest(
        long timestamp,
        ShardRange range,
        List<Table> tables,
        List<Part> rowParts,
        List<Log> logs,
        List<Part> droppedParts,
        byte[] metadata) {
    static final int FORMAT_VERSION = 5;

    /** The format of release 0.1.0, which lacks group counts, the runs of delta tables, the row counts of chunk runs and the dropped parts. */
    private static final int MIN_FORMAT_VERSION = 3;

    /** The first format that stores {@link Table#groupCount}. */
    private static final int GROUP_COUNT_VERSION = 5;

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
     * @param runs all rows of an offloaded delta table, which then has no chain
     */
    public record Table(
            String name,
            TableLayout layout,
            boolean isDeltaTable,
            long fullTimestamp,
            int rowCount,
            int groupCount,
            long storedRowCount,
            List<Part> parts,
            @Nullable RunSet runs) {
        private void writeTo(ByteWriter writer) {
            layout.writeTo(writer.writeString(name));
            writer.writeBoolean(isDeltaTable).writeVarint(fullTimestamp).writeVarint(rowCount);
            writer.writeVarint(groupCount)
                    .writeVarint(storedRowCount)
                    .writeList(parts, Part::writeTo)
                    .writeNullable(runs, RunSet::writeTo);
        }

        private static Table readFrom(ByteReader reader, int version) {
            return new Table(
                    reader.readString(),
                    TableLayout.readFrom(reader),
                    reader.readBoolean(),
                    reader.readVarint(),
                    reader.readVarintAsInt(),
                    version < GROUP_COUNT_VERSION ? 0 : reader.readVarintAsInt(),
                    reader.readVarint(),
                    reader.readList(Part::readFrom),
                    version == MIN_FORMAT_VERSION ? null : reader.readNullable(RunSet::readFrom));
        }
    }

    /** A chunk log; its runs are in sequence order, and all chunks outside them are empty. */
    public record Log(String name, long sequenceLimit, long rowCount, List<ChunkRun> runs) {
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
     * The part that holds the chunks from {@code fromSequence} up to but excluding {@code toSequence}, and their least
     * sort key.
     */
    public record ChunkRun(long fromSequence, long toSequence, long minSortKey, long rowCount, Part part) {
        public static final long UNKNOWN_ROW_COUNT = 0;

        private void writeTo(ByteWriter writer) {
            part.writeTo(writer.writeVarint(fromSequence)
                    .writeVarint(toSequence)
                    .writeSignedVarint(minSortKey)
                    .writeVarint(rowCount));
        }

        private static ChunkRun readFrom(ByteReader reader, int version) {
            return new ChunkRun(
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readSignedVarint(),
                    version == MIN_FORMAT_VERSION ? UNKNOWN_ROW_COUNT : reader.readVarint(),
                    Part.readFrom(reader));
        }
    }

    /** Returns every part that the checkpoint refers to, and that must therefore be kept. */
    public List<Part> getParts() {
        return Stream.of(listChainParts(), listRunParts(), listChunkParts(), droppedParts)
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the {@linkplain Part#getKey keys} of all parts. */
    public Set<ByteBuffer> collectPartKeys() {
        return getParts().stream().map(Part::getKey).collect(Collectors.toSet());
    }

    /** Returns the parts of the tables that a restore loads. */
    public List<Part> listChainParts() {
        return Stream.concat(rowParts.stream(), tables.stream().flatMap(table -> table.parts().stream()))
                .toList();
    }

    /** Returns the parts of the offloaded delta tables, from which lookups read single blocks. */
    public List<Part> listRunParts() {
        return tables.stream()
                .flatMap(table -> Objects.requireNonNullElse(table.runs(), RunSet.EMPTY).listRuns().stream())
                .flatMap(run -> run.parts().stream())
                .map(RunPart::part)
                .toList();
    }

    /** Returns the parts of the chunk logs. */
    public List<Part> listChunkParts() {
        return logs.stream()
                .flatMap(log -> log.runs().stream())
                .map(ChunkRun::part)
                .toList();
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
                selectedTables.isEmpty() ? List.of() : rowParts,
                selectedLogs,
                List.of(),
                metadata);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeVarint(FORMAT_VERSION).writeVarint(timestamp);
        writer.writeVarint(range.index()).writeVarint(range.count());
        writer.writeList(tables, Table::writeTo)
                .writeList(rowParts, Part::writeTo)
                .writeList(logs, Log::writeTo);
        writer.writeList(droppedParts, Part::writeTo).writeBytes(metadata);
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
        int version = reader.readVersion("checkpoint manifest", MIN_FORMAT_VERSION, FORMAT_VERSION);
        return new CheckpointManifest(
                reader.readVarint(),
                new ShardRange(reader.readVarintAsInt(), reader.readVarintAsInt()),
                reader.readList(_ -> Table.readFrom(reader, version)),
                reader.readList(Part::readFrom),
                reader.readList(_ -> Log.readFrom(reader, version)),
                version == MIN_FORMAT_VERSION ? List.of() : reader.readList(Part::readFrom),
                reader.readBytes());
    }
}
