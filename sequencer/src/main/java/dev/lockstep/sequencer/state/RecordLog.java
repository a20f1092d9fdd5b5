package dev.lockstep.sequencer.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.transport.rpc.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** The retained timestamp records. They are kept compressed, and without their catalogs' bytes. */
final class RecordLog {
    private static final RecordCodec<TimestampRecord> CODEC = RecordCodec.of(TimestampRecord.class);
    private static final int MAX_DECODED_RECORD_COUNT = 1_024;

    /** {@code oldestBlobMillis} is the creation uptime of the oldest blob that the record references. */
    record StoredRecord(long timestamp, long uptimeMillis, long oldestBlobMillis, byte[] compressed) {}

    private final NavigableMap<Long, StoredRecord> records = new TreeMap<>();
    private final LinkedHashMap<Long, Map<String, List<SequencedEntry>>> decodedRecords =
            new LinkedHashMap<>(16, 0.75f, true);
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

    /** Returns the entries of {@code producer} in a retained record. A storm of retries decodes each record only once. */
    List<SequencedEntry> readEntries(long timestamp, String producer) {
        Map<String, List<SequencedEntry>> entriesByProducer =
                decodedRecords.computeIfAbsent(timestamp, this::decodeEntries);
        if (decodedRecords.size() > MAX_DECODED_RECORD_COUNT) {
            decodedRecords.pollFirstEntry();
        }
        return entriesByProducer.getOrDefault(producer, List.of());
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

    private Map<String, List<SequencedEntry>> decodeEntries(long timestamp) {
        Map<String, List<SequencedEntry>> entriesByProducer = new HashMap<>();
        int firstIndex = 0;
        for (InputEntry entry :
                decodeRecord(requireNonNull(records.get(timestamp))).entries()) {
            if (entry.producer() != null) {
                entriesByProducer
                        .computeIfAbsent(entry.producer(), _ -> new ArrayList<>())
                        .add(new SequencedEntry(timestamp, firstIndex, entry));
            }
            firstIndex += entry.getAppliedCount();
        }
        return entriesByProducer;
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
