package dev.lockstep.dataflow.exchange;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LittleEndian;
import java.util.function.Consumer;

/**
 * An entry of a {@link PayloadReader payload} other than the rows of an exchange:
 *
 * <pre>
 * channel (varint) | body length (4 bytes) | body
 * </pre>
 */
public record Section(int channel, ByteReader body) {
    /** Changes on their way to the shard that owns their primary key. */
    public static final int TABLE_CHANGES = 0;
    /** Tells shard 0 that the sender's backfill scan ends at this timestamp. */
    public static final int BACKFILL_DONE = 1;
    /** Tells every shard that all backfill scans have ended. */
    public static final int SWITCH_PLAN = 2;
    /** Names an operator that has failed on the sender. */
    public static final int OPERATOR_FAILED = 3;
    /** Announces a conditional transaction to every shard. */
    public static final int WRITE_TRANSACTION = 4;

    /** Changes of conditional transactions on their way to the shard that owns their primary key. */
    public static final int WRITE_CHANGES = 5;

    /** What the sender has found in one round of evaluating the conditional transactions. */
    public static final int WRITE_VOTE = 6;

    /** The sender's numbers of missed updates, by age. */
    public static final int MISSED_UPDATE_COUNTS = 7;

    /** At an activation, a shard's error counts of the views that move to other operators. */
    public static final int REPLANNED_VIEW_ERRORS = 8;

    /** At an activation, rows of the delta of a replaced view or of one in error, on their way to the shard that owns their hash. */
    public static final int VIEW_DIFFERENCE = 9;

    /** Tags from this on belong to the runs of exchanges. */
    static final int CHANNEL_LIMIT = 16;

    /** Appends a section whose body is what {@code bodyWriter} writes. */
    static void write(ByteWriter payload, int channel, Consumer<ByteWriter> bodyWriter) {
        int bodyOffset = writeHeader(payload, channel);
        bodyWriter.accept(payload);
        writeLength(payload, bodyOffset);
    }

    /** Starts a section and returns the offset of its body. */
    static int writeHeader(ByteWriter payload, int channel) {
        return payload.writeVarint(channel).writeInt(0).getSize();
    }

    /** Ends the section whose body starts at {@code bodyOffset}. */
    static void writeLength(ByteWriter payload, int bodyOffset) {
        LittleEndian.setInt(payload.getArray(), bodyOffset - Integer.BYTES, payload.getSize() - bodyOffset);
    }
}
