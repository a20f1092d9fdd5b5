package dev.lockstep.sequencer.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.state.SnapshotPart.RecordPage;
import dev.lockstep.transport.rpc.StoredCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The retained timestamp records. They are kept compressed, and without their catalogs' bytes.
 *
 * <p>They are most of a snapshot, so each is encoded only once, into a page that all later snapshots share and that the
 * record then refers to.
 */
final class RecordLog {
    private static final StoredCodec<TimestampRecord> CODEC = StoredCodec.of(TimestampRecord.class);
    private static final int PAGE_RECORD_COUNT = 256;
    private static final int FILTER_BUFFER_BYTES = 8 << 10;
    private static final int MAX_DECODED_RECORD_COUNT = 1_024;

    /** {@code oldestBlobMillis} is the creation uptime of the oldest blob that the record references. */
    record StoredRecord(long timestamp, long uptimeMillis, long oldestBlobMillis, ByteBuffer compressed) {}

    private final NavigableMap<Long, StoredRecord> records = new TreeMap<>();
    private final LinkedHashMap<Long, Map<String, List<SequencedEntry>>> decodedRecords =
            new LinkedHashMap<>(16, 0.75f, true);
    private final NavigableMap<Long, byte[]> pagesByLastTimestamp = new TreeMap<>();
    private final List<StoredRecord> unpagedRecords = new ArrayList<>();
    private final Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    private long truncatedTimestamp;
    private long sizeBytes;

    /** The record that the leader publishes next, which need not be decompressed for that. */
    private @Nullable TimestampRecord newestRecord;

    private int newestBytes;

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

    int getNewestBytes() {
        return newestBytes;
    }

    /** Returns the encoded {@link RecordPage}s. The first may begin with truncated records. */
    List<byte[]> encodePages() {
        closePage();
        return List.copyOf(pagesByLastTimestamp.values());
    }

    /** Adds the retained records of {@code page}, which was decoded from {@code encoded}. */
    void addPage(RecordPage page, byte[] encoded) {
        pagesByLastTimestamp.put(page.records().getLast().timestamp(), encoded);
        page.records().stream()
                .filter(stored -> stored.timestamp() > truncatedTimestamp)
                .forEach(this::putRecord);
    }

    void appendRecord(TimestampRecord record, long uptimeMillis) {
        long oldestBlobMillis = record.entries().stream()
                .flatMap(entry -> entry.chunks().stream())
                .mapToLong(chunk -> chunk.blob().getCreatedUptimeMillis())
                .min()
                .orElse(Long.MAX_VALUE);
        deflater.reset();
        byte[] compressed = filterBytes(
                ByteBuffer.wrap(CODEC.encode(record)),
                input -> new DeflaterInputStream(input, deflater, FILTER_BUFFER_BYTES));
        unpagedRecords.add(
                new StoredRecord(record.timestamp(), uptimeMillis, oldestBlobMillis, ByteBuffer.wrap(compressed)));
        putRecord(unpagedRecords.getLast());
        newestRecord = record;
        newestBytes = compressed.length;
        if (unpagedRecords.size() == PAGE_RECORD_COUNT) {
            closePage();
        }
    }

    /** Returns, lazily, the retained records after {@code timestamp}. */
    Iterator<TimestampRecord> readAfter(long timestamp) {
        return Iterators.transform(records.tailMap(timestamp, false).values().iterator(), this::decodeRecord);
    }

    /** Returns the uptime of the first record after {@code timestamp}. */
    Optional<Long> getUptimeMillisAfter(long timestamp) {
        return Optional.ofNullable(records.higherEntry(timestamp))
                .map(entry -> entry.getValue().uptimeMillis());
    }

    /** Returns the timestamps of the retained records in {@code span}. */
    Set<Long> getTimestamps(ProducerTable.Span span) {
        return records.subMap(span.firstTimestamp(), true, span.lastTimestamp(), true)
                .keySet();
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

    /** Returns the uptime from which blobs may still be needed: those of the records, and of any checkpoint after them. */
    long getOldestBlobMillis() {
        return records.values().stream()
                .mapToLong(stored -> Math.min(stored.oldestBlobMillis(), stored.uptimeMillis()))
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
            sizeBytes -= stored.compressed().remaining();
            pagesByLastTimestamp.headMap(truncatedTimestamp, true).clear();
        }
    }

    private void closePage() {
        if (!unpagedRecords.isEmpty()) {
            byte[] encoded = SnapshotPart.CODEC.encode(new RecordPage(unpagedRecords));
            unpagedRecords.clear();
            addPage((RecordPage) SnapshotPart.CODEC.decode(encoded), encoded);
        }
    }

    private void putRecord(StoredRecord stored) {
        if (records.put(stored.timestamp(), stored) == null) {
            sizeBytes += stored.compressed().remaining();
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

    private TimestampRecord decodeRecord(StoredRecord stored) {
        return newestRecord != null && newestRecord.timestamp() == stored.timestamp()
                ? newestRecord
                : CODEC.decode(filterBytes(stored.compressed(), InflaterInputStream::new));
    }

    private static byte[] filterBytes(ByteBuffer input, UnaryOperator<InputStream> filter) {
        try (InputStream stream = filter.apply(
                new ByteArrayInputStream(input.array(), input.arrayOffset() + input.position(), input.remaining()))) {
            return stream.readAllBytes();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
