package dev.lockstep.gateway.feed;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.worker.output.CompletedTimestamp;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last few seconds of live timestamps, from which subscribers that are slightly behind catch up. Their deltas are copied
 * to reused buffers, because a young collection would otherwise move all of them during its pause.
 */
final class RecentHistory {
    static final long WINDOW_MILLIS = 3000;
    private static final long MAX_CAPACITY_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);

    /** A buffer is reused only for deltas of at least this fraction of its capacity. */
    private static final int MAX_CAPACITY_FACTOR = 8;

    /** A timestamp without its deltas, and (view id, row count, bytes) for each of them. */
    private record Entry(CompletedTimestamp header, ByteWriter deltas) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private long capacityBytes;
    private long liveVersion = -1;

    void addTimestamp(CompletedTimestamp completed) {
        liveVersion = completed.selectionVersion();
        boolean isTooLarge = completed.getSizeBytes() > MAX_CAPACITY_BYTES;
        if (isTooLarge
                || (!entries.isEmpty() && entries.getLast().header.timestamp() != completed.previousTimestamp())) {
            entries.clear();
            capacityBytes = 0;
        }
        if (isTooLarge) {
            return;
        }
        ByteWriter buffer = acquireBuffer(completed);
        for (ViewDelta delta : completed.deltas()) {
            buffer.writeVarint(delta.viewId()).writeVarint(delta.rowCount()).writeBytes(delta.bytes());
        }
        entries.add(new Entry(completed.withDeltas(completed.selectionVersion(), List.of()), buffer));
        capacityBytes += buffer.getArray().length;
        while (entries.size() > 1 && capacityBytes > MAX_CAPACITY_BYTES) {
            removeOldest();
        }
    }

    /** Returns whether the newest timestamp covers selectionVersion. */
    boolean isLive(long selectionVersion) {
        return selectionVersion <= liveVersion;
    }

    /** Returns some views at all timestamps after afterTimestamp, or null unless they are held and cover selectionVersion. */
    @Nullable
    List<CompletedTimestamp> findTimestamps(long afterTimestamp, long selectionVersion, IntSet viewIds) {
        if (entries.isEmpty() || entries.getFirst().header.previousTimestamp() > afterTimestamp) {
            return null;
        }
        List<Entry> found = entries.stream()
                .filter(entry -> entry.header.timestamp() > afterTimestamp)
                .toList();
        return found.stream().allMatch(entry -> entry.header.selectionVersion() >= selectionVersion)
                ? found.stream().map(entry -> decodeEntry(entry, viewIds)).toList()
                : null;
    }

    private ByteWriter acquireBuffer(CompletedTimestamp completed) {
        int sizeBytes = (int) completed.getSizeBytes();
        while (!entries.isEmpty() && entries.getFirst().header.timestamp() < completed.timestamp() - WINDOW_MILLIS) {
            boolean isSurplus = entries.getFirst().header.timestamp() < completed.timestamp() - 2 * WINDOW_MILLIS;
            ByteWriter buffer = removeOldest();
            if (!isSurplus && buffer.getArray().length / MAX_CAPACITY_FACTOR <= sizeBytes) {
                buffer.clear();
                return buffer;
            }
        }
        return new ByteWriter(sizeBytes);
    }

    private ByteWriter removeOldest() {
        ByteWriter buffer = entries.remove().deltas;
        capacityBytes -= buffer.getArray().length;
        return buffer;
    }

    private static CompletedTimestamp decodeEntry(Entry entry, IntSet viewIds) {
        List<ViewDelta> deltas = new ArrayList<>();
        for (ByteReader reader = new ByteReader(entry.deltas.getArray(), 0, entry.deltas.getSize());
                reader.hasRemaining(); ) {
            int viewId = reader.readVarintAsInt();
            int rowCount = reader.readVarintAsInt();
            if (viewIds.contains(viewId)) {
                deltas.add(new ViewDelta(viewId, rowCount, 0, reader.readBytes()));
            } else {
                reader.skip(reader.readVarint());
            }
        }
        return entry.header.withDeltas(entry.header.selectionVersion(), deltas);
    }
}
