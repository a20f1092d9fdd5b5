package dev.lockstep.sequencer.raft;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Consecutive chunks of a snapshot, which MicroRaft treats as one. It fetches one in each round trip, and starts again at the leader's next snapshot. */
record SnapshotPage(List<byte[]> chunks) {
    private static final int TARGET_BYTES = 2 << 20;

    static List<SnapshotPage> splitChunks(List<byte[]> chunks) {
        List<SnapshotPage> pages = new ArrayList<>();
        for (int endIndex = 0; endIndex < chunks.size(); ) {
            int startIndex = endIndex;
            for (long sizeBytes = 0; endIndex < chunks.size() && sizeBytes < TARGET_BYTES; endIndex++) {
                sizeBytes += chunks.get(endIndex).length;
            }
            pages.add(new SnapshotPage(chunks.subList(startIndex, endIndex)));
        }
        return pages;
    }

    static List<byte[]> joinPages(Collection<?> pages) {
        return pages.stream()
                .flatMap(page -> ((SnapshotPage) page).chunks.stream())
                .toList();
    }
}
