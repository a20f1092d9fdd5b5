package dev.lockstep.state.run;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable rows of a delta table, in the order of their {@link RowPositions}. A run can exclude some of its parts' rows, so
 * neither a merge in progress nor a rescaling has to rewrite them.
 *
 * @param fromPosition the rows below this position have been merged into another run
 * @param shardHashes if not null, the run has only the rows whose partitioning hash is in this range
 * @param retractionCount about the number of rows that will cancel a row of another run
 */
public record Run(
        List<RunPart> parts, long fromPosition, @Nullable HashRange shardHashes, long retractionCount) {
    public static final Run EMPTY = new Run(List.of(), 0, null, 0);

    /** Returns an estimate, which is 0 only for an empty run. */
    public long getRowCount() {
        return parts.stream().mapToLong(RunPart::rowCount).sum();
    }

    /** Returns the run without the rows below {@code position}. */
    public Run skipTo(long position) {
        return new Run(
                List.copyOf(parts.subList(findPartIndex(position), parts.size())),
                Math.max(fromPosition, position),
                shardHashes,
                retractionCount);
    }

    /** Returns the rows in {@code target} of a run that belongs to the shard with the hashes {@code source}. */
    public Run selectHashes(HashRange source, HashRange target) {
        HashRange owned = shardHashes == null ? source : shardHashes;
        HashRange selected = owned.intersect(target);
        if (selected.getLength() <= 0) {
            return EMPTY;
        }
        double share = (double) selected.getLength() / owned.getLength();
        return new Run(
                parts.stream().map(part -> part.scaleRowCount(share)).toList(),
                fromPosition,
                selected.equals(owned) ? shardHashes : selected,
                (long) (share * retractionCount));
    }

    /** Returns the index of the first part with a row at or after {@code position}, or the number of parts. */
    int findPartIndex(long position) {
        int low = 0;
        for (int high = parts.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (parts.get(middle).lastPosition() < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(parts, RunPart::writeTo).writeVarint(fromPosition);
        writer.writeNullable(shardHashes, HashRange::writeTo).writeVarint(retractionCount);
    }

    static Run readFrom(ByteReader reader) {
        return new Run(
                reader.readList(RunPart::readFrom),
                reader.readVarint(),
                reader.readNullable(HashRange::readFrom),
                reader.readVarint());
    }
}
