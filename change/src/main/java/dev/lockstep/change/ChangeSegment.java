package dev.lockstep.change;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive transactions of one producer in encoded form, or one chunk of a large transaction, which looks like a
 * segment of one transaction. The bytes travel unchanged from the client through the log to a worker:
 *
 * <pre>
 * | version | transaction count | an optional {@link StatementHeader} |
 * | change count of each transaction, as a column | a {@link ChangeList} |
 * </pre>
 *
 * The producer, the sequence numbers and a checksum belong to whatever carries the segment.
 */
public final class ChangeSegment {
    /** The version of a segment without {@link CommitConditions}. It keeps a retry's bytes equal to those of the first attempt. */
    private static final int PLAIN_VERSION = 2;

    /** The version of release 0.1.0, which has no header. */
    private static final int FIRST_VERSION = 1;

    private final byte[] bytes;
    private final int offset;
    private final int length;

    private record Prefix(
            int version, int transactionCount, @Nullable StatementHeader header) {}

    private ChangeSegment(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
    }

    /** Wraps bytes without copying or validating them. */
    public static ChangeSegment wrap(byte[] bytes) {
        return wrap(bytes, 0, bytes.length);
    }

    public static ChangeSegment wrap(byte[] bytes, int offset, int length) {
        return new ChangeSegment(bytes, offset, length);
    }

    /** Returns one segment with the transactions of all, or null if one is malformed or they exceed its limits. */
    public static @Nullable ChangeSegment tryConcatenate(List<ChangeSegment> segments) {
        ChangeList changes = new ChangeList();
        ColumnCodec codec = new ColumnCodec();
        ValuePool pool = new ValuePool();
        LongArrayList sizes = new LongArrayList();
        try {
            for (ChangeSegment segment : segments) {
                if (segment.hasPermanentOverflows() || segment.findHeader() != null) {
                    return null;
                }
                int[] starts = segment.appendTo(changes, codec, pool);
                for (int index = 1; index < starts.length; index++) {
                    sizes.add(starts[index] - starts[index - 1]);
                }
                long wordCount = changes.getGroups().stream()
                        .mapToLong(group -> (long) group.words().getRowCount()
                                * group.shape().getWordCount())
                        .sum();
                if (Math.max(sizes.size(), changes.getChangeCount()) > ChangeList.MAX_CHANGE_COUNT
                        || wordCount > ChangeList.MAX_WORD_COUNT) {
                    return null;
                }
            }
        } catch (LockstepException _) {
            return null;
        }
        // A value that each segment has once, in a dictionary, may be repeated for each change of their concatenation.
        return changes.computeContentBytes(pool) > ChangeSegmentBuilder.TARGET_CONTENT_BYTES
                ? null
                : encode(sizes.toLongArray(), changes, codec, pool);
    }

    static ChangeSegment encode(long[] transactionSizes, ChangeList changes, ColumnCodec codec, ValuePool pool) {
        ByteWriter writer = new ByteWriter(256 + 16 * changes.getChangeCount());
        writePrefix(transactionSizes.length, null, writer);
        codec.encode(transactionSizes, 0, transactionSizes.length, pool, writer);
        changes.encode(codec, pool, writer);
        return wrap(writer.toByteArray());
    }

    /** Returns the encoded form, which the caller must not modify. */
    public byte[] getBytes() {
        return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
    }

    public int getSizeBytes() {
        return length;
    }

    public int getTransactionCount() {
        return readPrefix(createReader()).transactionCount();
    }

    /** Returns the header of a conditional transaction's chunk, or null for any other segment. */
    public @Nullable StatementHeader findHeader() {
        return readPrefix(createReader()).header();
    }

    /** Returns a copy of this segment of one transaction with another header, or with none. */
    public ChangeSegment withHeader(@Nullable StatementHeader header) {
        ByteReader reader = createReader();
        ByteWriter writer = new ByteWriter(length + 64);
        writePrefix(readPrefix(reader).transactionCount(), header, writer);
        return wrap(writer.writeRaw(bytes, reader.getPosition(), reader.getRemaining())
                .toByteArray());
    }

    /**
     * Returns whether release 0.1.0 wrote the segment. A replay must repeat its outcome: an overflow discards the sum, and
     * no update clears the error.
     */
    public boolean hasPermanentOverflows() {
        return readPrefix(createReader()).version() == FIRST_VERSION;
    }

    /**
     * Appends this segment's changes to {@code changes}. It is safe on untrusted bytes.
     *
     * @return for each transaction, the index in {@code changes} of its first change; and last, the change count
     */
    public int[] appendTo(ChangeList changes, ColumnCodec codec, ValuePool pool) {
        ByteReader reader = createReader();
        long[] sizes = new long[readPrefix(reader).transactionCount()];
        codec.decode(reader, sizes, 0, sizes.length, pool);
        int[] starts = new int[sizes.length + 1];
        starts[0] = changes.getChangeCount();
        changes.appendEncoded(reader, codec, pool);
        for (int index = 0; index < sizes.length; index++) {
            if (sizes[index] < 0 || sizes[index] > changes.getChangeCount() - starts[index]) {
                throw reader.createMalformedError("transactionSize", sizes[index]);
            }
            starts[index + 1] = starts[index] + (int) sizes[index];
        }
        if (starts[sizes.length] != changes.getChangeCount() || reader.hasRemaining()) {
            throw reader.createMalformedError("changeCount", changes.getChangeCount());
        }
        return starts;
    }

    private ByteReader createReader() {
        return new ByteReader(bytes, offset, length);
    }

    private static void writePrefix(int transactionCount, @Nullable StatementHeader header, ByteWriter writer) {
        CommitConditions conditions = header == null ? null : header.conditions();
        writer.writeVarint(conditions == null ? PLAIN_VERSION : conditions.formatVersion())
                .writeVarint(transactionCount)
                .writeNullable(header, StatementHeader::writeTo);
    }

    private static Prefix readPrefix(ByteReader reader) {
        int version = reader.readVersion("change segment", FIRST_VERSION, CommitConditions.CURRENT_VERSION);
        int transactionCount = reader.readVarintAsInt();
        ChangeList.checkLimit("transactionCount", transactionCount, ChangeList.MAX_CHANGE_COUNT);
        return new Prefix(
                version,
                transactionCount,
                version == FIRST_VERSION ? null : reader.readNullable(_ -> StatementHeader.readFrom(reader, version)));
    }
}
