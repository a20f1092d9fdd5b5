package dev.lockstep.dataflow.write;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.PoolMemory;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WordArray;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.table.KeyPaddings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OverlayRow}s of one table, packed into words and indexed by key. Entries are numbered in the order of their
 * creation, and retain their handles. An entry is
 *
 * <pre>
 * | writer number, statement index | applied rule count, was present, is present | key | other columns | their previous version |
 * </pre>
 *
 * The other columns are there only if they are kept.
 */
final class OverlayStore {
    static final int ABSENT = -1;

    private static final int STATE_WIDTH = 2;
    private static final int INITIAL_SLOT_COUNT = 32;

    private final ValuePool pool;
    private final int keyWidth;
    private final int[] tableColumns;
    private final long[] probeKey;
    private final int valueWidth;
    private final WordArray words;
    private final List<@Nullable TransactionEvaluation> writers = new ArrayList<>();
    private final IdentityHashMap<@Nullable TransactionEvaluation, Integer> writerNumbers = new IdentityHashMap<>();

    /** Open addressing; a slot holds an entry's number plus 1. */
    private final WordArray slots;

    private int slotCount = INITIAL_SLOT_COUNT;

    private int entryCount;

    private final KeyPaddings paddings;

    /** The number of leading entries whose keys {@link #paddings} has. */
    private int paddedEntryCount;

    OverlayStore(TableDefinition table, boolean keepsValues, ValuePool pool, PoolMemory memory) {
        this.pool = pool;
        List<Integer> key = table.primaryKey();
        keyWidth = key.size();
        probeKey = new long[keyWidth];
        IntStream others =
                IntStream.range(0, keepsValues ? table.columns().size() : 0).filter(column -> !key.contains(column));
        tableColumns = Ints.concat(Ints.toArray(key), others.toArray());
        valueWidth = tableColumns.length - keyWidth;
        paddings = new KeyPaddings(table, pool, () -> new WordArray(memory));
        words = new WordArray(memory);
        slots = new WordArray(memory);
        slots.ensureCapacity(slotCount);
        getWriterNumber(null);
    }

    int getEntryCount() {
        return entryCount;
    }

    long getSizeBytes() {
        return words.getSizeBytes() + slots.getSizeBytes();
    }

    /** Returns the entry with the key of {@code row}, or {@link #ABSENT}. */
    int findEntry(OverlayRow row) {
        for (int column = 0; column < keyWidth; column++) {
            probeKey[column] = row.words[tableColumns[column]];
        }
        return getEntry(findSlot());
    }

    /** Returns the entries whose key is {@code trimmedKey} after its varchar columns lose their trailing spaces. */
    int[] findPaddedEntries(long[] trimmedKey) {
        while (paddedEntryCount < entryCount) {
            int entry = paddedEntryCount++;
            paddings.addKey(column -> getKeyWord(entry, column));
        }
        return paddings.listPaddedKeys(trimmedKey).stream()
                .mapToInt(key -> {
                    System.arraycopy(key, 0, probeKey, 0, keyWidth);
                    return getEntry(findSlot());
                })
                .filter(entry -> entry != ABSENT)
                .toArray();
    }

    /** Returns the entry of a key, given its word at each index. A new entry is an absent row. */
    int findOrAddEntry(IntToLongFunction key) {
        if (entryCount >= slotCount / 2) {
            growIndex();
        }
        for (int column = 0; column < keyWidth; column++) {
            probeKey[column] = key.applyAsLong(column);
        }
        int slot = findSlot();
        if (getEntry(slot) == ABSENT) {
            long keyOffset = getOffset(addEntry()) + STATE_WIDTH;
            slots.setWord(slot, entryCount);
            for (int column = 0; column < keyWidth; column++) {
                words.setWord(keyOffset + column, probeKey[column]);
                pool.retain(probeKey[column]);
            }
        }
        return getEntry(slot);
    }

    /** Adds an absent row that no key finds. */
    int addEntry() {
        words.ensureCapacity(getOffset(entryCount + 1));
        return entryCount++;
    }

    void loadRow(int entry, OverlayRow row) {
        long offset = getOffset(entry);
        long writerWord = words.getWord(offset++);
        long stateWord = words.getWord(offset++);
        row.writer = writers.get((int) (writerWord >>> Integer.SIZE));
        row.writerStatementIndex = (int) writerWord;
        row.appliedRuleCount = (int) (stateWord >>> 2);
        row.isPresent = (stateWord & 1) != 0;

        Arrays.fill(row.words, 0, row.width, Words.NULL);
        for (int column : tableColumns) {
            row.words[column] = words.getWord(offset++);
        }
        long[] previousWords = (stateWord & 2) == 0 ? null : Arrays.copyOf(row.words, row.width);
        for (int index = keyWidth; previousWords != null && index < tableColumns.length; index++) {
            previousWords[tableColumns[index]] = words.getWord(offset++);
        }
        row.previousWords = previousWords;
    }

    void storeRow(int entry, OverlayRow row) {
        long offset = getOffset(entry);
        words.setWord(offset, (long) getWriterNumber(row.writer) << Integer.SIZE | row.writerStatementIndex);
        long[] previousWords = row.previousWords;
        words.setWord(
                offset + 1,
                (long) row.appliedRuleCount << 2 | (previousWords == null ? 0 : 2) | (row.isPresent ? 1 : 0));
        for (int index = keyWidth; index < tableColumns.length; index++) {
            replaceWord(offset + STATE_WIDTH + index, row.words[tableColumns[index]]);
            replaceWord(
                    offset + STATE_WIDTH + valueWidth + index,
                    previousWords == null ? 0 : previousWords[tableColumns[index]]);
        }
    }

    private void replaceWord(long index, long word) {
        pool.retain(word);
        pool.release(words.getWord(index));
        words.setWord(index, word);
    }

    private int getEntry(int slot) {
        return (int) slots.getWord(slot) - 1;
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
        slotCount = Math.multiplyExact(2, slotCount);
        slots.free();
        slots.ensureCapacity(slotCount);
        for (int entry = 0; entry < entryCount; entry++) {
            for (int column = 0; column < keyWidth; column++) {
                probeKey[column] = getKeyWord(entry, column);
            }
            slots.setWord(findSlot(), entry + 1L);
        }
    }

    /** Returns the slot that has {@link #probeKey}, or the empty slot for it. */
    private int findSlot() {
        long hash = Hashing.SEED;
        for (long word : probeKey) {
            hash = Hashing.combine(hash, word);
        }
        int slot = (int) hash & (slotCount - 1);
        while (getEntry(slot) != ABSENT && !hasProbeKey(getEntry(slot))) {
            slot = (slot + 1) & (slotCount - 1);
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
        return words.getWord(getOffset(entry) + STATE_WIDTH + column);
    }

    private long getOffset(int entry) {
        return (long) entry * (STATE_WIDTH + tableColumns.length + valueWidth);
    }
}
