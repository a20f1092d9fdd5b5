package dev.lockstep.state.run;

import com.google.common.collect.Lists;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Immutable rows in the order of their {@link RowPositions}. A run can exclude some of its parts' rows, so neither a merge in progress
 * nor a rescaling has to rewrite them.
 *
 * @param valueParts the long values, to which blocks refer by a {@link ValueReference}
 * @param fromPosition the run has only the rows from this position up to {@code toPosition}
 * @param shardHashes if not null, the run has only the rows whose partitioning hash is in this range
 * @param retractionCount about the number of rows that will cancel a row of another run
 * @param digest the sum of weight times hashed position over the rows, which a merge must preserve; or {@link #UNKNOWN_DIGEST}
 */
public record Run(
        List<RunPart> parts,
        List<Part> valueParts,
        long fromPosition,
        long toPosition,
        @Nullable HashRange shardHashes,
        long retractionCount,
        long digest) {
    static final long UNKNOWN_DIGEST = 0;
    static final Run EMPTY = new Run(List.of(), List.of(), 0, RowPositions.LIMIT, null, 0, 0);

    static long computeRowDigest(long position, long weight) {
        return weight * Hashing.combine(Hashing.SEED, position);
    }

    /** Returns an estimate, which is 0 only for an empty run. */
    public long getRowCount() {
        return parts.stream()
                .mapToLong(part -> (long) Math.ceil(getShare(part) * part.rowCount()))
                .sum();
    }

    /** Returns all stored parts that the run refers to. */
    public Stream<Part> streamParts() {
        return Stream.concat(parts.stream().map(RunPart::part), valueParts.stream());
    }

    /** Returns the rows in {@code target} of a run of a hashed table, which belongs to the shard with the hashes {@code source}. */
    public Run selectHashes(TableLayout layout, HashRange source, HashRange target) {
        HashRange owned = shardHashes == null ? source : shardHashes;
        HashRange selected = owned.intersect(target);
        if (selected.getLength() <= 0 || selected.equals(owned)) {
            return selected.equals(owned) ? this : EMPTY;
        }
        double share = (double) selected.getLength() / owned.getLength();
        long selectedRetractionCount = (long) (share * retractionCount);
        if (RowPositions.isPartitionedByGroup(layout)) {
            return selectPositions(
                    selected.fromPrefix() * RowPositions.GROUP_SPAN,
                    selected.toPrefix() * RowPositions.GROUP_SPAN,
                    selectedRetractionCount);
        }
        return new Run(
                parts.stream().map(part -> part.scaleRowCount(share)).toList(),
                valueParts,
                fromPosition,
                toPosition,
                selected,
                selectedRetractionCount,
                UNKNOWN_DIGEST);
    }

    /** Returns the run without the rows below {@code position}. */
    Run skipTo(long position) {
        return selectPositions(position, toPosition, retractionCount);
    }

    /** Returns the index of the first part with a row at or after {@code position}, or the number of parts. */
    int findPartIndex(long position) {
        int index = Collections.binarySearch(Lists.transform(parts, RunPart::lastPosition), position);
        return index < 0 ? ~index : index;
    }

    private Run selectPositions(long from, long to, long selectedRetractionCount) {
        long start = Math.max(from, fromPosition);
        long end = Math.min(to, toPosition);
        List<RunPart> selected = parts.stream()
                .filter(part -> part.lastPosition() >= start && part.firstPosition() < end)
                .toList();
        return start >= end || selected.isEmpty()
                ? EMPTY
                : new Run(selected, valueParts, start, end, shardHashes, selectedRetractionCount, UNKNOWN_DIGEST);
    }

    private double getShare(RunPart part) {
        long partEnd = part.lastPosition() + 1;
        return (double) (Math.min(partEnd, toPosition) - Math.max(part.firstPosition(), fromPosition))
                / (partEnd - part.firstPosition());
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(parts, RunPart::writeTo).writeList(valueParts, Part::writeTo);
        writer.writeVarint(fromPosition).writeVarint(toPosition);
        writer.writeNullable(shardHashes, HashRange::writeTo)
                .writeVarint(retractionCount)
                .writeLong(digest);
    }

    static Run readFrom(ByteReader reader) {
        return new Run(
                reader.readList(RunPart::readFrom),
                reader.readList(Part::readFrom),
                reader.readVarint(),
                reader.readVarint(),
                reader.readNullable(HashRange::readFrom),
                reader.readVarint(),
                reader.readLong());
    }
}
