package dev.lockstep.verifier.history;

import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.View;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The expected rows of filtered ad hoc queries whose views are in error. The filter may reject the offending row, and the reference
 * feed has no rows during an error. Thread-safe.
 */
public final class FilteredResults {
    private final NavigableMap<Long, Map<View, Digest>> digestsByTimestamp = new TreeMap<>();
    private final SequencedMap<View, Long> requestedTimestamps = new LinkedHashMap<>();

    public synchronized void addResult(long timestamp, View view, Digest digest) {
        digestsByTimestamp.computeIfAbsent(timestamp, _ -> new HashMap<>()).put(view, digest);
    }

    /** Also has a reader run the query at {@code timestamp}, which it would seldom pick by chance. */
    public synchronized void addSampledResult(long timestamp, View view, Digest digest) {
        addResult(timestamp, view, digest);
        requestedTimestamps.put(view, timestamp);
    }

    /** Removes a view and the timestamp at which its filtered query is to be read. */
    public synchronized Map.@Nullable Entry<View, Long> pollRequestedRead() {
        return requestedTimestamps.pollFirstEntry();
    }

    public synchronized @Nullable Digest findResult(long timestamp, View view) {
        return digestsByTimestamp.getOrDefault(timestamp, Map.of()).get(view);
    }

    public synchronized void removeResultsBefore(long timestamp) {
        digestsByTimestamp.headMap(timestamp).clear();
    }
}
