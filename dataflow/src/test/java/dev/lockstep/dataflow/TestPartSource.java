package dev.lockstep.dataflow;

import com.google.common.primitives.Ints;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.PartSource;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Reads parts from a list, in which a locator is an index. Each read is pending the first time that it is polled. */
public final class TestPartSource implements PartSource {
    private final List<byte[]> parts;
    private final long minOffloadBytes;
    private int awaitedReadCount;

    public TestPartSource(List<byte[]> parts, long minOffloadBytes) {
        this.parts = parts;
        this.minOffloadBytes = minOffloadBytes;
    }

    public int getAwaitedReadCount() {
        return awaitedReadCount;
    }

    @Override
    public long getMinOffloadBytes() {
        return minOffloadBytes;
    }

    @Override
    public Read startRead(Part part, int offset, int length, Predicate<byte[]> isValid) {
        return new Read() {
            private int pollCount;

            @Override
            public byte[] getBytes() {
                awaitedReadCount++;
                return Arrays.copyOfRange(parts.get(Ints.fromByteArray(part.locator())), offset, offset + length);
            }

            @Override
            public boolean isDone() {
                return pollCount++ > 0;
            }
        };
    }
}
