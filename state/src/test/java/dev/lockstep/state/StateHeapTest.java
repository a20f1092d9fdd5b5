package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.chunk.Chunk;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.MemoryBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the state keeps on the Java heap is bounded by the heap, whatever the number of rows. */
final class StateHeapTest {
    private static final int BLOCK_ROW_COUNT = 10_000;
    private static final long HEAP_LIMIT_BYTES = 1 << 20;

    @TempDir
    private Path directory;

    private MemoryBudget budget;
    private StateStore store;

    @AfterEach
    void closeStore() {
        store.close();
        assertThat(budget.getResidentBytes()).isZero();
        budget.close();
    }

    @Test
    void keepsTheBitmapsOfRowsOutsideTheHeap() {
        openStore(Long.MAX_VALUE, Long.MAX_VALUE);
        RowTable table = store.openTable("t", TableLayout.of(1, 0));
        store.markCheckpoint();
        insertRows(table, 0, 500_000);
        long initialBytes = measureLiveBytes();

        insertRows(table, 500_000, 4_500_000);
        store.markCheckpoint();

        assertThat(measureLiveBytes() - initialBytes).isLessThan(3 << 19);
    }

    @Test
    void keepsTheAddressesOfChunksOutsideTheHeap() {
        openStore(Long.MAX_VALUE, Long.MAX_VALUE);
        ChunkLog log = store.openLog("log");
        long initialBytes = measureLiveBytes();

        for (int index = 0; index < 1_000_000; index++) {
            log.append(new Chunk(1, index, new byte[1]));
        }

        assertThat(measureLiveBytes() - initialBytes).isLessThan(4 << 20);
        assertThat(log.getSortKey(999_999)).isEqualTo(999_999);
    }

    @Test
    void boundsTheLookupCachesOfManyTablesWithSmallKeys() {
        openStore(Long.MAX_VALUE, Long.MAX_VALUE);
        long[][] keys = {{3, 60_000}};
        int[] rows = new int[2];
        long initialBytes = measureLiveBytes();

        for (int index = 0; index < 400; index++) {
            RowTable table = store.openTable("t" + index, TableLayout.of(1, 0));
            table.findOrInsertAll(keys, 2, rows);
            table.findAll(keys, 2, rows);
            table.remove(rows[0]);
            table.findAll(keys, 2, rows);
            assertThat(rows).containsExactly(RowTable.ABSENT, table.find(new long[] {60_000}));
        }

        assertThat(measureLiveBytes() - initialBytes).isLessThan(24 << 20);
    }

    @Test
    void cachesOnlyAsManyRowsAsTheHeapCanIndex() {
        openStore(24 << 20, HEAP_LIMIT_BYTES);
        RowTable table = store.openTable("t", TableLayout.of(1, 3));
        insertRows(table, 0, 1_000_000);
        Random random = new Random(1);
        long maxCacheBytes = 0;

        for (int step = 1; step <= 20; step++) {
            store.beginStep(step);
            long[][] keys = {random.longs(BLOCK_ROW_COUNT, 0, 1_000_000).toArray()};
            table.findAll(keys, BLOCK_ROW_COUNT, new int[BLOCK_ROW_COUNT]);
            maxCacheBytes = Math.max(maxCacheBytes, budget.getCacheBytes());
        }

        assertThat(maxCacheBytes).isBetween(1L, 2 * HEAP_LIMIT_BYTES);
    }

    @Test
    void splitsBucketsForLookupsOnlyWhileTheHeapHasRoom() {
        openStore(Long.MAX_VALUE, HEAP_LIMIT_BYTES);
        DeltaTable table = createDeltaTable(400_000);
        int splitCount = 0;

        for (long group = 0; group < 400_000; group++) {
            long[] key = {group};
            if (table.isSplitDue(key)) {
                table.splitBucket(key);
                splitCount++;
            }
            IntArrayList rows = new IntArrayList();
            table.findRows(key, new IntArrayList(), rows::addAll);
            assertThat(rows.size()).isOne();
        }

        assertThat(splitCount).isBetween(100, 2_000);
    }

    @Test
    void splitsTheBucketOfALargeGroupWithoutACopyForEachLevel() {
        int rowCount = 6_000;
        int width = 400;
        openStore(Long.MAX_VALUE, Long.MAX_VALUE);
        DeltaTable table =
                store.openDeltaTable("t", TableLayout.of(width - 1, 1).withGroupWidth(1));
        long[][] columns = new long[width][];
        Arrays.fill(columns, LongStream.range(0, rowCount).toArray());
        columns[0] = new long[rowCount];
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        table.appendRows(columns, rowCount);

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
                .isLessThan(6L * rowCount * width * Long.BYTES);
        IntArrayList rows = new IntArrayList();
        table.findRows(new long[] {0}, new IntArrayList(), rows::addAll);
        assertThat(rows.intStream()
                        .mapToLong(row -> Memory.getWord(table.getAddress(row), width - 1))
                        .sorted()
                        .toArray())
                .isEqualTo(columns[width - 1]);
    }

    @Test
    void rewritesWideRowsInSmallBuckets() {
        int width = 1_200;
        openStore(Long.MAX_VALUE, Long.MAX_VALUE);
        DeltaTable table =
                store.openDeltaTable("t", TableLayout.of(width - 1, 1).withGroupWidth(1));
        long[][] columns = new long[width][];
        Arrays.fill(columns, LongStream.range(0, BLOCK_ROW_COUNT).toArray());
        long initialBytes = measureLiveBytes();

        table.appendRows(columns, BLOCK_ROW_COUNT);

        assertThat(measureLiveBytes() - initialBytes).isLessThan(24 << 20);
        assertThat(table.getRowCount()).isEqualTo(BLOCK_ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void keepsTheBucketsOfAGrowingJoinWithinTheHeapLimit(int lookupsPerCheckpoint) {
        PartStore parts = new PartStore();
        ShardRange range = new ShardRange(0, 1);
        budget = MemoryBudget.create(Long.MAX_VALUE, 32 << 10, Long.MAX_VALUE, directory);
        store = new StateStore(null, budget, parts.createSource(1 << 16), range.getHashes());
        DeltaTable table = store.openDeltaTable("t", TableLayout.of(1, 1).withGroupWidth(1));
        CheckpointManifest manifest = null;

        for (long firstKey = 0; firstKey < 400_000; firstKey += 10_000) {
            store.beginStep(store.getTimestamp() + 1);
            long[] keys = LongStream.range(firstKey, firstKey + 10_000).toArray();
            table.appendRows(new long[][] {keys, keys}, keys.length);
            for (long[] key = {0}; key[0] < lookupsPerCheckpoint; key[0]++) {
                if (table.isSplitDue(key)) {
                    table.splitBucket(key);
                }
                table.findRows(key, new IntArrayList(), _ -> table.clearFoundRows());
            }
            manifest = parts.writeCheckpoint(new CheckpointWriter(store, range, manifest, new byte[0]), () -> {});
            store.confirmCheckpoint(manifest);

            assertThat(budget.getHeap().getBucketBytes())
                    .as("the heap of the buckets")
                    .isLessThan(32 << 10);
        }
    }

    private void openStore(long limitBytes, long heapLimitBytes) {
        budget = MemoryBudget.create(limitBytes, heapLimitBytes, Long.MAX_VALUE, directory);
        store = new StateStore(budget);
    }

    private DeltaTable createDeltaTable(int groupCount) {
        DeltaTable table = store.openDeltaTable("t", TableLayout.of(1, 1).withGroupWidth(1));
        long[] keys = LongStream.range(0, groupCount).toArray();
        table.appendRows(new long[][] {keys, keys}, groupCount);
        return table;
    }

    private static void insertRows(RowTable table, long fromKey, long toKey) {
        int[] rows = new int[BLOCK_ROW_COUNT];
        for (long key = fromKey; key < toKey; key += BLOCK_ROW_COUNT) {
            long[][] keys = {LongStream.range(key, key + BLOCK_ROW_COUNT).toArray()};
            table.findOrInsertAll(keys, BLOCK_ROW_COUNT, rows);
        }
    }

    private static long measureLiveBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
