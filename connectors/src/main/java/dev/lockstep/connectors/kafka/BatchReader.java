package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.core.Hashing;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/** Applies the committed records in a partition's fetched batches, and holds one decompressed record at a time. */
final class BatchReader {
    private static final int MAX_RECORD_BYTES = 64 << 20;

    /** After this much, the rest of a response is fetched again, so that other partitions and the status get their turn. */
    private static final int MAX_DECOMPRESSED_BYTES = 4 << 20;

    private final RecordApplier applier;
    private final BufferSupplier buffers = BufferSupplier.create();

    BatchReader(RecordApplier applier) {
        this.applier = applier;
    }

    void applyBatches(PartitionCursor cursor, FetchResponseData.PartitionData data) {
        Queue<AbortedTransaction> abortedTransactions =
                new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
        abortedTransactions.addAll(requireNonNullElse(data.abortedTransactions(), List.of()));
        Set<Long> abortedProducerIds = new HashSet<>();
        long decompressedBytes = 0;
        for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
            batch.ensureValid();
            while (!abortedTransactions.isEmpty()
                    && abortedTransactions.element().firstOffset() <= batch.lastOffset()) {
                abortedProducerIds.add(abortedTransactions.remove().producerId());
            }
            cursor.passDeletedOffsets(batch.baseOffset());
            if (batch.isControlBatch()) {
                abortedProducerIds.remove(batch.producerId());
                passUnreadableBatch(cursor, batch);
            } else if (batch.isTransactional() && abortedProducerIds.contains(batch.producerId())) {
                passUnreadableBatch(cursor, batch);
            } else {
                decompressedBytes += applyRecords(cursor, batch);
                cursor.passDeletedOffsets(batch.nextOffset());
            }
            if (decompressedBytes > MAX_DECOMPRESSED_BYTES) {
                break;
            }
        }
        cursor.commitSkip();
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
            while (records.hasNext()) {
                Record record = records.next();
                sizeBytes += record.sizeInBytes();
                byte[] value = record.hasValue() ? Utils.toArray(record.value()) : null;
                long fingerprint =
                        computeFingerprint(batch, record.timestamp(), requireNonNullElse(value, new byte[0]));
                cursor.readRecord(record.offset(), fingerprint, () -> applier.addRecord(cursor, value));
            }
        } catch (InvalidRecordException failure) {
            // The iterator cannot pass a record that is too large, but a producer puts one into a batch of its own.
            String error = String.valueOf(failure.getMessage());
            if (batch.baseOffset() != batch.lastOffset()) {
                throw ConnectorException.createPermanent(
                        "cannot read the batch at partition=%s that ends before offset=%d: %s",
                        cursor.getPartition(), batch.nextOffset(), error);
            }
            cursor.readRecord(
                    batch.baseOffset(),
                    computeFingerprint(batch, batch.maxTimestamp(), new byte[0]),
                    () -> applier.rejectRecord(cursor, error));
        }
        return sizeBytes;
    }

    private static long computeFingerprint(RecordBatch batch, long timestamp, byte[] value) {
        int checksum = Hashing.computeChecksum(value, 0, value.length) ^ Long.hashCode(timestamp);
        return (long) batch.partitionLeaderEpoch() << Integer.SIZE | Integer.toUnsignedLong(checksum);
    }
}
