package dev.lockstep.benchmarks.state;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;

/**
 * Times one table on one thread: loading, and skewed updates with checkpoint tracking. Half of the updates are Zipf(1) and
 * half are uniform. Arguments: key count, words per row, and optionally a memory budget in MB and a spill directory.
 */
public final class StateBenchmark {
    private static final int STEP_ROW_COUNT = 30_000;
    private static final int CHUNK_ROW_COUNT = 500;
    private static final long STEP_MILLIS = 50;
    private static final long PHASE_NANOS = 3_000_000_000L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final long[][][] chunks = new long[STEP_ROW_COUNT / CHUNK_ROW_COUNT][1][CHUNK_ROW_COUNT];
    private final int[] rows = new int[CHUNK_ROW_COUNT];
    private final MemoryBudget budget;
    private final StateStore store;
    private final RowTable table;
    private final int keyCount;
    private final int width;

    private StateBenchmark(int keyCount, int width, MemoryBudget budget) {
        this.keyCount = keyCount;
        this.width = width;
        this.budget = budget;
        store = new StateStore(new ValuePool(), budget);
        table = store.openTable("benchmark", TableLayout.of(1, width - 1));
    }

    public static void main(String[] arguments) {
        try (MemoryBudget budget = arguments.length > 2
                ? MemoryBudget.create(Long.parseLong(arguments[2]) << 20, Path.of(arguments[3]))
                : MemoryBudget.createUnlimited()) {
            new StateBenchmark(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), budget).run();
        }
    }

    private void run() {
        loadRows();
        System.out.printf(
                "bytes per row: %.1f, spilled: %d MB%n",
                (double) table.getSizeBytes() / table.getRowCount(), budget.getSpilledBytes() >> 20);
        store.markCheckpoint();
        timeUpdates("updates, one key at a time", false);
        timeUpdates("updates, batched", true);
        store.openTable(table.getName(), table.getLayout().withVersioning(true));
        timeUpdates("updates, batched, with undo log", true);
        store.close();
    }

    private void loadRows() {
        Histogram stepNanos = new Histogram(3);
        for (long key = 0; key < keyCount; ) {
            long start = System.nanoTime();
            for (long[][] chunk : chunks) {
                long firstKey = key;
                Arrays.setAll(chunk[0], index -> firstKey + index);
                key += CHUNK_ROW_COUNT;
                table.findOrInsertAll(chunk, CHUNK_ROW_COUNT, rows);
                for (int row : rows) {
                    for (int column = 1; column < width; column++) {
                        table.set(row, column, random.nextInt(1 << 20));
                    }
                }
            }
            stepNanos.recordValue(System.nanoTime() - start);
        }
        printSteps("inserts", stepNanos);
    }

    private void timeUpdates(String name, boolean isBatched) {
        Histogram stepNanos = new Histogram(3);
        for (long deadline = System.nanoTime() + PHASE_NANOS; System.nanoTime() < deadline; ) {
            for (long[][] chunk : chunks) {
                Arrays.setAll(chunk[0], _ -> pickKey());
            }
            long start = System.nanoTime();
            store.beginStep(store.getTimestamp() + STEP_MILLIS);
            for (long[][] chunk : chunks) {
                updateRows(chunk, isBatched);
            }
            stepNanos.recordValue(System.nanoTime() - start);
        }
        printSteps(name, stepNanos);
    }

    private void updateRows(long[][] keys, boolean isBatched) {
        if (isBatched) {
            table.findAllForUpdate(keys, CHUNK_ROW_COUNT, rows);
        }
        long[] key = new long[1];
        for (int index = 0; index < CHUNK_ROW_COUNT; index++) {
            key[0] = keys[0][index];
            int row = isBatched ? rows[index] : table.find(key);
            table.set(row, width - 1, table.get(row, width - 1) + 1);
        }
    }

    private long pickKey() {
        return random.nextBoolean()
                ? ((long) Math.pow(keyCount, random.nextDouble())) * 2_654_435_761L % keyCount
                : random.nextInt(keyCount);
    }

    private static void printSteps(String name, Histogram stepNanos) {
        System.out.printf(
                "%s: %.1f ns per row, slowest step of %d rows %.1f ms%n",
                name, stepNanos.getMean() / STEP_ROW_COUNT, STEP_ROW_COUNT, stepNanos.getMaxValue() / 1e6);
    }
}
