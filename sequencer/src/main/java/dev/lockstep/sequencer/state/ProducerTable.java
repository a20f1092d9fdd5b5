package dev.lockstep.sequencer.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Each producer's last sequence number, which is kept forever, and an index into the retained records. */
final class ProducerTable {
    /** The producer's last sequence number at each of the timestamps, both ascending. */
    record StoredProducer(String name, long lastSequence, long[] timestamps, long[] lastSequences) {}

    private static final class Producer {
        final LongArrayList timestamps = new LongArrayList(1);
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
        int lastIndex = producer.timestamps.size() - 1;
        if (lastIndex >= 0 && producer.timestamps.getLong(lastIndex) == timestamp) {
            producer.lastSequences.set(lastIndex, lastSequence);
        } else {
            producer.timestamps.add(timestamp);
            producer.lastSequences.add(lastSequence);
        }
    }

    /** Returns the indexed timestamps at which the inclusive range of sequence numbers may have been applied. */
    LongStream findTimestamps(String name, long fromSequence, long toSequence) {
        Producer producer = producers.get(name);
        if (producer == null || toSequence < 1) {
            return LongStream.empty();
        }
        int endIndex = Math.min(findCeilingIndex(producer.lastSequences, toSequence) + 1, producer.timestamps.size());
        return IntStream.range(findCeilingIndex(producer.lastSequences, fromSequence), endIndex)
                .mapToLong(producer.timestamps::getLong);
    }

    /** Drops the index entries at or before {@code truncatedTimestamp}. */
    void truncateIndex(long truncatedTimestamp) {
        for (Producer producer : producers.values()) {
            int count = findCeilingIndex(producer.timestamps, truncatedTimestamp + 1);
            for (LongArrayList column : List.of(producer.timestamps, producer.lastSequences)) {
                column.removeElements(0, count);
                column.trim();
            }
        }
    }

    List<StoredProducer> getStoredProducers() {
        List<StoredProducer> stored = new ArrayList<>();
        producers.forEach((name, producer) -> stored.add(new StoredProducer(
                name, producer.lastSequence, producer.timestamps.toLongArray(), producer.lastSequences.toLongArray())));
        return stored;
    }

    void addStoredProducer(StoredProducer stored) {
        Producer producer = new Producer();
        producer.lastSequence = stored.lastSequence();
        producer.timestamps.addElements(0, stored.timestamps());
        producer.lastSequences.addElements(0, stored.lastSequences());
        producers.put(stored.name(), producer);
    }

    private static int findCeilingIndex(LongArrayList ascending, long value) {
        int index = Arrays.binarySearch(ascending.elements(), 0, ascending.size(), value);
        return index >= 0 ? index : -index - 1;
    }
}
