package dev.lockstep.dataflow.write;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongBigArrayBigList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OverlayRow}s of one table, packed into words and indexed by key. Entries are numbered in the order of their
 * creation, and retain their handles. An entry is
 *
 * <pre>
 * | writer number, statement index | applied rule count, is present | key | other columns, if they are kept |
 * </pre>
 */
final class OverlayStore {
    static final int ABSENT = -1;

    private static final int STATE_WIDTH = 2;
    private static final int PREVIOUS_VERSION_OVERHEAD_BYTES = 32;

    private final ValuePool pool;
    private final int keyWidth;
    private final int[] tableColumns;
    private final long[] probeKey;
    private final LongBigArrayBigList words = new LongBigArrayBigList();
    private final Int2ObjectOpenHashMap<long[]> previousVersions = new Int2ObjectOpenHashMap<>();
    private final List<@Nullable TransactionEvaluation> writers = new ArrayList<>();
    private final IdentityHashMap<@Nullable TransactionEvaluation, Integer> writerNumbers = new IdentityHashMap<>();

    /** Open addressing; a slot holds an entry's number plus 1. */
    private int[] slots = new int[16];

    private int entryCount;

    OverlayStore(TableDefinition table, boolean keepsValues, ValuePool pool) {
        this.pool = pool;
        List<Integer> key = table.primaryKey();
        keyWidth = key.size();
        probeKey = new long[keyWidth];
        IntStream others =
                IntStream.range(0, keepsValues ? table.columns().size() : 0).filter(column -> !key.contains(column));
        tableColumns = Ints.concat(Ints.toArray(key), others.toArray());
        getWriterNumber(null);
    }

    int getEntryCount() {
        return entryCount;
    }

    long getSizeBytes() {
        return Long.BYTES * words.size64()
                + (long) Integer.BYTES * slots.length
                + previousVersions.size() * ((long) Long.BYTES * tableColumns.length + PREVIOUS_VERSION_OVERHEAD_BYTES);
    }

    /** Returns the entry with the key of {@code row}, or {@link #ABSENT}. */
    int findEntry(OverlayRow row) {
        for (int column = 0; column < keyWidth; column++) {
            probeKey[column] = row.words[tableColumns[column]];
        }
        return slots[findSlot()] - 1;
    }

    /** Returns the entry of the key at {@code row} of {@code keys}. A new entry is an absent row. */
    int findOrAddEntry(Batch keys, int row) {
        if (entryCount >= slots.length / 2) {
            growIndex();
        }
        for (int column = 0; column < keyWidth; column++) {
            probeKey[column] = keys.getWord(column, row);
        }
        int slot = findSlot();
        if (slots[slot] == 0) {
            long keyOffset = getOffset(addEntry()) + STATE_WIDTH;
            slots[slot] = entryCount;
            for (int column = 0; column < keyWidth; column++) {
                words.set(keyOffset + column, probeKey[column]);
                pool.retain(probeKey[column]);
            }
        }
        return slots[slot] - 1;
    }

    /** Adds an absent row that no key finds. */
    int addEntry() {
        for (int index = 0; index < STATE_WIDTH + tableColumns.length; index++) {
            words.add(0);
        }
        return entryCount++;
    }

    void loadRow(int entry, OverlayRow row) {
        long offset = getOffset(entry);
        long writerWord = words.getLong(offset++);
        long stateWord = words.getLong(offset++);
        row.writer = writers.get((int) (writerWord >>> Integer.SIZE));
        row.writerStatementIndex = (int) writerWord;
        row.appliedRuleCount = (int) (stateWord >>> 1);
        row.isPresent = (stateWord & 1) != 0;
        row.previousWords = previousVersions.get(entry);
        Arrays.fill(row.words, 0, row.width, Words.NULL);
        for (int column : tableColumns) {
            row.words[column] = words.getLong(offset++);
        }
    }

    void storeRow(int entry, OverlayRow row) {
        long offset = getOffset(entry);
        words.set(offset, (long) getWriterNumber(row.writer) << Integer.SIZE | row.writerStatementIndex);
        words.set(offset + 1, (long) row.appliedRuleCount << 1 | (row.isPresent ? 1 : 0));
        for (int index = keyWidth; index < tableColumns.length; index++) {
            long word = row.words[tableColumns[index]];
            pool.retain(word);
            pool.release(words.set(offset + STATE_WIDTH + index, word));
        }
        long[] version = row.previousWords;
        long[] replaced = version == null ? previousVersions.remove(entry) : previousVersions.put(entry, version);
        for (int column = 0; version != replaced && column < row.width; column++) {
            pool.retain(version == null ? Words.NULL : version[column]);
            pool.release(replaced == null ? Words.NULL : replaced[column]);
        }
    }

    private int getWriterNumber(@Nullable TransactionEvaluation writer) {
        Integer number = writerNumbers.get(writer);
        if (number == null) {
            number = writers.size();
            writers.add(writer);
            writerNumbers.put(writer, number);
        }
        return number;
    }

    private void growIndex() {
        slots = new int[2 * slots.length];
        for (int entry = 0; entry < entryCount; entry++) {
            for (int column = 0; column < keyWidth; column++) {
                probeKey[column] = getKeyWord(entry, column);
            }
            slots[findSlot()] = entry + 1;
        }
    }

    /** Returns the slot that has {@link #probeKey}, or the empty slot for it. */
    private int findSlot() {
        long hash = Hashing.SEED;
        for (long word : probeKey) {
            hash = Hashing.combine(hash, word);
        }
        int slot = (int) hash & (slots.length - 1);
        while (slots[slot] != 0 && !hasProbeKey(slots[slot] - 1)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private boolean hasProbeKey(int entry) {
        int column = 0;
        while (column < keyWidth && getKeyWord(entry, column) == probeKey[column]) {
            column++;
        }
        return column == keyWidth;
    }

    private long getKeyWord(int entry, int column) {
        return words.getLong(getOffset(entry) + STATE_WIDTH + column);
    }

    private long getOffset(int entry) {
        return (long) entry * (STATE_WIDTH + tableColumns.length);
    }
}
