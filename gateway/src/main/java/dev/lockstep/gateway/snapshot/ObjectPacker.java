package dev.lockstep.gateway.snapshot;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.dataflow.read.Extent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** Concatenates byte arrays into objects of about 1 MB, so that small relations share them. */
final class ObjectPacker {
    private static final int TARGET_OBJECT_BYTES = 1 << 20;

    private final ByteWriter writer = new ByteWriter();
    private final Deque<byte[]> sealedObjects = new ArrayDeque<>();
    private int objectIndex;

    ObjectPacker(int firstObjectIndex) {
        this.objectIndex = firstObjectIndex;
    }

    Extent appendBytes(byte[] bytes) {
        if (writer.getSize() >= TARGET_OBJECT_BYTES) {
            sealObject();
        }
        Extent extent = new Extent(objectIndex, writer.getSize(), bytes.length);
        writer.writeRaw(bytes);
        return extent;
    }

    void sealObject() {
        sealedObjects.add(writer.toByteArray());
        writer.clear();
        objectIndex++;
    }

    /** Removes and returns up to {@code maxCount} of the sealed objects, in order. */
    List<byte[]> takeObjects(int maxCount) {
        return Stream.generate(sealedObjects::remove)
                .limit(Math.min(maxCount, sealedObjects.size()))
                .toList();
    }
}
