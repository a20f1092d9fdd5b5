package dev.lockstep.simulation.inputlog;

import static java.util.Objects.requireNonNull;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.transport.rpc.RecordCodec;
import dev.lockstep.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sees what every client of the input log sends and receives, and checks each observation against the others. */
final class InputLogOracle {
    private static final RecordCodec<TimestampRecord> CODEC = RecordCodec.of(TimestampRecord.class);

    /** Timestamps run ahead by the delay of a clock sample at most, or by 1 ms each while the clock is unknown. */
    private static final long MAX_CLOCK_LEAD_MILLIS = 1_000;

    private final Simulation simulation;
    private final Map<BlobId, byte[]> blobs = new HashMap<>();
    private final Map<Long, TimestampRecord> recordsByPrevious = new HashMap<>();
    private final List<SequencedEntry> acknowledgedEntries = new ArrayList<>();
    private final Map<Long, byte[]> catalogs = new HashMap<>();
    private final Set<Long> claimedCatalogVersions = new HashSet<>();
    private long newestTimestamp;
    private long consumedTimestamp;

    InputLogOracle(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Returns the newest timestamp that any client has seen. */
    long getNewestTimestamp() {
        return newestTimestamp;
    }

    /** Returns the timestamp through which some consumer has read and verified all input. */
    long getConsumedTimestamp() {
        return consumedTimestamp;
    }

    Set<BlobId> getWrittenBlobs() {
        return blobs.keySet();
    }

    void observeWrite(BlobId blob, byte[] data) {
        Invariant.BLOB_INTEGRITY.check(blobs.put(blob, data) == null, "blob=%s was issued twice", blob);
    }

    void observeRead(BlobSlice slice, byte[] data) {
        byte[] written = requireNonNull(blobs.get(slice.blob()));
        byte[] expected =
                Arrays.copyOfRange(written, slice.offset(), Math.min(written.length, slice.offset() + slice.length()));
        Invariant.BLOB_INTEGRITY.check(Arrays.equals(expected, data), "slice=%s has other bytes", slice);
    }

    void observeAcknowledgment(SequencedEntry entry) {
        observeTimestamp(entry.timestamp());
        acknowledgedEntries.add(entry);
    }

    void observeRecord(TimestampRecord record) {
        observeTimestamp(record.timestamp());
        TimestampRecord earlier = recordsByPrevious.putIfAbsent(record.previousTimestamp(), record);
        Invariant.RECORD_AGREEMENT.check(
                record.timestamp() > record.previousTimestamp()
                        && (earlier == null || Arrays.equals(CODEC.encode(earlier), CODEC.encode(record))),
                "record=%s conflicts with record=%s",
                record,
                earlier);
        if (record.catalog() != null) {
            observeCatalog(record.catalog());
        }
    }

    void observeConsumption(long timestamp) {
        consumedTimestamp = Math.max(consumedTimestamp, timestamp);
    }

    void observeStrictRead(long newestTimestampAtStart, long timestamp) {
        Invariant.STRICT_READ_FRESHNESS.check(
                timestamp >= newestTimestampAtStart,
                "timestamp=%d is below timestamp=%d, seen earlier",
                timestamp,
                newestTimestampAtStart);
        observeTimestamp(timestamp);
    }

    void observeCatalog(StoredCatalog catalog) {
        byte[] expected = catalogs.computeIfAbsent(catalog.version(), _ -> catalog.bytes());
        Invariant.CATALOG_AGREEMENT.check(
                Arrays.equals(expected, catalog.bytes()), "version=%d has two values", catalog.version());
    }

    void observeCatalogChange(StoredCatalog catalog) {
        Invariant.CATALOG_AGREEMENT.check(
                claimedCatalogVersions.add(catalog.version()), "version=%d was written twice", catalog.version());
        observeCatalog(catalog);
    }

    /** Checks the whole chain of records, which must reach {@link #getConsumedTimestamp}, against the acknowledgments. */
    void checkChain() {
        Set<SequencedEntry> savedEntries = new HashSet<>();
        Set<List<BlobSlice>> appliedInputs = new HashSet<>();
        Map<String, Long> lastSequences = new HashMap<>();
        for (TimestampRecord record = recordsByPrevious.get(0L);
                record != null;
                record = recordsByPrevious.get(record.timestamp())) {
            int index = 0;
            for (InputEntry entry : record.entries()) {
                Invariant.EXACTLY_ONCE_INPUT.check(
                        appliedInputs.add(entry.chunks()), "entry=%s was applied twice", entry);
                checkSequence(entry, lastSequences);
                savedEntries.add(new SequencedEntry(record.timestamp(), index, entry));
                index += entry.getAppliedCount();
            }
        }
        for (SequencedEntry entry : acknowledgedEntries) {
            Invariant.ACKNOWLEDGED_IS_SAVED.check(savedEntries.contains(entry), "entry=%s is not in the log", entry);
        }
    }

    private static void checkSequence(InputEntry entry, Map<String, Long> lastSequences) {
        if (entry.producer() != null) {
            long expected = lastSequences.getOrDefault(entry.producer(), 0L) + 1;
            Invariant.EXACTLY_ONCE_INPUT.check(
                    entry.getFirstAppliedSequence() == expected,
                    "entry=%s does not start at sequence=%d",
                    entry,
                    expected);
            lastSequences.put(entry.producer(), entry.getLastSequence());
        }
    }

    private void observeTimestamp(long timestamp) {
        long leadMillis = timestamp - simulation.getWallMillis();
        Invariant.MEDIAN_CLOCK.check(
                leadMillis <= MAX_CLOCK_LEAD_MILLIS, "timestamp=%d has leadMillis=%d", timestamp, leadMillis);
        newestTimestamp = Math.max(newestTimestamp, timestamp);
    }
}
