package dev.lockstep.worker.checkpoint;

import dev.lockstep.state.checkpoint.CheckpointManifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Reads a shard's checkpoint parts ahead, and passes them to a loader in order. */
public final class PartPipeline {
    private final PartAccess access;
    private final List<CheckpointManifest.Part> parts;
    private final int readAheadCount;
    private final BiConsumer<byte[], Runnable> loader;
    private final Runnable listener;
    private final Map<Integer, byte[]> fetchedParts = new HashMap<>();

    private int requestedCount;
    private int submittedCount;
    private int loadedCount;

    private PartPipeline(
            PartAccess access,
            List<CheckpointManifest.Part> parts,
            int readAheadCount,
            BiConsumer<byte[], Runnable> loader,
            Runnable listener) {
        this.access = access;
        this.parts = parts;
        this.readAheadCount = readAheadCount;
        this.loader = loader;
        this.listener = listener;
    }

    /**
     * Loads {@code parts} and then runs {@code listener}.
     *
     * @param loader takes a part's bytes, and a callback to run on the event loop once it has loaded them
     */
    public static void loadParts(
            PartAccess access,
            List<CheckpointManifest.Part> parts,
            int readAheadCount,
            BiConsumer<byte[], Runnable> loader,
            Runnable listener) {
        new PartPipeline(access, parts, readAheadCount, loader, listener).fetchParts();
    }

    private void fetchParts() {
        if (loadedCount == parts.size()) {
            listener.run();
        }
        while (requestedCount < Math.min(parts.size(), loadedCount + readAheadCount)) {
            int index = requestedCount++;
            access.readPart(parts.get(index), bytes -> submitParts(index, bytes));
        }
    }

    private void submitParts(int index, byte[] bytes) {
        fetchedParts.put(index, bytes);
        for (byte[] next; (next = fetchedParts.remove(submittedCount)) != null; submittedCount++) {
            loader.accept(next, () -> {
                loadedCount++;
                fetchParts();
            });
        }
    }
}
