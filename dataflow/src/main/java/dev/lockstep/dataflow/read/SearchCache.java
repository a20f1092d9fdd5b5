package dev.lockstep.dataflow.read;

import dev.lockstep.state.StateStore;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The searches that have not ended with their first page, by the request for that. They are only a cache, because either replica may serve a page. */
final class SearchCache<T> {
    private static final int MAX_SEARCH_COUNT = 128;
    private static final long EXPIRY_MILLIS = 3_000;

    private final StateStore store;

    /** Least recently used first. */
    private final LinkedHashMap<ReadRequest, Entry<T>> entries = new LinkedHashMap<>();

    private record Entry<T>(T search, long expiryTimestamp) {}

    SearchCache(StateStore store) {
        this.store = store;
    }

    /** Removes and returns the search of the scan to which {@code request} belongs. */
    @Nullable
    T takeSearch(ReadRequest request) {
        Entry<T> entry = entries.isEmpty() ? null : entries.remove(request.withPosition(ReadRequest.START));
        return entry == null ? null : entry.search;
    }

    /** Keeps a search for the next page, and returns false if too many others are in use. */
    boolean tryKeepSearch(ReadRequest request, T search) {
        if (entries.size() >= MAX_SEARCH_COUNT) {
            return false;
        }
        entries.put(request.withPosition(ReadRequest.START), new Entry<>(search, store.getTimestamp() + EXPIRY_MILLIS));
        return true;
    }

    /** Discards the searches that had expired at {@code timestamp}. */
    void expireSearches(long timestamp) {
        while (!entries.isEmpty() && entries.firstEntry().getValue().expiryTimestamp < timestamp) {
            entries.pollFirstEntry();
        }
    }
}
