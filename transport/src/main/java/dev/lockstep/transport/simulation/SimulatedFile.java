package dev.lockstep.transport.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's visible content, with an undo log of the modifications that have not been synced. */
final class SimulatedFile {
    /** The range at {@code offset} held {@code before} and received {@code after}. */
    private record Modification(int offset, byte[] before, byte[] after, int previousSize) {}

    private final List<Modification> unsynced = new ArrayList<>();
    private byte[] content;
    private int size;
    private boolean durable;

    SimulatedFile(byte[] content, boolean durable) {
        this.content = content;
        this.size = content.length;
        this.durable = durable;
    }

    int getSize() {
        return size;
    }

    byte[] read(long offset, int length) {
        return Arrays.copyOfRange(content, (int) Math.min(offset, size), (int) Math.min(offset + length, size));
    }

    void write(int offset, byte[] data) {
        unsynced.add(new Modification(offset, read(offset, data.length), data, size));
        storeBytes(offset, data, data.length);
    }

    void sync() {
        unsynced.clear();
        durable = true;
    }

    void flipBit(RandomGenerator random) {
        int index = random.nextInt(size);
        content[index] = (byte) (content[index] ^ (1 << random.nextInt(Byte.SIZE)));
    }

    /** Keeps, tears or drops each unsynced modification independently, and returns whether the file survives. */
    boolean loseUnsyncedWrites(RandomGenerator random) {
        for (Modification modification : unsynced.reversed()) {
            storeBytes(modification.offset, modification.before, modification.before.length);
            resize(modification.previousSize);
        }
        double survivalProbability = random.nextInt(3) * 0.45;
        for (Modification modification : unsynced) {
            if (random.nextDouble() >= survivalProbability) {
                continue;
            }
            int length = modification.after.length;
            storeBytes(
                    modification.offset,
                    modification.after,
                    random.nextInt(4) == 0 ? random.nextInt(length + 1) : length);
        }
        boolean survives = durable || random.nextBoolean();
        sync();
        return survives;
    }

    private void storeBytes(int offset, byte[] data, int length) {
        resize(Math.max(size, offset + length));
        System.arraycopy(data, 0, content, offset, length);
    }

    private void resize(int newSize) {
        if (newSize > content.length) {
            content = Arrays.copyOf(content, Math.max(newSize, 2 * content.length));
        } else if (newSize < size) {
            Arrays.fill(content, newSize, size, (byte) 0);
        }
        size = newSize;
    }
}
