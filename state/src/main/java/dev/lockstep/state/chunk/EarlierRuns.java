package dev.lockstep.state.chunk;

import static java.util.Objects.requireNonNull;

import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The runs, possibly of earlier checkpoints, in which replaced chunks have left their previous versions. A version refers to one by a
 * negative <i>reference</i> in place of an address.
 */
final class EarlierRuns {
    /** By reference, oldest first. */
    private final SequencedMap<Long, Entry> entries = new LinkedHashMap<>();

    private final Map<Key, Long> references = new HashMap<>();
    private long lastReference;

    private record Key(long checkpointTimestamp, long fromSequence) {}

    private static final class Entry {
        final Key key;
        final ChunkRun run;
        long useCount;

        Entry(Key key, ChunkRun run) {
            this.key = key;
            this.run = run;
        }
    }

    /** Returns the oldest checkpoint of any run, or {@link ChunkLog#NO_LEASE}. */
    long getLeasedTimestamp() {
        return entries.isEmpty()
                ? ChunkLog.NO_LEASE
                : entries.firstEntry().getValue().key.checkpointTimestamp();
    }

    ChunkRun getRun(long reference) {
        return requireNonNull(entries.get(reference)).run;
    }

    /** Returns a reference, which {@link #releaseRun} must get once for each call. */
    long retainRun(ChunkRun run, long checkpointTimestamp) {
        Key key = new Key(checkpointTimestamp, run.fromSequence());
        long reference = references.computeIfAbsent(key, _ -> --lastReference);
        entries.computeIfAbsent(reference, _ -> new Entry(key, run)).useCount++;
        return reference;
    }

    void releaseRun(long reference) {
        Entry entry = requireNonNull(entries.get(reference));
        if (--entry.useCount == 0) {
            entries.remove(reference);
            references.remove(entry.key);
        }
    }
}
