package dev.lockstep.dataflow.output;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What one shard publishes for one timestamp. Its bytes are also the feed history:
 *
 * <pre>
 * format version, timestamp, active catalog version, backfill progress, errors, deltas
 * </pre>
 *
 * <p>Each delta has a length prefix, so a reader skips the views that it does not need. A view has no delta at the
 * timestamp at which it becomes active: its feed starts with a snapshot at that timestamp.
 *
 * @param activeCatalogVersion the catalog whose views are readable at this timestamp; equal on all shards
 * @param backfillProgress the fraction of this shard's backfill that is done, or 1 if none is running
 * @param deltas one entry per changed view, also while the view is in error; no row contains an error value
 * @param errors this shard's nonzero error counts at this timestamp, changed or not
 */
public record StepOutput(
        long timestamp,
        long activeCatalogVersion,
        double backfillProgress,
        List<ViewDelta> deltas,
        List<ViewError> errors) {
    private static final int FORMAT_VERSION = 1;
    private static final int ENTRY_OVERHEAD_BYTES = 32;

    /**
     * Returns a checksum that is independent of row order, so replicas agree on it. The sum over all shards is
     * independent of the shard count too.
     */
    public long getChecksum() {
        long checksum = 0;
        for (ViewDelta delta : deltas) {
            checksum += delta.checksum() * (Hashing.combine(Hashing.SEED, delta.viewId()) | 1);
        }
        for (ViewError error : errors) {
            checksum += error.rowCount()
                    * Hashing.combine(
                            Hashing.combine(Hashing.SEED, error.viewId()),
                            error.code().getId());
        }
        return checksum;
    }

    public byte[] encode() {
        int sizeBytes = ENTRY_OVERHEAD_BYTES * (1 + errors.size() + deltas.size());
        for (ViewDelta delta : deltas) {
            sizeBytes += delta.bytes().length;
        }
        return new ByteWriter(sizeBytes)
                .writeVarint(FORMAT_VERSION)
                .writeLong(timestamp)
                .writeVarint(activeCatalogVersion)
                .writeLong(Double.doubleToLongBits(backfillProgress))
                .writeList(errors, ViewError::writeTo)
                .writeList(deltas, ViewDelta::writeTo)
                .toByteArray();
    }

    public static StepOutput decode(byte[] bytes) {
        return decode(new ByteReader(bytes), viewId -> true);
    }

    /** Reads the errors of all views and the deltas of the views that satisfy {@code viewFilter}. */
    public static StepOutput decode(ByteReader reader, IntPredicate viewFilter) {
        reader.checkVersion("step output", FORMAT_VERSION);
        long timestamp = reader.readLong();
        long activeCatalogVersion = reader.readVarint();
        double backfillProgress = Double.longBitsToDouble(reader.readLong());
        List<ViewError> errors = reader.readList(ViewError::readFrom);
        List<ViewDelta> deltas = new ArrayList<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            int viewId = reader.readVarintAsInt();
            int rowCount = reader.readVarintAsInt();
            long checksum = reader.readLong();
            if (viewFilter.test(viewId)) {
                deltas.add(new ViewDelta(viewId, rowCount, checksum, reader.readBytes()));
            } else {
                reader.skip(reader.readVarintAsInt());
            }
        }
        return new StepOutput(timestamp, activeCatalogVersion, backfillProgress, deltas, errors);
    }
}
