package dev.lockstep.sequencer.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.transport.rpc.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** The retained timestamp records. They are kept compressed, and without their catalogs' bytes. */
final class RecordLog {
    private static final RecordCodec<TimestampRecord> CODEC = RecordCodec.of(TimestampRecord.class);

    /** {@code oldestBlobMillis} is the creation uptime of the oldest blob that the record references. */
    record StoredRecord(long timestamp, long uptimeMillis, long oldestBlobMillis, byte[] compressed) {}

    private final NavigableMap<Long, StoredRecord> records = new TreeMap<>();
    private long truncatedTimestamp;
    private long sizeBytes;

    RecordLog(long truncatedTimestamp) {
        this.truncatedTimestamp = truncatedTimestamp;
    }

    /** Returns the timestamp of the newest record that is no longer retained, or 0. */
    long getTruncatedTimestamp() {
        return truncatedTimestamp;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    List<StoredRecord> getStoredRecords() {
        return List.copyOf(records.values());
    }

    void appendRecord(TimestampRecord record, long uptimeMillis) {
        long oldestBlobMillis = record.entries().stream()
                .flatMap(entry -> entry.chunks().stream())
                .mapToLong(chunk -> chunk.blob().createdUptimeMillis())
                .min()
                .orElse(Long.MAX_VALUE);
        byte[] compressed = filterBytes(CODEC.encode(record), DeflaterInputStream::new);
        addStoredRecord(new StoredRecord(record.timestamp(), uptimeMillis, oldestBlobMillis, compressed));
    }

    void addStoredRecord(StoredRecord stored) {
        records.put(stored.timestamp(), stored);
        sizeBytes += stored.compressed().length;
    }

    /** Returns, lazily, the retained records after {@code timestamp}. */
    Iterator<TimestampRecord> readAfter(long timestamp) {
        return Iterators.transform(records.tailMap(timestamp, false).values().iterator(), RecordLog::decodeRecord);
    }

    TimestampRecord readRecord(long timestamp) {
        return decodeRecord(requireNonNull(records.get(timestamp)));
    }

    long getOldestBlobMillis() {
        return records.values().stream()
                .mapToLong(StoredRecord::oldestBlobMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Drops the records at or before {@code replayFloorTimestamp} that were committed before {@code uptimeMillis}. */
    void truncateRecords(long replayFloorTimestamp, long uptimeMillis) {
        Iterator<StoredRecord> oldest =
                records.headMap(replayFloorTimestamp, true).values().iterator();
        while (oldest.hasNext()) {
            StoredRecord stored = oldest.next();
            if (stored.uptimeMillis() >= uptimeMillis) {
                return;
            }
            oldest.remove();
            truncatedTimestamp = stored.timestamp();
            sizeBytes -= stored.compressed().length;
        }
    }

    private static TimestampRecord decodeRecord(StoredRecord stored) {
        return CODEC.decode(filterBytes(stored.compressed(), InflaterInputStream::new));
    }

    private static byte[] filterBytes(byte[] input, UnaryOperator<InputStream> filter) {
        try (InputStream stream = filter.apply(new ByteArrayInputStream(input))) {
            return stream.readAllBytes();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
