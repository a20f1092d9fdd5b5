package dev.lockstep.dataflow.table;

import dev.lockstep.core.Hashing;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WordArray;
import dev.lockstep.core.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The numbers of trailing spaces that occur in the varchar columns of a set of primary keys. A bpchar equals a varchar with any
 * of them, so a lookup by one tries those that occur. It never forgets a padding, which costs only a lookup in vain.
 *
 * <p>A key of several columns can have a padding for each row, so they are in a hash table under the memory budget. An entry has a word
 * for each varchar column, with its trimmed length and its number of spaces, and then a link. The entry without spaces heads the list
 * of those with the same trimmed lengths. Entries are numbered from 1.
 */
public final class KeyPaddings {
    private static final int INITIAL_SLOT_COUNT = 32;
    private static final long LENGTH_MASK = -1L << Integer.SIZE;

    private final ValuePool pool;
    private final int[] varcharIndexes;

    private final WordArray entries;

    /** Open addressing; a slot holds an entry's number, or 0. */
    private final WordArray slots;

    private long entryCount;
    private long slotCount;

    /** The handles of all keys are in {@code pool}. */
    public KeyPaddings(TableDefinition table, ValuePool pool, Supplier<WordArray> arrayFactory) {
        this.pool = pool;
        entries = arrayFactory.get();
        slots = arrayFactory.get();
        varcharIndexes = IntStream.range(0, table.primaryKey().size())
                .filter(index -> table.columns()
                                .get(table.primaryKey().get(index))
                                .type()
                                .kind()
                        == TypeKind.VARCHAR)
                .toArray();
    }

    boolean hasVarcharColumn() {
        return varcharIndexes.length > 0;
    }

    /** Adds a key, given its word at each index of the primary key. */
    public void addKey(IntToLongFunction key) {
        for (int index : varcharIndexes) {
            if (countTrailingSpaces(key.applyAsLong(index)) > 0) {
                addPadding(encodeLengths(key));
                return;
            }
        }
    }

    /**
     * Returns {@code trimmedKey} and at least the added keys that differ from it only by trailing spaces. The order of any two
     * does not depend on the other added keys, so replicas agree on it.
     */
    public List<long[]> listPaddedKeys(long[] trimmedKey) {
        List<long[]> keys = new ArrayList<>(List.of(trimmedKey));
        for (int[] padding : listPaddings(trimmedKey)) {
            long[] key = trimmedKey.clone();
            for (int index = 0; index < padding.length; index++) {
                String text = TextWords.toString(key[varcharIndexes[index]], pool);
                key[varcharIndexes[index]] = TextWords.fromString(text + " ".repeat(padding[index]), pool);
            }
            keys.add(key);
        }
        return keys;
    }

    /** Removes all keys and frees their memory. */
    void freeMemory() {
        entries.free();
        slots.free();
        entryCount = 0;
        slotCount = 0;
    }

    private List<int[]> listPaddings(long[] trimmedKey) {
        List<int[]> paddings = new ArrayList<>();
        long head = findEntry(clearSpaceCounts(encodeLengths(index -> trimmedKey[index])));
        for (long entry = head == 0 ? 0 : getNextEntry(head); entry != 0; entry = getNextEntry(entry)) {
            paddings.add(
                    Arrays.stream(readEntry(entry)).mapToInt(word -> (int) word).toArray());
        }
        paddings.sort(Arrays::compare);
        return paddings;
    }

    private void addPadding(long[] lengths) {
        if (findEntry(lengths) == 0) {
            long[] trimmedLengths = clearSpaceCounts(lengths);
            long head = findEntry(trimmedLengths);
            head = head != 0 ? head : addEntry(trimmedLengths, 0);
            entries.setWord(getLinkIndex(head), addEntry(lengths, getNextEntry(head)));
        }
    }

    /** Returns 0 if there is no entry with {@code lengths}. */
    private long findEntry(long[] lengths) {
        return entryCount == 0 ? 0 : slots.getWord(findSlot(lengths));
    }

    private long addEntry(long[] lengths, long nextEntry) {
        if (entryCount >= slotCount / 2) {
            growIndex();
        }
        long entry = ++entryCount;
        long linkIndex = getLinkIndex(entry);
        entries.ensureCapacity(linkIndex + 1);
        for (int index = 0; index < lengths.length; index++) {
            entries.setWord(linkIndex - lengths.length + index, lengths[index]);
        }
        entries.setWord(linkIndex, nextEntry);
        slots.setWord(findSlot(lengths), entry);
        return entry;
    }

    private void growIndex() {
        slotCount = Math.max(INITIAL_SLOT_COUNT, 2 * slotCount);
        slots.free();
        slots.ensureCapacity(slotCount);
        for (long entry = 1; entry <= entryCount; entry++) {
            slots.setWord(findSlot(readEntry(entry)), entry);
        }
    }

    private long findSlot(long[] lengths) {
        long slot = Arrays.stream(lengths).reduce(Hashing.SEED, Hashing::combine) & (slotCount - 1);
        while (slots.getWord(slot) != 0 && !Arrays.equals(readEntry(slots.getWord(slot)), lengths)) {
            slot = (slot + 1) & (slotCount - 1);
        }
        return slot;
    }

    private long[] readEntry(long entry) {
        long[] lengths = new long[varcharIndexes.length];
        Arrays.setAll(lengths, index -> entries.getWord(getLinkIndex(entry) - lengths.length + index));
        return lengths;
    }

    private long getNextEntry(long entry) {
        return entries.getWord(getLinkIndex(entry));
    }

    private long getLinkIndex(long entry) {
        return entry * (varcharIndexes.length + 1) - 1;
    }

    private long[] encodeLengths(IntToLongFunction key) {
        long[] lengths = new long[varcharIndexes.length];
        for (int index = 0; index < lengths.length; index++) {
            long word = key.applyAsLong(varcharIndexes[index]);
            int spaceCount = countTrailingSpaces(word);
            long trimmedLength = Words.isNullOrError(word) ? 0 : TextWords.getByteLength(word, pool) - spaceCount;
            lengths[index] = (trimmedLength << Integer.SIZE) | spaceCount;
        }
        return lengths;
    }

    private static long[] clearSpaceCounts(long[] lengths) {
        return Arrays.stream(lengths).map(word -> word & LENGTH_MASK).toArray();
    }

    private int countTrailingSpaces(long word) {
        if (Words.isNullOrError(word)) {
            return 0;
        }
        byte[] bytes = TextWords.toUtf8(word, pool);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == ' ') {
            length--;
        }
        return bytes.length - length;
    }
}
