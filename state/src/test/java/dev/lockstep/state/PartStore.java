package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.PartSource;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keeps the parts of checkpoints in memory. */
public final class PartStore {
    private final Set<ByteBuffer> deletedKeys = new HashSet<>();
    private int readCount;
    private int maxReadBytes;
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

    public int getMaxReadBytes() {
        return maxReadBytes;
    }

    /** Makes the parts that none of {@code manifests} lists unreadable for the sources, for good. */
    public void retainParts(Collection<CheckpointManifest> manifests) {
        Set<ByteBuffer> retainedKeys = manifests.stream()
                .flatMap(manifest -> manifest.getParts().stream())
                .map(CheckpointManifest.Part::getKey)
                .collect(Collectors.toSet());
        assertThat(Collections.disjoint(retainedKeys, deletedKeys)).isTrue();
        IntStream.range(0, parts.size()).forEach(index -> deletedKeys.add(ByteBuffer.wrap(Ints.toByteArray(index))));
        deletedKeys.removeAll(retainedKeys);
    }

    /** Returns an empty store that offloads its tables and logs from {@code minOffloadBytes} on. */
    public StateStore createStore(ShardRange range, long minOffloadBytes) {
        return new StateStore(
                new ValuePool(), MemoryBudget.createUnlimited(), createSource(minOffloadBytes), range.getHashes());
    }

    /** Fills the empty {@code store}, and returns it. */
    public StateStore restoreCheckpoint(StateStore store, ShardRange range, List<CheckpointManifest> manifests) {
        CheckpointRestorer restorer = new CheckpointRestorer(store, range, manifests);
        restorer.getParts().forEach(part -> restorer.acceptPart(readPart(part)));
        return store;
    }

    public PartSource createSource(long minOffloadBytes) {
        return new PartSource() {
            @Override
            public long getMinOffloadBytes() {
                return minOffloadBytes;
            }

            @Override
            public long getMinOwnChainBytes() {
                return Math.min(minOffloadBytes, DEFAULT_MIN_OWN_CHAIN_BYTES);
            }

            @Override
            public Read startRead(CheckpointManifest.Part part, int offset, int length, Predicate<byte[]> isValid) {
                readCount++;
                maxReadBytes = Math.max(maxReadBytes, length);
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
