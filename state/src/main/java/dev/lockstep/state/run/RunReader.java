package dev.lockstep.state.run;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.checkpoint.PartSource;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads ranges of positions from the runs of one table. The reads of all runs overlap. */
public final class RunReader {
    private static final int MAX_READ_BYTES = 128 << 10;
    private static final int MAX_READ_AHEAD_BYTES = 512 << 10;

    private final TableLayout layout;
    private final ValuePool pool;
    private final BlockIndexCache indexes;
    private final BlockCodec codec = new BlockCodec();
    private final long[][] columns;
    private final LongValueReader values;
    private int[] selectedRows = new int[0];

    /** The last read of each run, if the reader is sequential. */
    private @Nullable IdentityHashMap<Run, BlockRead> lastReads;

    /** Consecutive blocks of one part. */
    private final class BlockRead {
        final Run run;
        final RunPart part;
        final BlockIndex index;
        final int fromBlock;
        int toBlock;
        PartSource.@Nullable Read read;

        /** The first block of {@link #read}, which may have more than these blocks. */
        int firstReadBlock;

        BlockRead(Run run, RunPart part, BlockIndex index, int fromBlock) {
            this.run = run;
            this.part = part;
            this.index = index;
            this.fromBlock = fromBlock;
            this.toBlock = fromBlock;
            this.firstReadBlock = fromBlock;
        }

        int getSizeBytes() {
            return index.getOffset(toBlock) - index.getOffset(fromBlock);
        }

        PartSource.Read startRead() {
            if (read == null) {
                BlockRead source = lastReads == null ? this : lastReads.compute(run, (_, last) -> coverBlocks(last));
                if (source.read == null) {
                    source.read = indexes.startBlockRead(part, index, source.fromBlock, source.toBlock);
                }
                read = source.read;
                firstReadBlock = source.fromBlock;
            }
            return read;
        }

        /** Returns {@code last} if it has these blocks, or else a read of them and of the following ones. */
        private BlockRead coverBlocks(@Nullable BlockRead last) {
            if (last != null && last.part.equals(part) && last.fromBlock <= fromBlock && last.toBlock >= toBlock) {
                return last;
            }
            BlockRead extended = new BlockRead(run, part, index, fromBlock);
            extended.toBlock = toBlock;
            while (extended.toBlock < index.getBlockCount() && extended.getSizeBytes() < MAX_READ_BYTES) {
                extended.toBlock++;
            }
            return extended;
        }
    }

    /** The blocks that may have rows in a range of positions. */
    public final class RangeRead {
        private final long fromPosition;
        private final long toPosition;
        private final Queue<BlockRead> blocks = new ArrayDeque<>();

        private RangeRead(long fromPosition, long toPosition) {
            this.fromPosition = fromPosition;
            this.toPosition = toPosition;
        }

        public int getBlockCount() {
            return blocks.stream()
                    .mapToInt(read -> read.toBlock - read.fromBlock)
                    .sum();
        }

        public long getToPosition() {
            return toPosition;
        }

        /** Starts reading the first blocks, and returns whether those have arrived. */
        public boolean startReads() {
            int sizeBytes = 0;
            boolean isDone = true;
            for (Iterator<BlockRead> reads = blocks.iterator(); reads.hasNext() && sizeBytes < MAX_READ_AHEAD_BYTES; ) {
                BlockRead read = reads.next();
                isDone &= read.startRead().isDone();
                sizeBytes += read.getSizeBytes();
            }
            return isDone;
        }

        /** Appends the range's rows to {@code rows}. */
        public void readRows(RowList rows) {
            readRows(new long[0], rows);
        }

        /** Appends the range's rows that start with {@code keyPrefix}. */
        public void readRows(long[] keyPrefix, RowList rows) {
            while (!blocks.isEmpty()) {
                startReads();
                BlockRead read = blocks.remove();
                byte[] bytes = read.startRead().getBytes();
                for (int block = read.fromBlock; block < read.toBlock; block++) {
                    int offset = read.index.getOffset(block) - read.index.getOffset(read.firstReadBlock);
                    int count = decodeBlock(read.run, new ByteReader(bytes, offset, bytes.length - offset), keyPrefix);
                    appendRows(read, block, count, rows);
                }
            }
        }

        private void appendRows(BlockRead read, int block, int selectedCount, RowList rows) {
            long from = Math.max(fromPosition, read.run.fromPosition());
            long to = Math.min(toPosition, read.run.toPosition());
            long blockEnd = read.index.getPositionLimit(block, read.part);
            int count = selectedCount;
            if (read.index.getFirstPosition(block) < from || blockEnd > to) {
                int firstIndex = countRowsBelow(from, selectedCount);
                count = countRowsBelow(to, selectedCount) - firstIndex;
                System.arraycopy(selectedRows, firstIndex, selectedRows, 0, count);
            }
            HashRange shardHashes = read.run.shardHashes();
            if (shardHashes != null) {
                count = selectRows(count, row -> shardHashes.containsRow(columns, row, layout.partitioning(), pool));
            }
            int firstOffset = rows.addRows(count);
            long[] words = rows.getWords();
            for (int column = 0; column < columns.length; column++) {
                long[] source = columns[column];
                for (int index = 0; index < count; index++) {
                    words[firstOffset + index * columns.length + column] = source[selectedRows[index]];
                }
            }
        }
    }

    public RunReader(TableLayout layout, ValuePool pool, BlockIndexCache indexes) {
        this.layout = layout;
        this.pool = pool;
        this.indexes = indexes;
        this.values = new LongValueReader(pool, indexes.getSource());
        this.columns = new long[layout.getWidth()][0];
    }

    /**
     * Makes each read of a run include the blocks that follow, for ranges in ascending order. Old runs are rarely in the page cache, and
     * small reads would use up the disk's operations, for which lookups wait. It discards the blocks that were read ahead so far.
     */
    void beginSequentialReads() {
        lastReads = new IdentityHashMap<>();
    }

    /** Releases the long values that reads have cached. The owner must call it before it drops the reader. */
    public void releaseValues() {
        values.releaseValues();
    }

    /** Starts reading the indexes that a range from {@code position} on needs first, and returns whether they have arrived. */
    public boolean prefetchIndexes(List<Run> runs, long position) {
        boolean isDone = true;
        for (Run run : runs) {
            int partIndex = run.findPartIndex(position);
            if (partIndex < run.parts().size()) {
                isDone &= indexes.startRead(run.parts().get(partIndex)).isDone();
            }
        }
        return isDone;
    }

    /** Finds the blocks of {@code runs} from {@code fromPosition} up to {@code toPosition}. */
    public RangeRead openRange(List<Run> runs, long fromPosition, long toPosition) {
        RangeRead range = new RangeRead(fromPosition, toPosition);
        for (Run run : runs) {
            long from = Math.max(fromPosition, run.fromPosition());
            long to = Math.min(toPosition, run.toPosition());
            for (RunPart part :
                    run.parts().subList(run.findPartIndex(from), run.parts().size())) {
                if (Math.max(from, part.firstPosition()) >= to) {
                    break;
                }
                BlockIndex index = indexes.getIndex(part);
                for (int block = index.findBlock(from, part), last = index.findBlock(to - 1, part); block <= last; ) {
                    BlockRead read = new BlockRead(run, part, index, block);
                    while (block <= last && read.getSizeBytes() < MAX_READ_BYTES) {
                        read.toBlock = ++block;
                    }
                    range.blocks.add(read);
                }
            }
        }
        return range;
    }

    /** Returns the end of a range from {@code fromPosition} on in which no run has more than {@code blockCount} blocks. */
    public long findRangeEnd(List<Run> runs, long fromPosition, int blockCount) {
        prefetchIndexes(runs, fromPosition);
        long end = RowPositions.LIMIT;
        for (Run run : runs) {
            int partIndex = run.findPartIndex(fromPosition);
            if (partIndex < run.parts().size() && fromPosition < run.toPosition()) {
                BlockIndex index = indexes.getIndex(run.parts().get(partIndex));
                int block = index.findBlock(
                                Math.max(fromPosition, run.fromPosition()),
                                run.parts().get(partIndex))
                        + blockCount;
                if (block < index.getBlockCount()) {
                    end = Math.min(end, index.getFirstPosition(block));
                } else if (partIndex + 1 < run.parts().size()) {
                    end = Math.min(end, run.parts().get(partIndex + 1).firstPosition());
                }
            }
        }
        return end;
    }

    /** Selects a block's rows that start with {@code keyPrefix}, and returns their number. Without any it stops early. */
    private int decodeBlock(Run run, ByteReader reader, long[] keyPrefix) {
        indexes.countDecodedBlock();
        int rowCount = reader.readVarintAsInt();
        if (selectedRows.length < rowCount) {
            selectedRows = new int[2 * rowCount];
            Arrays.setAll(columns, _ -> new long[2 * rowCount]);
        }
        for (int row = 0; row < rowCount; row++) {
            selectedRows[row] = row;
        }
        int count = rowCount;
        for (int column = 0; column < columns.length && count > 0; column++) {
            long[] words = columns[column];
            codec.decodeColumn(reader, words, 0, rowCount, pool);
            int selectedCount = count;
            values.readValues(reader, run, words, row -> Arrays.binarySearch(selectedRows, 0, selectedCount, row) >= 0);
            if (column < keyPrefix.length) {
                long keyWord = keyPrefix[column];
                count = selectRows(count, row -> words[row] == keyWord);
            }
        }
        return count;
    }

    private int selectRows(int count, IntPredicate predicate) {
        int newCount = 0;
        for (int index = 0; index < count; index++) {
            if (predicate.test(selectedRows[index])) {
                selectedRows[newCount++] = selectedRows[index];
            }
        }
        return newCount;
    }

    /** Returns how many of the first {@code count} selected rows are below {@code position}. */
    private int countRowsBelow(long position, int count) {
        long[] key = new long[layout.keyWidth()];
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            Arrays.setAll(key, column -> columns[column][selectedRows[middle]]);
            if (RowPositions.computePosition(key, 0, layout, pool) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
