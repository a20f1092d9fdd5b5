package dev.lockstep.core;

/**
 * Decodes chosen words of a column in the format of {@link ColumnCodec}. The others cost next to nothing, and their
 * values are not interned. The bytes are trusted. An instance holds scratch arrays, so one thread owns it.
 */
public final class ColumnGatherer {
    private final ColumnCodec codec = new ColumnCodec();
    private final int[] entryPositions = new int[256];
    private long[] inlineWords = new long[0];

    /** Moves the reader past a column of {@code count} words. */
    public void skipColumn(ByteReader reader, int count) {
        if (count == 0) {
            return;
        }
        int encoding = reader.readByte();
        switch (encoding) {
            case ColumnCodec.DICTIONARY -> {
                indexDictionary(reader);
                reader.skip(count);
            }
            case ColumnCodec.EXCEPTIONS -> {
                int exceptionCount = reader.readCount();
                skipColumn(reader, count - exceptionCount);
                for (int remaining = exceptionCount; remaining > 0; remaining--) {
                    if ((reader.readVarint() & 1) == 0) {
                        skipWord(reader);
                    }
                }
            }
            default -> {
                reader.readSignedVarint();
                reader.skip((long) count * encoding);
            }
        }
    }

    /**
     * Sets {@code words[i]} to the word at {@code indexes[i]} for each i below {@code indexCount}, and moves the reader
     * past the column. The indexes ascend, and {@code count} is positive.
     */
    public void gatherWords(ByteReader reader, int count, int[] indexes, int indexCount, long[] words, ValuePool pool) {
        int encoding = reader.readByte();
        switch (encoding) {
            case ColumnCodec.DICTIONARY -> gatherDictionary(reader, count, indexes, indexCount, words, pool);
            case ColumnCodec.EXCEPTIONS -> gatherExceptions(reader, count, indexes, indexCount, words, pool);
            default -> {
                long minimum = reader.readSignedVarint();
                int position = reader.skip((long) count * encoding);
                for (int target = 0; target < indexCount; target++) {
                    words[target] = minimum
                            + LittleEndian.getUnsigned(
                                    reader.getArray(), position + indexes[target] * encoding, encoding);
                }
            }
        }
    }

    private void gatherDictionary(
            ByteReader reader, int count, int[] indexes, int indexCount, long[] words, ValuePool pool) {
        indexDictionary(reader);
        byte[] bytes = reader.getArray();
        int codesPosition = reader.skip(count);
        for (int target = 0; target < indexCount; target++) {
            int position = entryPositions[bytes[codesPosition + indexes[target]] & 0xFF];
            words[target] = ColumnCodec.readWord(new ByteReader(bytes, position, codesPosition - position), pool);
        }
    }

    private void gatherExceptions(
            ByteReader reader, int count, int[] indexes, int indexCount, long[] words, ValuePool pool) {
        int exceptionCount = reader.readCount();
        if (inlineWords.length < count) {
            inlineWords = new long[2 * count];
        }
        codec.decode(reader, inlineWords, 0, count - exceptionCount, pool);
        int target = 0;
        int exceptionIndex = -1;
        for (int passedCount = 0; passedCount < exceptionCount; passedCount++) {
            int header = reader.readVarintAsInt();
            exceptionIndex += 1 + (header >>> 1);
            for (; target < indexCount && indexes[target] < exceptionIndex; target++) {
                words[target] = inlineWords[indexes[target] - passedCount];
            }
            boolean isNull = (header & 1) != 0;
            if (target < indexCount && indexes[target] == exceptionIndex) {
                words[target++] = isNull ? Words.NULL : ColumnCodec.readWord(reader, pool);
            } else if (!isNull) {
                skipWord(reader);
            }
        }
        for (; target < indexCount; target++) {
            words[target] = inlineWords[indexes[target] - exceptionCount];
        }
    }

    private void indexDictionary(ByteReader reader) {
        int size = reader.readByte();
        for (int code = 0; code < size; code++) {
            entryPositions[code] = reader.getPosition();
            skipWord(reader);
        }
    }

    private static void skipWord(ByteReader reader) {
        boolean isHandle = reader.readByte() == ColumnCodec.TAG_HANDLE;
        long value = reader.readVarint();
        if (isHandle) {
            reader.skip(value);
        }
    }
}
