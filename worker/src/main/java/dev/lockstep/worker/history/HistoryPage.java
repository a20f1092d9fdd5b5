package dev.lockstep.worker.history;

import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The output of some shards at each of their timestamps from a cursor up to {@code throughTimestamp}. */
public record HistoryPage(long throughTimestamp, List<CompletedTimestamp> timestamps) {
    /** Merges pages of disjoint shards from one cursor, as far as all of them reach. */
    public static HistoryPage merge(List<HistoryPage> pages) {
        if (pages.size() == 1) {
            return pages.getFirst();
        }
        long throughTimestamp =
                pages.stream().mapToLong(HistoryPage::throughTimestamp).min().orElseThrow();
        Map<Long, List<CompletedTimestamp>> partsByTimestamp = new TreeMap<>();
        for (HistoryPage page : pages) {
            for (CompletedTimestamp part : page.timestamps) {
                if (part.timestamp() <= throughTimestamp) {
                    partsByTimestamp
                            .computeIfAbsent(part.timestamp(), _ -> new ArrayList<>())
                            .add(part);
                }
            }
        }
        return new HistoryPage(
                throughTimestamp,
                partsByTimestamp.values().stream()
                        .map(CompletedTimestamp::merge)
                        .toList());
    }

    /** Keeps the timestamps up to and including the one that reaches {@code maxBytes}. */
    HistoryPage truncate(long maxBytes) {
        long sizeBytes = 0;
        for (int index = 0; index < timestamps.size() - 1; index++) {
            sizeBytes += timestamps.get(index).getSizeBytes();
            if (sizeBytes >= maxBytes) {
                return new HistoryPage(timestamps.get(index).timestamp(), timestamps.subList(0, index + 1));
            }
        }
        return this;
    }

    HistoryPage append(HistoryPage next) {
        return new HistoryPage(
                next.throughTimestamp,
                Stream.concat(timestamps.stream(), next.timestamps.stream()).toList());
    }

    long getSizeBytes() {
        return timestamps.stream().mapToLong(CompletedTimestamp::getSizeBytes).sum();
    }
}
