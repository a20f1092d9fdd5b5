package dev.lockstep.dataflow.write;

import dev.lockstep.change.RowCountOffsets;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import dev.lockstep.dataflow.output.ViewDelta;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a conditional transaction, which has committed unless it has a failure. A timestamp's outcomes are
 * published like the delta of a view, so they reach the gateways with the timestamp, and are kept in the feed history.
 */
public record WriteOutcome(
        long transactionId,
        RowCountOffsets offsets,
        @Nullable WriteFailure failure) {
    /** The view id of the outcomes, which no view has. Its delta holds no rows of {@code DeltaCodec}. */
    public static final int VIEW_ID = 0;

    /** Returns the outcomes among one timestamp's deltas, by transaction id. */
    public static Map<Long, WriteOutcome> decodeOutcomes(List<ViewDelta> deltas) {
        Map<Long, WriteOutcome> outcomes = new HashMap<>();
        for (ViewDelta delta : deltas) {
            for (ByteReader reader = new ByteReader(delta.bytes());
                    delta.viewId() == VIEW_ID && reader.hasRemaining(); ) {
                WriteOutcome outcome = readFrom(reader);
                outcomes.put(outcome.transactionId, outcome);
            }
        }
        return outcomes;
    }

    /** The checksum covers which transactions commit and their row counts, but not the texts, which a release may change. */
    static ViewDelta encodeOutcomes(List<WriteOutcome> outcomes) {
        ByteWriter writer = new ByteWriter();
        long checksum = Hashing.SEED;
        for (WriteOutcome outcome : outcomes) {
            int start = writer.getSize();
            outcome.writeTo(writer);
            if (outcome.failure == null) {
                checksum += Hashing.hashBytes(writer.getArray(), start, writer.getSize() - start);
            }
        }
        return new ViewDelta(VIEW_ID, outcomes.size(), checksum, writer.toByteArray());
    }

    void writeTo(ByteWriter writer) {
        offsets.writeTo(writer.writeLong(transactionId));
        writer.writeNullable(failure, WriteFailure::writeTo);
    }

    static WriteOutcome readFrom(ByteReader reader) {
        return new WriteOutcome(
                reader.readLong(), RowCountOffsets.readFrom(reader), reader.readNullable(WriteFailure::readFrom));
    }
}
