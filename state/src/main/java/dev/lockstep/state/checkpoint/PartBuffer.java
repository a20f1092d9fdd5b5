package dev.lockstep.state.checkpoint;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts one checkpoint's bytes into numbered parts, and remembers their sizes and checksums for the manifest. */
public final class PartBuffer {
    /** A part ends with the first block or chunk that reaches this size. */
    public static final int TARGET_PART_BYTES = 1 << 20;

    private final long timestamp;
    private final ByteWriter writer = new ByteWriter();
    private final List<Part> parts = new ArrayList<>();
    private List<byte[]> sealedParts = new ArrayList<>();
    private long sealedBytes;

    PartBuffer(long timestamp) {
        this.timestamp = timestamp;
    }

    public ByteWriter getWriter() {
        return writer;
    }

    boolean isEmpty() {
        return writer.getSize() == 0;
    }

    public boolean isFull() {
        return writer.getSize() >= TARGET_PART_BYTES;
    }

    public int getPartCount() {
        return parts.size();
    }

    /** Returns the bytes written so far, in all parts. */
    public long getTotalBytes() {
        return sealedBytes + writer.getSize();
    }

    /** Ends the current part, unless it is empty. */
    public void seal() {
        if (!isEmpty()) {
            sealPart(writer);
        }
    }

    /** Moves the bytes of {@code content} to a part with the next index. */
    public void sealPart(ByteWriter content) {
        byte[] bytes = content.toByteArray();
        content.clear();
        sealedParts.add(bytes);
        sealedBytes += bytes.length;
        parts.add(new Part(new byte[0], timestamp, bytes.length, Hashing.computeChecksum(bytes, 0, bytes.length)));
    }

    /** Returns the parts that were sealed since the last call. */
    List<byte[]> takeSealedParts() {
        List<byte[]> result = sealedParts;
        sealedParts = new ArrayList<>();
        return result;
    }

    List<Part> describeParts(int fromIndex, int toIndex, List<byte[]> locators) {
        return IntStream.range(fromIndex, toIndex)
                .mapToObj(index -> describePart(index, locators))
                .toList();
    }

    /** Returns a sealed part, which has no locator yet. */
    public Part getPart(int partIndex) {
        return parts.get(partIndex);
    }

    public Part describePart(int partIndex, List<byte[]> locators) {
        Part part = parts.get(partIndex);
        return new Part(locators.get(partIndex), timestamp, part.sizeBytes(), part.checksum());
    }
}
