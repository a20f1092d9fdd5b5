package dev.lockstep.state;

import com.google.common.primitives.Ints;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import java.util.ArrayList;
import java.util.List;

/** Keeps the parts of checkpoints in memory. */
public final class PartStore {
    private final List<byte[]> parts = new ArrayList<>();

    /** Returns all parts in the order written. */
    public List<byte[]> getParts() {
        return parts;
    }

    public byte[] readPart(CheckpointManifest.Part part) {
        return parts.get(Ints.fromByteArray(part.locator()));
    }

    /** Stores a checkpoint, and returns its manifest after encoding and decoding it. */
    public CheckpointManifest writeCheckpoint(CheckpointWriter writer, Runnable beforeEachSlice) {
        List<byte[]> locators = new ArrayList<>();
        while (!writer.isComplete()) {
            beforeEachSlice.run();
            for (byte[] part : writer.writeSlice()) {
                locators.add(Ints.toByteArray(parts.size()));
                parts.add(part);
            }
        }
        return CheckpointManifest.decode(writer.finish(locators).encode());
    }
}
