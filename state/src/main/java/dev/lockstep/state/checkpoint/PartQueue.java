package dev.lockstep.state.checkpoint;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Parts to be loaded into a store: fetch {@link #getParts} and pass their bytes, in that order, on the store's thread. */
public final class PartQueue {
    private final List<Part> parts = new ArrayList<>();
    private final List<Consumer<ByteReader>> loaders = new ArrayList<>();
    private int loadedCount;

    public List<Part> getParts() {
        return List.copyOf(parts);
    }

    public boolean isComplete() {
        return loadedCount == parts.size();
    }

    /** Loads the next part. If the bytes are not that part's, it throws DATA_CORRUPTED and changes nothing. */
    public void acceptPart(byte[] bytes) {
        if (!parts.get(loadedCount).matches(bytes)) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "checkpoint part index=%d has a wrong size or checksum", loadedCount);
        }
        loaders.get(loadedCount++).accept(new ByteReader(bytes));
    }

    void add(Part part, Consumer<ByteReader> loader) {
        parts.add(part);
        loaders.add(loader);
    }
}
