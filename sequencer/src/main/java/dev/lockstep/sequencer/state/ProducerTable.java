package dev.lockstep.sequencer.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Each producer's last sequence number, which is kept forever, and an index into the retained records. The index has
 * one entry for each short span of timestamps, because every snapshot copies it.
 */
final class ProducerTable {
    private static final long MAX_SPAN_MILLIS = 500;

    /** An inclusive range of timestamps, the first and the last of which have entries of the producer. */
    record Span(long firstTimestamp, long lastTimestamp) {}

    /** The producer's spans, and its last sequence number in each, all ascending. */
    record StoredProducer(
            String name, long lastSequence, long[] firstTimestamps, long[] lastTimestamps, long[] lastSequences) {}

    private static final class Producer {
        final LongArrayList firstTimestamps = new LongArrayList(1);
        final LongArrayList lastTimestamps = new LongArrayList(1);
        final LongArrayList lastSequences = new LongArrayList(1);
        long lastSequence;
    }

    private final Map<String, Producer> producers = new LinkedHashMap<>();

    long getLastSequence(String name) {
        Producer producer = producers.get(name);
        return producer == null ? 0 : producer.lastSequence;
    }

    void advanceProducer(String name, long lastSequence, long timestamp) {
        Producer producer = producers.computeIfAbsent(name, _ -> new Producer());
        producer.lastSequence = lastSequence;
        int lastIndex = producer.firstTimestamps.size() - 1;
        if (lastIndex >= 0 && timestamp - producer.firstTimestamps.getLong(lastIndex) < MAX_SPAN_MILLIS) {
            producer.lastTimestamps.set(lastIndex, timestamp);
            producer.lastSequences.set(lastIndex, lastSequence);
        } else {
            producer.firstTimestamps.add(timestamp);
            producer.lastTimestamps.add(timestamp);
            producer.lastSequences.add(lastSequence);
        }
    }

    /** Returns the indexed spans in which the inclusive range of sequence numbers may have been applied. */
    Stream<Span> findSpans(String name, long fromSequence, long toSequence) {
        Producer producer = producers.get(name);
        if (producer == null || toSequence < 1) {
            return Stream.empty();
        }
        int endIndex =
                Math.min(findCeilingIndex(producer.lastSequences, toSequence) + 1, producer.lastSequences.size());
        return IntStream.range(findCeilingIndex(producer.lastSequences, fromSequence), endIndex)
                .mapToObj(index ->
                        new Span(producer.firstTimestamps.getLong(index), producer.lastTimestamps.getLong(index)));
    }

    /** Drops the spans that end at or before {@code truncatedTimestamp}. */
    void truncateIndex(long truncatedTimestamp) {
        for (Producer producer : producers.values()) {
            int count = findCeilingIndex(producer.lastTimestamps, truncatedTimestamp + 1);
            for (LongArrayList column :
                    List.of(producer.firstTimestamps, producer.lastTimestamps, producer.lastSequences)) {
                column.removeElements(0, count);
                column.trim();
            }
        }
    }

    List<StoredProducer> getStoredProducers() {
        List<StoredProducer> stored = new ArrayList<>();
        producers.forEach((name, producer) -> stored.add(new StoredProducer(
                name,
                producer.lastSequence,
                producer.firstTimestamps.toLongArray(),
                producer.lastTimestamps.toLongArray(),
                producer.lastSequences.toLongArray())));
        return stored;
    }

    void addStoredProducer(StoredProducer stored) {
        Producer producer = new Producer();
        producer.lastSequence = stored.lastSequence();
        producer.firstTimestamps.addElements(0, stored.firstTimestamps());
        producer.lastTimestamps.addElements(0, stored.lastTimestamps());
        producer.lastSequences.addElements(0, stored.lastSequences());
        producers.put(stored.name(), producer);
    }

    private static int findCeilingIndex(LongArrayList ascending, long value) {
        int index = Arrays.binarySearch(ascending.elements(), 0, ascending.size(), value);
        return index >= 0 ? index : -index - 1;
    }
}
