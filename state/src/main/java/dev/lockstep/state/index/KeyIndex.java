package dev.lockstep.state.index;

import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A unique index on the first {@code width} words of the rows of a {@link RowStorage}.
 *
 * <p>A lookup misses the cache twice, on the slot and on the row. {@link #findBlock} runs each of these steps over a
 * whole block of keys in a loop without unpredictable branches, so that the misses of different keys overlap.
 */
public final class KeyIndex {
    /** The most keys per {@link #findBlock}; their cache lines fit the first-level cache. */
    public static final int BLOCK_SIZE = 256;

    private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MULTIPLIER = 0xD6E8FEB86659FD93L;

    private final HashIndex slots;
    private final RowStorage storage;
    private final ValuePool pool;
    private final ProbeBuffers buffers;
    private final int width;
    private final long seed;
    private final long[] keyBuffer;
    private final IntPredicate matchesProbeKey = this::hasProbeKey;
    private long[] probeKey;
    private @Nullable SmallKeyCache smallKeys;

    /**
     * @param seed differs between tables, because copying one table into another in hash order would otherwise build
     *     one long probe run
     */
    public KeyIndex(
            Allocator allocator, ValuePool pool, ProbeBuffers buffers, RowStorage storage, int width, long seed) {
        this.slots = new HashIndex(allocator);
        this.storage = storage;
        this.pool = pool;
        this.buffers = buffers;
        this.width = width;
        this.seed = seed;
        this.keyBuffer = new long[width];
        this.probeKey = keyBuffer;
    }

    /** Turns the {@link SmallKeyCache} on. Entries must then be added and removed through this class, not its slots. */
    public void cacheSmallKeys() {
        smallKeys = width == 1 ? new SmallKeyCache(buffers.smallKeyBudget) : null;
    }

    /** Frees the slots and the {@link SmallKeyCache}. */
    public void free() {
        slots.free();
        if (smallKeys != null) {
            smallKeys.clear();
        }
    }

    public HashIndex getSlots() {
        return slots;
    }

    public int hashKey(long[] key) {
        long state = seed;
        for (int column = 0; column < width; column++) {
            state = mix(state, key[column]);
        }
        return finish(state);
    }

    public int hashRow(int row) {
        return hashKey(loadKey(row));
    }

    /** Returns the row with this key, or -1. */
    public int find(int hash, long[] key) {
        probeKey = key;
        return slots.find(hash, matchesProbeKey);
    }

    /** Returns the row with this key, or else indexes the key as that of {@code newRow} and returns -1. */
    public int insertIfAbsent(int hash, long[] key, int newRow) {
        probeKey = key;
        int row = slots.insertIfAbsent(hash, newRow, matchesProbeKey);
        if (smallKeys != null && row < 0) {
            smallKeys.invalidate(key[0]);
        }
        return row;
    }

    /** Indexes the first {@code count} of {@code rows}, whose keys must be distinct and absent. */
    public void insertAll(int[] hashes, int[] rows, int count) {
        slots.insertAll(hashes, rows, count);
        if (smallKeys != null) {
            smallKeys.clear();
        }
    }

    public void remove(int hash, int row) {
        slots.remove(hash, row);
        if (smallKeys != null) {
            smallKeys.invalidate(loadKey(row)[0]);
        }
    }

    /** Returns the hashes of a block of keys, in the shared buffer, after loading their slots into the cache. */
    public int[] prefetchSlots(long[][] keyColumns, int from, int to) {
        int[] hashes = hashBlock(keyColumns, from, to);
        slots.prefetchSlots(hashes, to - from, buffers);
        return hashes;
    }

    /**
     * Sets {@code rows[from..to)} to a row with each hash, or -1, loads those rows into the cache, and leaves their
     * addresses in the shared buffer.
     */
    public void findCandidates(int[] hashes, int[] rows, int from, int to) {
        slots.findFirstAll(hashes, rows, from, to, buffers);
        prefetchRows(rows, from, to);
    }

    private void prefetchRows(int[] rows, int from, int to) {
        storage.cacheRows(rows, from, to, buffers);
        storage.prefetchRows(rows, from, to, buffers);
    }

    /** Returns the hashes of a block of rows' keys, in a shared buffer, after loading the rows into the cache. */
    public int[] hashRows(int[] rows, int from, int to) {
        storage.prefetchRows(rows, from, to, buffers);
        int count = to - from;
        long[] states = buffers.words;
        Arrays.fill(states, 0, count, seed);
        for (int column = 0; column < width; column++) {
            for (int index = 0; index < count; index++) {
                states[index] = mix(states[index], Memory.getWord(buffers.addresses[index], column));
            }
        }
        return finishAll(states, count);
    }

    /** Returns the key of {@code row} in a buffer that the next call reuses. */
    long[] loadKey(int row) {
        long address = storage.getAddress(row);
        for (int column = 0; column < width; column++) {
            keyBuffer[column] = Memory.getWord(address, column);
        }
        return keyBuffer;
    }

    /** Returns the key at {@code index} of the columns in a buffer that the next call reuses. */
    public long[] gatherKey(long[][] keyColumns, int index) {
        for (int column = 0; column < width; column++) {
            keyBuffer[column] = keyColumns[column][index];
        }
        return keyBuffer;
    }

    /** Returns the hashes of the keys from {@code from} to {@code to}, in a shared buffer that starts at index 0. */
    private int[] hashBlock(long[][] keyColumns, int from, int to) {
        int count = to - from;
        long[] states = buffers.words;
        Arrays.fill(states, 0, count, seed);
        for (int column = 0; column < width; column++) {
            long[] words = keyColumns[column];
            if (from > 0 || !Handles.areInline(words, 0, to)) {
                words = buffers.columnHashes;
                buffers.handles.hashAll(keyColumns[column], from, to, words, pool);
            }
            for (int index = 0; index < count; index++) {
                states[index] = mixHash(states[index], words[index]);
            }
        }
        return finishAll(states, count);
    }

    /**
     * Sets {@code rows[from..to)} to the rows of the keys, or -1, and returns the number of absent keys. The shared buffer
     * then holds the rows' addresses, some valid one for an absent key, and if any key is absent the keys' hashes.
     */
    public int findBlock(long[][] keyColumns, int from, int to, int[] rows) {
        if (smallKeys != null && smallKeys.tryFindAll(keyColumns[0], from, to, rows)) {
            int absentCount = countAbsent(rows, from, to);
            if (absentCount > 0) {
                hashBlock(keyColumns, from, to);
            }
            prefetchRows(rows, from, to);
            return absentCount;
        }
        int[] hashes = hashBlock(keyColumns, from, to);
        findCandidates(hashes, rows, from, to);

        for (int column = 0; column < width; column++) {
            verifyCandidates(keyColumns, column, from, to, hashes, rows);
        }
        if (smallKeys != null) {
            smallKeys.putAll(keyColumns[0], from, to, rows);
        }
        return countAbsent(rows, from, to);
    }

    private static int countAbsent(int[] rows, int from, int to) {
        int absentCount = 0;
        for (int index = from; index < to; index++) {
            absentCount += rows[index] >>> (Integer.SIZE - 1);
        }
        return absentCount;
    }

    /** Sets the first {@code count} of {@code rows} to the rows of the keys, or -1. */
    public void findAll(long[][] keyColumns, int count, int[] rows) {
        for (int from = 0; from < count; from += BLOCK_SIZE) {
            int to = Math.min(count, from + BLOCK_SIZE);
            findBlock(keyColumns, from, to, rows);
        }
    }

    /** Looks up again each key that differs from its candidate in a column, which takes a collision of 32-bit hashes. */
    private void verifyCandidates(long[][] keyColumns, int column, int from, int to, int[] hashes, int[] rows) {
        long[] addresses = buffers.addresses;
        for (int index = findMismatch(keyColumns[column], column, from, from, to, rows);
                index < to;
                index = findMismatch(keyColumns[column], column, from, index + 1, to, rows)) {
            rows[index] = find(hashes[index - from], gatherKey(keyColumns, index));
            addresses[index - from] = storage.getAddress(Math.max(0, rows[index]));
        }
    }

    /** Returns the first index from {@code start} on whose candidate exists and lacks its word, or {@code to}. */
    private int findMismatch(long[] words, int column, int from, int start, int to, int[] rows) {
        long[] addresses = buffers.addresses;
        for (int index = start; index < to; index++) {
            long difference = Memory.getWord(addresses[index - from], column) ^ words[index];
            if ((difference & ~(rows[index] >> (Integer.SIZE - 1))) != 0) {
                return index;
            }
        }
        return to;
    }

    private boolean hasProbeKey(int row) {
        long address = storage.getAddress(row);
        for (int column = 0; column < width; column++) {
            if (Memory.getWord(address, column) != probeKey[column]) {
                return false;
            }
        }
        return true;
    }

    private long mix(long state, long word) {
        return mixHash(state, pool.hash(word));
    }

    private static long mixHash(long state, long wordHash) {
        long product = (state ^ wordHash) * FIRST_MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }

    private int[] finishAll(long[] states, int count) {
        int[] hashes = buffers.hashes;
        for (int index = 0; index < count; index++) {
            hashes[index] = finish(states[index]);
        }
        return hashes;
    }

    private static int finish(long state) {
        return (int) ((state * SECOND_MULTIPLIER) >>> Integer.SIZE);
    }
}
