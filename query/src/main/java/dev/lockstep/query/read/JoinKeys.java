package dev.lockstep.query.read;

import dev.lockstep.core.DataType;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.WordComparator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** The values in one column of a scan: a list while they are few, and a Bloom filter of their hashes in any case. */
final class JoinKeys {
    private static final int MAX_LISTED_KEY_COUNT = 1024;
    private static final int MAX_LISTED_BYTES = 256 << 10;
    private static final int MAX_HASH_COUNT = 1 << 17;
    private static final int FILTER_WORD_COUNT = 1 << 20;
    private static final int BIT_INDEX_BITS = 6;

    private final ValuePool listPool = new ValuePool();
    private final LongSet listedWords = new LongOpenHashSet();

    /** The filter replaces this set when that has grown to half its size. */
    private LongSet hashes = new LongOpenHashSet();

    private long[] filterWords = {};
    private boolean isListed = true;

    void addWords(long[] words, int count, ValuePool pool) {
        for (int index = 0; index < count; index++) {
            if (isListed) {
                addListedWord(words[index], pool);
            }
            addHash(Hashing.combine(Hashing.SEED, pool.hash(words[index])));
        }
    }

    /** An error could match anything. */
    boolean mayMatch(long word, ValuePool pool) {
        long hash = Hashing.combine(Hashing.SEED, pool.hash(word));
        return Words.isError(word)
                || (filterWords.length == 0
                        ? hashes.contains(hash)
                        : (~filterWords[getWordIndex(hash)] & getBits(hash)) == 0);
    }

    /** Returns the condition that {@code column} has one of the values, or true if they are too many. */
    Expression createCondition(ColumnReference column) {
        if (!isListed || !WordComparator.forType(column.type()).isEqualityIdentity()) {
            return Expressions.TRUE;
        }
        return Expressions.or(listedWords
                .longStream()
                .mapToObj(word -> word == Words.NULL
                        ? Expressions.isNull(column)
                        : new Expression.Call(
                                ScalarFunction.EQUAL,
                                List.of(
                                        column,
                                        new Expression.Literal(
                                                Values.toObject(word, column.type(), listPool), column.type())),
                                DataType.BOOLEAN))
                .toList());
    }

    long getSizeBytes() {
        return listPool.getSizeBytes() + (4L * hashes.size() + filterWords.length) * Long.BYTES;
    }

    private void addListedWord(long word, ValuePool pool) {
        isListed = !Words.isError(word)
                && (!Words.isHandle(word) || listPool.getSizeBytes() + pool.getByteCount(word) <= MAX_LISTED_BYTES);
        if (isListed) {
            listedWords.add(listPool.importWord(word, pool));
            isListed = listedWords.size() <= MAX_LISTED_KEY_COUNT;
        }
    }

    private void addHash(long hash) {
        if (filterWords.length > 0) {
            filterWords[getWordIndex(hash)] |= getBits(hash);
        } else if (hashes.add(hash) && hashes.size() > MAX_HASH_COUNT) {
            filterWords = new long[FILTER_WORD_COUNT];
            hashes.forEach((long earlier) -> addHash(earlier));
            hashes = LongSet.of();
        }
    }

    private static int getWordIndex(long hash) {
        return Hashing.getRangeIndex(hash, FILTER_WORD_COUNT);
    }

    private static long getBits(long hash) {
        return 1L << hash | 1L << (hash >>> BIT_INDEX_BITS) | 1L << (hash >>> (2 * BIT_INDEX_BITS));
    }
}
