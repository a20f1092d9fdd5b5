package dev.lockstep.dataflow.table;

import com.google.common.primitives.Ints;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The numbers of trailing spaces that occur in the varchar columns of a set of primary keys. A bpchar equals a varchar with any
 * of them, so a lookup by one tries those that occur. It never forgets a padding, which costs only a lookup in vain.
 */
public final class KeyPaddings {
    private final ValuePool pool;
    private final int[] varcharIndexes;

    /** Data of a fixed width has one padding for each length. Both have an element for each varchar column. */
    private final Map<List<Integer>, Set<int[]>> paddingsByTrimmedLengths = new HashMap<>();

    /** The handles of all keys are in {@code pool}. */
    public KeyPaddings(TableDefinition table, ValuePool pool) {
        this.pool = pool;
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
        int[] padding = null;
        for (int index = 0; index < varcharIndexes.length; index++) {
            int spaceCount = countTrailingSpaces(key.applyAsLong(varcharIndexes[index]));
            if (spaceCount > 0) {
                padding = padding == null ? new int[varcharIndexes.length] : padding;
                padding[index] = spaceCount;
            }
        }
        if (padding != null) {
            paddingsByTrimmedLengths
                    .computeIfAbsent(listTrimmedLengths(key), _ -> new TreeSet<>(Arrays::compare))
                    .add(padding);
        }
    }

    /**
     * Returns {@code trimmedKey} and at least the added keys that differ from it only by trailing spaces. The order of any two
     * does not depend on the other added keys, so replicas agree on it.
     */
    public List<long[]> listPaddedKeys(long[] trimmedKey) {
        List<long[]> keys = new ArrayList<>(List.of(trimmedKey));
        for (int[] padding :
                paddingsByTrimmedLengths.getOrDefault(listTrimmedLengths(index -> trimmedKey[index]), Set.of())) {
            long[] key = trimmedKey.clone();
            for (int index = 0; index < padding.length; index++) {
                String text = TextWords.toString(key[varcharIndexes[index]], pool);
                key[varcharIndexes[index]] = TextWords.fromString(text + " ".repeat(padding[index]), pool);
            }
            keys.add(key);
        }
        return keys;
    }

    private List<Integer> listTrimmedLengths(IntToLongFunction key) {
        return Ints.asList(Arrays.stream(varcharIndexes)
                .mapToLong(key)
                .mapToInt(word ->
                        Words.isNullOrError(word) ? 0 : TextWords.getByteLength(word, pool) - countTrailingSpaces(word))
                .toArray());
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
