package dev.lockstep.state.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.PartStore;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.TableModel;
import dev.lockstep.state.chunk.Chunk;
import dev.lockstep.state.chunk.ChunkLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
    private static final ShardRange WHOLE = new ShardRange(0, 1);
    private static final int GROUP_COUNT = 3000;
    private static final int LARGE_ROW_COUNT = 70_000;

    private final PartStore partStore = new PartStore();
    private final List<byte[]> blobs = partStore.getParts();
    private final List<StateStore> stores = new ArrayList<>();
    private final TableModel model = new TableModel();

    @AfterEach
    void closeStores() {
        stores.forEach(StateStore::close);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void restoresEachCheckpointOfAlternatingReplicasThatKeepChanging(int seed) {
        Random random = new Random(seed);
        List<StateStore> replicas = new ArrayList<>(List.of(createStore(), createStore()));
        runStep(replicas, random, 10_000);
        CheckpointManifest base = null;
        for (int round = 0; round < 22; round++) {
            runStep(replicas, random, random.nextInt(500));
            int writerIndex = random.nextInt(2);
            Map<List<Long>, List<Long>> expectedRows = model.copyRows();
            List<Long> expectedChunks = readChunks(replicas.getFirst());
            replicas.get(1 - writerIndex).markCheckpoint();
            CheckpointWriter writer = new CheckpointWriter(replicas.get(writerIndex), WHOLE, base, new byte[] {7});
            if (random.nextInt(4) == 0) {
                writer.writeSlice();
                writer.close();
                continue;
            }
            base = partStore.writeCheckpoint(writer, () -> runStep(replicas, random, 100));
            if (random.nextBoolean()) {
                replicas.get(random.nextInt(2)).confirmCheckpoint(base);
            }
            StateStore restored = restore(WHOLE, List.of(base));

            assertThat(readRows(restored)).isEqualTo(expectedRows);
            assertThat(readChunks(restored)).isEqualTo(expectedChunks);
            assertThat(base.metadata()).containsExactly(7);
        }
        assertThat(readRows(replicas.getLast())).isEqualTo(model.copyRows());
    }

    @Test
    void continuesAPreloadWithALaterCheckpointThatExtendsRewritesOrDropsItsChain() {
        Random random = new Random(1);
        StateStore store = partStore.createStore(WHOLE, 1_000);
        stores.add(store);
        runStep(List.of(store), random, 20_000);
        CheckpointManifest manifest = writeCheckpoint(store, WHOLE, null);
        Set<Boolean> extensionOutcomes = new HashSet<>();
        for (int round = 0; round < 12; round++) {
            CheckpointManifest preloaded = manifest;
            runStep(List.of(store), random, 4_000);
            manifest = writeCheckpoint(store, WHOLE, manifest);
            StateStore restored = createStore();

            List<CheckpointManifest.Part> parts = restoreAfterPreload(restored, preloaded, manifest);

            assertThat(readRows(restored)).isEqualTo(model.copyRows());
            assertThat(parts)
                    .filteredOn(manifest.listChainParts()::contains)
                    .allMatch(part -> part.timestamp() > preloaded.timestamp());
            extensionOutcomes.add(manifest.tables().getFirst().fullTimestamp() < manifest.timestamp());
        }
        assertThat(extensionOutcomes).containsExactlyInAnyOrder(false, true);

        store.beginStep(store.getTimestamp() + 1);
        manifest.tables().forEach(table -> store.dropTable(table.name()));
        StateStore restored = createStore();
        restoreAfterPreload(restored, manifest, writeCheckpoint(store, WHOLE, manifest));
        restored.getPool().sweep();
        assertThat(restored.getTables()).isEmpty();
        assertThat(restored.getPool().getValueCount()).isZero();
    }

    /** Returns the parts that were loaded after the preload. */
    private List<CheckpointManifest.Part> restoreAfterPreload(
            StateStore store, CheckpointManifest preloaded, CheckpointManifest manifest) {
        CheckpointRestorer preload = CheckpointRestorer.preloadTables(store, WHOLE, List.of(preloaded));
        assertThat(preload.getParts()).isNotEmpty();
        preload.getParts().forEach(part -> preload.acceptPart(partStore.readPart(part)));
        CheckpointRestorer restorer = preload.continueWith(List.of(manifest));
        restorer.getParts().forEach(part -> restorer.acceptPart(partStore.readPart(part)));
        return restorer.getParts();
    }

    @Test
    void extendsTheChainAfterARestoreAndBoundsItsSize() {
        Random random = new Random(1);
        StateStore store = createStore();
        runStep(List.of(store), random, 20_000);
        CheckpointManifest manifest = writeCheckpoint(store, WHOLE, null);
        List<Integer> partCounts = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            store = restore(WHOLE, List.of(manifest));
            runStep(List.of(store), random, 2000);
            manifest = writeCheckpoint(store, WHOLE, manifest);
            List<CheckpointManifest.Part> parts = manifest.rowParts();
            int earlierIncrementBytes = parts.subList(0, parts.size() - 1).stream()
                    .skip(1)
                    .mapToInt(CheckpointManifest.Part::sizeBytes)
                    .sum();
            assertThat(earlierIncrementBytes).isLessThan(parts.getFirst().sizeBytes());
            partCounts.add(manifest.rowParts().size());
        }

        assertThat(partCounts).startsWith(2, 3).contains(1);
        assertThat(readRows(restore(WHOLE, List.of(manifest)))).isEqualTo(model.copyRows());
    }

    @Test
    void writesOnlyChangedColumnsOfALargeTableAcrossAbandonedCheckpoints() {
        StateStore store = createStore();
        RowTable table = createLargeTable(store, "large");
        CheckpointManifest base = writeCheckpoint(store, WHOLE, null);
        store.confirmCheckpoint(base);
        for (int interval = 0; interval < 3; interval++) {
            store.markCheckpoint();
            store.beginStep(store.getTimestamp() + 1);
            for (int row = interval; row < 3000; row += 3) {
                table.set(row, 5, 1);
            }
            table.remove(table.findOrInsert(new long[] {LARGE_ROW_COUNT - 1}));
            table.set(table.findOrInsert(new long[] {LARGE_ROW_COUNT - 1}), 2, interval);
        }
        int blobCount = blobs.size();

        CheckpointManifest next = writeCheckpoint(store, WHOLE, base);

        assertThat(blobs).hasSize(blobCount + 1);
        assertThat(blobs.getLast().length).isLessThan(3 * 3000);
        assertThat(sumColumns(restore(WHOLE, List.of(next)).findTable("large"))).isEqualTo(sumColumns(table));
    }

    @Test
    void rewritesOnlyTheLargeTableWhoseIncrementsOutweighIt() {
        StateStore store = createStore();
        RowTable hot = createLargeTable(store, "hot");
        createLargeTable(store, "cold");
        CheckpointManifest first = writeCheckpoint(store, WHOLE, null);
        CheckpointManifest manifest = first;
        for (int round = 0; round < 4; round++) {
            store.beginStep(store.getTimestamp() + 1);
            for (int row = 0; row < LARGE_ROW_COUNT; row++) {
                for (int column = 1; column <= 3; column++) {
                    hot.set(row, column, hot.get(row, column) + 1);
                }
            }
            manifest = writeCheckpoint(store, WHOLE, manifest);
        }

        assertThat(manifest.tables().getFirst().fullTimestamp()).isGreaterThan(first.timestamp());
        assertThat(manifest.tables().getLast().fullTimestamp()).isEqualTo(first.timestamp());
        StateStore restored = restore(WHOLE, List.of(manifest));
        assertThat(sumColumns(restored.findTable("hot"))).isEqualTo(sumColumns(hot));
        assertThat(sumColumns(restored.findTable("cold"))).isEqualTo(sumColumns(store.findTable("cold")));
    }

    @Test
    void movesATableBetweenTheSharedChainAndItsOwnAsItGrowsAndShrinks() {
        StateStore store = createStore();
        RowTable table = store.openTable("t", TableLayout.of(1, 7));
        CheckpointManifest manifest = null;
        List<Boolean> hasOwnChain = new ArrayList<>();
        for (int rowCount : new int[] {1000, LARGE_ROW_COUNT, LARGE_ROW_COUNT / 2 + 1, 1000, 1001}) {
            store.beginStep(store.getTimestamp() + 1);
            while (table.getRowCount() < rowCount) {
                table.set(table.findOrInsert(new long[] {table.getRowCount()}), 1, store.getTimestamp());
            }
            while (table.getRowCount() > rowCount) {
                table.remove(table.find(new long[] {table.getRowCount() - 1}));
            }
            manifest = writeCheckpoint(store, WHOLE, manifest);
            hasOwnChain.add(!manifest.tables().getFirst().parts().isEmpty());
            assertThat(sumColumns(restore(WHOLE, List.of(manifest)).findTable("t")))
                    .isEqualTo(sumColumns(table));
        }

        assertThat(hasOwnChain).containsExactly(false, true, true, false, false);
    }

    @ParameterizedTest
    @CsvSource({"1,3", "3,1", "2,5", "4,3"})
    void restoresIntoAnotherShardCount(int oldCount, int newCount) {
        StateStore whole = createStore();
        runStep(List.of(whole), new Random(1), 5000);
        whole.openTable("replicated", TableLayout.of(1, 0).withPartitioning(Partitioning.REPLICATED))
                .findOrInsert(new long[] {1});
        List<CheckpointManifest> first = List.of(writeCheckpoint(whole, WHOLE, null));
        List<CheckpointManifest> manifests = new ArrayList<>();
        for (int index = 0; index < oldCount; index++) {
            StateStore shard = restore(new ShardRange(index, oldCount), first);
            RowTable counters = shard.openTable("local", TableLayout.of(0, 1).withPartitioning(Partitioning.LOCAL));
            counters.set(counters.findOrInsert(new long[0]), 0, 10);
            manifests.add(writeCheckpoint(shard, new ShardRange(index, oldCount), null));
        }

        Map<List<Long>, List<Long>> rows = new HashMap<>();
        List<Long> chunks = new ArrayList<>();
        long counterSum = 0;
        for (int index = 0; index < newCount; index++) {
            ShardRange range = new ShardRange(index, newCount);
            StateStore shard = restore(range, manifests);
            ValuePool pool = shard.getPool();
            assertThat(readRows(shard).keySet())
                    .allMatch(key ->
                            range.contains(Hashing.combine(Hashing.SEED, pool.hash(TableModel.toWords(key, pool)[0]))));
            assertThat(shard.findTable("replicated").getRowCount()).isOne();
            rows.putAll(readRows(shard));
            chunks.addAll(readChunks(shard));
            RowTable counters = shard.findTable("local");
            counterSum += counters.get(counters.findOrInsert(new long[0]), 0);
        }

        assertThat(rows).isEqualTo(model.copyRows());
        assertThat(chunks).containsExactlyInAnyOrderElementsOf(readChunks(whole));
        assertThat(counterSum).isEqualTo(10L * oldCount);
    }

    @Test
    void writesUnchangedChunksOnceAndForgetsRemovedOnes() {
        StateStore store = createStore();
        ChunkLog log = store.openLog("log");
        store.beginStep(1);
        IntStream.range(0, 40).forEach(index -> log.append(new Chunk(1, index, new byte[1 << 18])));
        CheckpointManifest first = writeCheckpoint(store, WHOLE, null);
        int blobCount = blobs.size();
        store.beginStep(2);
        LongStream.range(0, 9).forEach(sequence -> log.replace(sequence, Chunk.EMPTY));

        CheckpointManifest second = writeCheckpoint(store, WHOLE, first);

        assertThat(blobs).hasSize(blobCount + 1);
        assertThat(second.getParts()).hasSize(first.getParts().size() - 2);
        assertThat(restore(WHOLE, List.of(second)).openLog("log").getRowCount()).isEqualTo(31);
    }

    @Test
    void forgetsTheRowsOfATableThatWasDroppedAndCreatedAgain() {
        StateStore store = createStore();
        store.beginStep(1);
        store.openTable("t", TableLayout.of(1, 0)).findOrInsert(new long[] {1});
        CheckpointManifest first = partStore.writeCheckpoint(
                new CheckpointWriter(store, WHOLE, null, new byte[0]), () -> store.dropTable("t"));
        store.beginStep(2);
        store.openTable("t", TableLayout.of(1, 0)).findOrInsert(new long[] {2});
        CheckpointManifest second = writeCheckpoint(store, WHOLE, first);

        assertThat(restore(WHOLE, List.of(first)).findTable("t").get(0, 0)).isEqualTo(1);
        assertThat(restore(WHOLE, List.of(second)).findTable("t").getRowCount()).isOne();
    }

    @Test
    void extendsCheckpointWhoseChunksAreNotLoaded() {
        ShardRange range = new ShardRange(0, 1);
        StateStore original = createStore();
        original.beginStep(1);
        for (int index = 0; index < 21; index++) {
            original.openLog("log").append(new Chunk(1, index, new byte[300_000]));
        }
        CheckpointManifest base =
                partStore.writeCheckpoint(new CheckpointWriter(original, range, null, new byte[0]), () -> {});
        StateStore loading = createStore();
        CheckpointRestorer restorer = new CheckpointRestorer(loading, range, List.of(base));

        assertThat(restorer.isComplete()).isTrue();
        assertThat(partStore.getReadCount()).isZero();
        loading.beginStep(2);
        loading.openLog("log").replace(0, new Chunk(2, 0, new byte[10]));
        loading.openLog("log").append(new Chunk(1, 21, new byte[10]));

        CheckpointWriter increment = new CheckpointWriter(loading, range, base, new byte[0]);
        CheckpointManifest next = partStore.writeCheckpoint(increment, () -> {});
        assertThat(next.getParts()).filteredOn(part -> part.timestamp() == 2).hasSize(2);
        ChunkLog restored = restore(range, List.of(next)).openLog("log");

        assertThat(restored.getRowCount()).isEqualTo(23);
        for (int sequence = 0; sequence < 22; sequence++) {
            assertThat(restored.read(sequence, 2).sortKey()).isEqualTo(sequence);
            assertThat(restored.getRowCount(sequence)).isEqualTo(sequence == 0 ? 2 : 1);
        }
        loading.beginStep(3);
        CheckpointManifest full = writeCheckpoint(loading, range, null);
        partStore.retainParts(List.of(full));
        assertThat(readChunks(restore(range, List.of(full)))).hasSize(22);
    }

    @Test
    void freesCheckpointedChunksAndStillReadsTheirPastAfterTheirPartsAreReleased() {
        StateStore store = createStore();
        ChunkLog log = store.openLog("log");
        for (int timestamp = 1; timestamp <= 20; timestamp++) {
            store.beginStep(timestamp);
            log.append(new Chunk(1, timestamp, new byte[300_000]));
        }
        CheckpointManifest first = writeCheckpoint(store, WHOLE, null);
        store.confirmCheckpoint(first);
        store.beginStep(21);
        assertThat(log.getMemoryBytes()).isZero();
        log.replace(5, Chunk.EMPTY);
        CheckpointManifest second = writeCheckpoint(store, WHOLE, first);
        store.confirmCheckpoint(second);
        store.beginStep(22);
        store.dropLog("log");
        CheckpointManifest third = writeCheckpoint(store, WHOLE, second);
        partStore.retainParts(List.of(second, third));

        assertThat(store.getLeasedTimestamp()).isEqualTo(second.timestamp());
        assertThat(LongStream.of(5, 6, 20, 21)
                        .mapToObj(timestamp -> log.read(5, timestamp).rowCount()))
                .containsExactly(0, 1, 1, 0);
        assertThat(LongStream.of(19, 20, 21)
                        .mapToObj(timestamp -> log.read(19, timestamp).rowCount()))
                .containsExactly(0, 1, 1);
        store.beginStep(100_000);
        store.beginStep(200_000);

        assertThat(writeCheckpoint(store, WHOLE, third).getParts()).isEmpty();
    }

    @Test
    void rescalesALargeLogWithoutReadingOrWritingItsParts() {
        StateStore store = createStore();
        store.beginStep(1);
        IntStream.range(0, 40).forEach(index -> store.openLog("log").append(new Chunk(1, index, new byte[1 << 18])));
        CheckpointManifest first = writeCheckpoint(store, WHOLE, null);
        List<CheckpointManifest> manifests = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            StateStore shard = restore(new ShardRange(index, 2), List.of(first));
            shard.beginStep(2);
            manifests.add(writeCheckpoint(shard, new ShardRange(index, 2), first));
        }

        assertThat(blobs).hasSameSizeAs(first.getParts());
        assertThat(partStore.getReadCount()).isZero();
        assertThat(restore(WHOLE, manifests).openLog("log").getRowCount()).isEqualTo(40);
        assertThat(readChunks(restore(WHOLE, manifests))).containsExactlyInAnyOrderElementsOf(readChunks(store));
    }

    @Test
    void rejectsCorruptPartsAndManifestsAndMissingShards() {
        StateStore store = createStore();
        runStep(List.of(store), new Random(1), 100);
        CheckpointManifest manifest = writeCheckpoint(store, new ShardRange(0, 2), null);
        byte[] manifestBytes = manifest.encode();
        manifestBytes[5] ^= 1;
        blobs.getFirst()[5] ^= 1;

        assertThatThrownBy(() -> CheckpointManifest.decode(manifestBytes)).matches(CheckpointTest::isCorruption);
        assertThatThrownBy(() -> restore(manifest.range(), List.of(manifest))).matches(CheckpointTest::isCorruption);
        assertThatThrownBy(() -> restore(WHOLE, List.of(manifest))).hasMessageContaining("needs the manifests");
    }

    private static RowTable createLargeTable(StateStore store, String name) {
        store.beginStep(1);
        RowTable table = store.openTable(name, TableLayout.of(1, 7));
        table.allowPatches();
        Random random = new Random(1);
        for (long key = 0; key < LARGE_ROW_COUNT; key++) {
            int row = table.findOrInsert(new long[] {key});
            for (int column = 1; column <= 4; column++) {
                table.set(row, column, random.nextInt());
            }
        }
        return table;
    }

    /** Returns, for each column, the sum of its words' hashes with their keys. */
    private static long[] sumColumns(RowTable table) {
        long[] sums = new long[table.getLayout().getWidth()];
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            long keyHash = Hashing.combine(Hashing.SEED, table.get(row, 0));
            for (int column = 0; column < sums.length; column++) {
                sums[column] += Hashing.combine(keyHash, table.get(row, column));
            }
        }
        return sums;
    }

    private static boolean isCorruption(Throwable failure) {
        return failure instanceof LockstepException error && error.getCode() == ErrorCode.DATA_CORRUPTED;
    }

    private StateStore createStore() {
        stores.add(partStore.createStore(WHOLE, 4 << 20));
        return stores.getLast();
    }

    /** Changes rows, appends chunks and replaces or removes one, alike on all replicas. */
    private void runStep(List<StateStore> replicas, Random random, int changeCount) {
        double removalProbability = random.nextDouble(0.6);
        List<TableModel.Change> changes = IntStream.range(0, changeCount)
                .mapToObj(_ -> model.generateChange(random, GROUP_COUNT, removalProbability))
                .toList();
        long chunkSeed = random.nextLong();
        for (StateStore store : replicas) {
            store.beginStep(store.getTimestamp() + 20_000);
            RowTable table = store.openTable("t", TableModel.LAYOUT);
            table.allowPatches();
            changes.forEach(change -> change.applyTo(table, store.getPool()));
            changeChunks(store.openLog("log"), new Random(chunkSeed), 1 + changeCount / 200);
            store.getPool().sweep();
        }
    }

    private static void changeChunks(ChunkLog log, Random random, int appendCount) {
        for (int index = 0; index < appendCount; index++) {
            log.append(new Chunk(1, random.nextLong(), new byte[random.nextInt(100_000)]));
        }
        long sequence = random.nextLong(log.getSequenceLimit());
        if (log.getRowCount(sequence) > 0) {
            log.replace(sequence, random.nextBoolean() ? Chunk.EMPTY : new Chunk(2, random.nextLong(), new byte[3]));
        }
    }

    private static List<Long> readChunks(StateStore store) {
        ChunkLog log = store.openLog("log");
        return LongStream.range(0, log.getSequenceLimit())
                .mapToObj(sequence -> log.read(sequence, store.getTimestamp()))
                .filter(chunk -> !chunk.isEmpty())
                .map(chunk -> chunk.sortKey() + chunk.bytes().length + chunk.rowCount())
                .toList();
    }

    private static Map<List<Long>, List<Long>> readRows(StateStore store) {
        return TableModel.readAll(store.openTable("t", TableModel.LAYOUT), store.getPool());
    }

    private CheckpointManifest writeCheckpoint(StateStore store, ShardRange range, CheckpointManifest base) {
        return partStore.writeCheckpoint(new CheckpointWriter(store, range, base, new byte[0]), () -> {});
    }

    private StateStore restore(ShardRange range, List<CheckpointManifest> manifests) {
        StateStore store = createStore();
        CheckpointRestorer restorer = new CheckpointRestorer(store, range, manifests);
        restorer.getParts().forEach(part -> restorer.acceptPart(partStore.readPart(part)));
        assertThat(restorer.isComplete()).isTrue();

        store.getPool().sweep();
        return store;
    }
}
