package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The parts that a checkpoint keeps after most rows have been removed. A row is (id, a distinct value). */
final class ChainGarbageTest {
    private static final ShardRange WHOLE = new ShardRange(0, 1);
    private static final int TOTAL_BYTES = 20 << 20;

    private final StateStore store = new StateStore(new ValuePool(), MemoryBudget.createUnlimited());
    private final PartStore parts = new PartStore();

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void releasesThePartsOfADroppedTableWithFewRows() {
        loadTable("kept", 1, 100);
        loadTable("dropped", 100, TOTAL_BYTES / 100);
        CheckpointManifest base = writeCheckpoint(null);

        store.dropTable("dropped");

        assertThat(sumPartBytes(writeCheckpoint(base))).isLessThan(1_000);
    }

    /** The last table has a chain of its own throughout. */
    @ParameterizedTest
    @CsvSource({"100, 1", "100, 7", "300000, 7"})
    void releasesThePartsOfDeletedRows(int rowCount, int stepCount) {
        RowTable table = loadTable("rows", rowCount, TOTAL_BYTES / rowCount);
        CheckpointManifest manifest = writeCheckpoint(null);
        long fullBytes = sumPartBytes(manifest);
        int stepRowCount = rowCount * 7 / 10 / stepCount;

        for (int step = 0; step < stepCount; step++) {
            removeRows(table, step * stepRowCount, (step + 1) * stepRowCount);
            manifest = writeCheckpoint(manifest);
        }

        assertThat(sumPartBytes(manifest)).isLessThan(fullBytes * 6 / 10);
    }

    @Test
    void extendsAChainThatIsMostlyLive() {
        RowTable table = loadTable("rows", 100, TOTAL_BYTES / 100);
        CheckpointManifest base = writeCheckpoint(null);

        removeRows(table, 0, 40);

        assertThat(listLocators(writeCheckpoint(base))).containsAll(listLocators(base));
    }

    /** The rewrite may be what does not fit on the disks. */
    @Test
    void extendsAChainOnceAfterItsRewriteIsAbandoned() {
        RowTable table = loadTable("rows", 100, TOTAL_BYTES / 100);
        CheckpointManifest base = writeCheckpoint(null);
        removeRows(table, 0, 70);
        new CheckpointWriter(store, WHOLE, base, new byte[0]).close();
        store.beginStep(store.getTimestamp() + 1);

        CheckpointManifest increment = writeCheckpoint(base);

        assertThat(listLocators(increment)).containsAll(listLocators(base));
        assertThat(listLocators(writeCheckpoint(increment))).doesNotContainAnyElementsOf(listLocators(base));
    }

    @Test
    void retriesARewriteThatNeverFitsLessAndLessOften() {
        RowTable table = loadTable("rows", 100, TOTAL_BYTES / 100);
        CheckpointManifest manifest = writeCheckpoint(null);
        removeRows(table, 0, 70);
        int abandonedCount = 0;

        for (int attempt = 0; attempt < 100; attempt++) {
            CheckpointManifest next = writeCheckpoint(manifest);
            if (listLocators(next).containsAll(listLocators(manifest))) {
                manifest = next;
            } else {
                abandonedCount++;
            }
        }

        assertThat(abandonedCount).isBetween(3, 6);
        removeRows(table, 70, 80);
        assertThat(sumPartBytes(writeCheckpoint(manifest)))
                .as("a smaller rewrite is not delayed")
                .isLessThan(TOTAL_BYTES / 4);
    }

    @Test
    void releasesThePartsOfAFewLargeRowsAmongManySmallOnes() {
        RowTable table = loadTable("rows", 100, TOTAL_BYTES / 100);
        for (int id = 100; id < 10_000; id++) {
            table.set(table.findOrInsert(new long[] {id}), 1, 0);
        }
        CheckpointManifest base = writeCheckpoint(null);

        removeRows(table, 0, 100);

        assertThat(sumPartBytes(writeCheckpoint(base)))
                .as("the parts after the large rows are deleted")
                .isLessThan(TOTAL_BYTES / 2);
    }

    @Test
    void rewritesAChainOnceWhileItsValuesAreShortened() {
        RowTable table = loadTable("rows", 100, TOTAL_BYTES / 100);
        CheckpointManifest manifest = writeCheckpoint(null);

        for (int id = 0; id < 70; id++) {
            table.set(table.find(new long[] {id}), 1, 0);
            manifest = writeCheckpoint(manifest);
        }

        assertThat(sumPartBytes(manifest)).isLessThan(TOTAL_BYTES * 6L / 10);
        assertThat(parts.getParts().stream().mapToLong(part -> part.length).sum())
                .isLessThan(TOTAL_BYTES * 16L / 10);
    }

    @Test
    void releasesThePartsOfValuesThatAreShortenedAfterARestore() {
        loadTable("rows", 100, TOTAL_BYTES / 100);
        CheckpointManifest base = writeCheckpoint(null);
        try (StateStore restored = new StateStore(MemoryBudget.createUnlimited())) {
            CheckpointRestorer restorer = new CheckpointRestorer(restored, WHOLE, List.of(base));
            restorer.getParts().forEach(part -> restorer.acceptPart(parts.readPart(part)));
            restored.beginStep(base.timestamp() + 1);
            RowTable table = restored.findTable("rows");

            IntStream.range(0, 70).forEach(id -> table.set(table.find(new long[] {id}), 1, 0));

            CheckpointWriter writer = new CheckpointWriter(restored, WHOLE, base, new byte[0]);
            assertThat(sumPartBytes(parts.writeCheckpoint(writer, () -> {}))).isLessThan(TOTAL_BYTES / 2);
        }
    }

    @Test
    void extendsAChainWhileOneLargeValueIsReplacedOften() {
        RowTable table = loadTable("rows", 100, TOTAL_BYTES / 100);
        CheckpointManifest base = writeCheckpoint(null);

        for (int id = 1; id < 100; id++) {
            table.set(table.find(new long[] {0}), 1, table.get(table.find(new long[] {id}), 1));
        }

        assertThat(listLocators(writeCheckpoint(base))).containsAll(listLocators(base));
    }

    private RowTable loadTable(String name, int rowCount, int valueBytes) {
        store.beginStep(1);
        RowTable table = store.openTable(name, TableLayout.of(1, 1));
        for (int id = 0; id < rowCount; id++) {
            byte[] value = ByteBuffer.allocate(valueBytes).putInt(id).array();
            table.set(table.findOrInsert(new long[] {id}), 1, store.getPool().intern(value));
        }
        return table;
    }

    private static void removeRows(RowTable table, int fromId, int toId) {
        int[] rows = IntStream.range(fromId, toId)
                .map(id -> table.find(new long[] {id}))
                .toArray();
        table.removeAll(rows, rows.length);
    }

    private CheckpointManifest writeCheckpoint(@Nullable CheckpointManifest base) {
        CheckpointManifest manifest =
                parts.writeCheckpoint(new CheckpointWriter(store, WHOLE, base, new byte[0]), () -> {});
        store.beginStep(store.getTimestamp() + 1);
        return CheckpointManifest.decode(manifest.encode());
    }

    private static List<ByteBuffer> listLocators(CheckpointManifest manifest) {
        return manifest.getParts().stream()
                .map(part -> ByteBuffer.wrap(part.locator()))
                .toList();
    }

    private static long sumPartBytes(CheckpointManifest manifest) {
        return manifest.getParts().stream()
                .mapToLong(CheckpointManifest.Part::sizeBytes)
                .sum();
    }
}
