package dev.lockstep.dataflow.codegen;

import dev.lockstep.core.ValuePool;
import java.util.Arrays;

/** The loop for any shape, without generated code: for rows too wide for one method. */
final class GenericConsolidationLoop extends ConsolidationLoop {
    private final int keyCount;
    private final int stride;

    GenericConsolidationLoop(int keyCount, int measureCount) {
        this.keyCount = keyCount;
        this.stride = keyCount + measureCount + 1;
    }

    @Override
    public int consolidateRows(long[] words, int from, int to, int[] slots, ValuePool pool) {
        int end = from;
        for (int row = from; row < to; row += stride) {
            System.arraycopy(words, row, words, end, stride);
            int offset = KeyHash.findOrInsert(slots, KeyHash.hashWords(words, end, keyCount), words, end, keyCount);
            if (offset == end) {
                end += stride;
                continue;
            }
            Arrays.stream(words, end, end + keyCount).forEach(pool::release);
            for (int column = keyCount; column < stride - 1; column++) {
                words[offset + column] = addRetained(words[offset + column], words[end + column], pool);
            }
            words[offset + stride - 1] += words[end + stride - 1];
        }
        return removeZeros(words, from, end, pool);
    }

    private int removeZeros(long[] words, int from, int to, ValuePool pool) {
        int end = from;
        for (int row = from; row < to; row += stride) {
            if (KeyHash.areZero(words, row + keyCount, row + stride)) {
                Arrays.stream(words, row, row + keyCount).forEach(pool::release);
            } else {
                System.arraycopy(words, row, words, end, stride);
                end += stride;
            }
        }
        return end;
    }
}
