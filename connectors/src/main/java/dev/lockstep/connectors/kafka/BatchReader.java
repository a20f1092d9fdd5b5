package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.core.Hashing;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/** Applies the committed records in a partition's fetched batches, and holds one decompressed record at a time. */
final class BatchReader {
    private static final int MAX_RECORD_BYTES = 64 << 20;
    private static final int MAX_VARINT_BYTES = 5;

    /** After this much, the rest of a response is fetched again, so that other partitions and the status get their turn. */
    private static final int MAX_DECOMPRESSED_BYTES = 4 << 20;

    private final RecordHandler handler;
    private final LongConsumer historyReader;
    private final BufferSupplier buffers = BufferSupplier.create();

    /** If handler needs the time order, historyReader runs before each new record, with its timestamp. */
    BatchReader(RecordHandler handler, LongConsumer historyReader) {
        this.handler = handler;
        this.historyReader = historyReader;
    }

    /** Throws if the fetch has failed or shows a gap. */
    void applyFetch(PartitionCursor cursor, FetchResponseData.PartitionData data) {
        FetchedBatches batches = openFetch(cursor, data, false);
        long decompressedBytes = 0;
        while (batches.hasNextBatch() && decompressedBytes <= MAX_DECOMPRESSED_BYTES) {
            decompressedBytes += batches.applyNextBatch();
            if (!handler.hasCapacity(cursor)) {
                break;
            }
        }
        cursor.commitSkip();
    }

    /** Throws if the fetch has failed or shows a gap. The batches of a merge are copied, so that they do not retain the whole response. */
    FetchedBatches openFetch(PartitionCursor cursor, FetchResponseData.PartitionData data, boolean isMerged) {
        Errors error = Errors.forCode(data.errorCode());
        if (error.exception() instanceof InvalidMetadataException || error == Errors.UNKNOWN_LEADER_EPOCH) {
            throw new LeaderChangeException(null);
        }
        // GapFinder tells deleted records from a truncation, by the partition's offsets.
        if (error == Errors.OFFSET_OUT_OF_RANGE) {
            throw cursor.createTruncationError();
        }
        error.maybeThrow();
        if (FetchResponse.isDivergingEpoch(data)) {
            throw cursor.createTruncationError();
        }
        cursor.recordFetch(data.logStartOffset(), data.lastStableOffset());
        Records records = FetchResponse.recordsOrFail(data);
        return new FetchedBatches(
                cursor,
                isMerged && records instanceof MemoryRecords bytes
                        ? MemoryRecords.readableRecords(ByteBuffer.wrap(Utils.toArray(bytes.buffer())))
                        : records,
                requireNonNullElse(data.abortedTransactions(), List.of()));
    }

    /** The batches of one fetch of a partition that have yet to be applied. */
    final class FetchedBatches {
        private final PartitionCursor cursor;
        private final PeekingIterator<RecordBatch> batches;
        private final int sizeBytes;
        private final Queue<AbortedTransaction> abortedTransactions =
                new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
        private final Set<Long> abortedProducerIds = new HashSet<>();
        private int appliedBytes;

        private FetchedBatches(PartitionCursor cursor, Records records, List<AbortedTransaction> aborted) {
            this.cursor = cursor;
            batches = Iterators.<RecordBatch>peekingIterator(records.batches().iterator());
            sizeBytes = records.sizeInBytes();
            abortedTransactions.addAll(aborted);
        }

        int getSizeBytes() {
            return sizeBytes;
        }

        boolean isHalfApplied() {
            return appliedBytes > sizeBytes / 2;
        }

        boolean hasNextBatch() {
            return batches.hasNext();
        }

        /** Returns the offset after the next batch. */
        long getNextEndOffset() {
            return requireNonNull(batches.peek()).nextOffset();
        }

        /** Returns the timestamp of the next batch's first record, or of its last if compaction has replaced that by a later time. */
        long getNextTimeMillis() {
            RecordBatch batch = requireNonNull(batches.peek());
            return batch instanceof DefaultRecordBatch created && batch.timestampType() == TimestampType.CREATE_TIME
                    ? Math.min(created.baseTimestamp(), batch.maxTimestamp())
                    : batch.maxTimestamp();
        }

        /** Returns the decompressed size. It stops within the batch once the handler has no capacity. */
        long applyNextBatch() {
            RecordBatch batch = requireNonNull(batches.next());
            batch.ensureValid();
            appliedBytes += batch.sizeInBytes();
            while (!abortedTransactions.isEmpty()
                    && abortedTransactions.element().firstOffset() <= batch.lastOffset()) {
                abortedProducerIds.add(abortedTransactions.remove().producerId());
            }
            cursor.passDeletedOffsets(batch.baseOffset());
            if (batch.isControlBatch()) {
                abortedProducerIds.remove(batch.producerId());
            }
            if (batch.isControlBatch()
                    || (batch.isTransactional() && abortedProducerIds.contains(batch.producerId()))) {
                passUnreadableBatch(cursor, batch);
                return 0;
            }
            long decompressedBytes = applyRecords(cursor, batch);
            if (handler.hasCapacity(cursor)) {
                cursor.passDeletedOffsets(batch.nextOffset());
            }
            return decompressedBytes;
        }
    }

    private static void passUnreadableBatch(PartitionCursor cursor, RecordBatch batch) {
        cursor.passUnreadableOffsets(
                batch.nextOffset(),
                computeFingerprint(batch, batch.maxTimestamp(), Longs.toByteArray(batch.producerId())));
    }

    /** Returns the decompressed size. */
    private long applyRecords(PartitionCursor cursor, RecordBatch batch) {
        long sizeBytes = 0;
        try (CloseableIterator<Record> records = batch.streamingIterator(buffers, MAX_RECORD_BYTES)) {
            while (handler.hasCapacity(cursor) && records.hasNext()) {
                Record record = records.next();
                sizeBytes += record.sizeInBytes();
                applyRecord(cursor, batch, record);
            }
        } catch (InvalidRecordException failure) {
            String error = String.valueOf(failure.getMessage());
            if (batch.baseOffset() == batch.lastOffset()) {
                rejectRecord(cursor, batch, batch.baseOffset(), error);
            } else if (batch instanceof DefaultRecordBatch defaultBatch) {
                applyAroundLargeRecords(cursor, defaultBatch, error);
            } else {
                throw createBatchError(cursor, batch, error);
            }
        }
        return sizeBytes;
    }

    /** Reads a batch again, and skips the bytes of each record that is too large, which the client's iterator cannot pass. */
    private void applyAroundLargeRecords(PartitionCursor cursor, DefaultRecordBatch batch, String error) {
        Long appendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME ? batch.maxTimestamp() : null;
        try (InputStream input = new BufferedInputStream(batch.recordInputStream(buffers))) {
            for (int index = 0; index < batch.countOrNull(); index++) {
                input.mark(MAX_VARINT_BYTES);
                int sizeBytes = ByteUtils.readVarint(input);
                if (sizeBytes <= MAX_RECORD_BYTES) {
                    input.reset();
                    applyRecord(
                            cursor,
                            batch,
                            DefaultRecord.readFrom(
                                    input,
                                    batch.baseOffset(),
                                    batch.baseTimestamp(),
                                    batch.baseSequence(),
                                    appendTime,
                                    MAX_RECORD_BYTES));
                } else {
                    InputStream body = ByteStreams.limit(input, sizeBytes);
                    body.skipNBytes(1); // attributes
                    ByteUtils.readVarlong(body); // timestamp delta
                    long offset = batch.baseOffset() + ByteUtils.readVarint(body);
                    ByteStreams.exhaust(body);
                    rejectRecord(cursor, batch, offset, error);
                }
            }
        } catch (IOException | InvalidRecordException failure) {
            throw createBatchError(cursor, batch, String.valueOf(failure.getMessage()));
        }
    }

    private void applyRecord(PartitionCursor cursor, RecordBatch batch, Record record) {
        byte[] value = record.hasValue() ? Utils.toArray(record.value()) : null;
        long fingerprint = computeFingerprint(batch, record.timestamp(), requireNonNullElse(value, new byte[0]));
        SourceRecord content = new SourceRecord(
                record.timestamp(),
                Utils.toNullableArray(record.key()),
                value,
                hasHeader(record, SourceRecord.OLD_KEY_HEADER),
                hasHeader(record, SourceRecord.NEW_KEY_HEADER));
        if (handler.needsTimeOrder() && record.offset() < cursor.getNextOffset()) {
            handler.addAppliedRecord(cursor, content);
        }
        cursor.readRecord(record.offset(), fingerprint, () -> {
            if (handler.needsTimeOrder()) {
                historyReader.accept(record.timestamp());
            }
            handler.addRecord(cursor, content);
        });
    }

    private static boolean hasHeader(Record record, String name) {
        return Arrays.stream(record.headers()).anyMatch(header -> header.key().equals(name));
    }

    private void rejectRecord(PartitionCursor cursor, RecordBatch batch, long offset, String error) {
        cursor.readRecord(
                offset,
                computeFingerprint(batch, batch.maxTimestamp(), new byte[0]),
                () -> handler.rejectRecord(cursor, error));
    }

    private static ConnectorException createBatchError(PartitionCursor cursor, RecordBatch batch, String error) {
        return ConnectorException.createPermanent(
                "cannot read the batch at partition=%s that ends before offset=%d: %s",
                cursor.getPartition(), batch.nextOffset(), error);
    }

    private static long computeFingerprint(RecordBatch batch, long timestamp, byte[] value) {
        int checksum = Hashing.computeChecksum(value, 0, value.length) ^ Long.hashCode(timestamp);
        return (long) batch.partitionLeaderEpoch() << Integer.SIZE | Integer.toUnsignedLong(checksum);
    }
}
