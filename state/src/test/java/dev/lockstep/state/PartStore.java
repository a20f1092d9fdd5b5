package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.PartSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Keeps the parts of checkpoints in memory. */
public final class PartStore {
    private final Set<ByteBuffer> deletedKeys = new HashSet<>();
    private int readCount;
    private final List<byte[]> parts = new ArrayList<>();

    /** Returns all parts in the order written. */
    public List<byte[]> getParts() {
        return parts;
    }

    public byte[] readPart(CheckpointManifest.Part part) {
        return parts.get(Ints.fromByteArray(part.locator()));
    }

    /** Returns the number of reads through any {@linkplain #createSource source}. */
    public int getReadCount() {
        return readCount;
    }

    /** Makes the parts that {@code manifest} does not list unreadable for the sources. */
    public void retainParts(CheckpointManifest manifest) {
        IntStream.range(0, parts.size()).forEach(index -> deletedKeys.add(ByteBuffer.wrap(Ints.toByteArray(index))));
        deletedKeys.removeAll(manifest.collectPartKeys());
    }

    public PartSource createSource(long minOffloadBytes) {
        return new PartSource() {
            @Override
            public long getMinOffloadBytes() {
                return minOffloadBytes;
            }

            @Override
            public Read startRead(CheckpointManifest.Part part, int offset, int length, Predicate<byte[]> isValid) {
                readCount++;
                byte[] bytes = Arrays.copyOfRange(readPart(part), offset, offset + length);
                assertThat(isValid.test(bytes) && !deletedKeys.contains(part.getKey()))
                        .isTrue();
                bytes[length / 2] ^= 1;
                assertThat(isValid.test(bytes)).isFalse();
                bytes[length / 2] ^= 1;
                return () -> bytes;
            }
        };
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
