package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.lockstep.core.Batch;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.run.RunSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row is (group, member, count). Group 0 is large, and every tenth member is text in the pool. */
final class DeltaTableTest {
    private static final TableLayout LAYOUT =
            TableLayout.of(2, 1).withGroupWidth(1).withPartitioning(Partitioning.byColumns(0));
    private static final int GROUP_COUNT = 300;

    private final PartStore parts = new PartStore();

    private long minOffloadBytes = 1 << 20;
    private TableLayout layout = LAYOUT;

    private record Key(long group, long member) {}

    private final class Replica implements AutoCloseable {
        final StateStore store;
        final ValuePool pool;

        Replica() {
            this(new ShardRange(0, 1));
        }

        Replica(ShardRange range) {
            store = parts.createStore(range, minOffloadBytes);
            pool = store.getPool();
        }

        DeltaTable getTable() {
            DeltaTable table = store.openDeltaTable("rows", layout);
            table.setConsolidator(this::consolidateRows);
            return table;
        }

        void applyStep(Map<Key, Long> delta) {
            store.beginStep(store.getTimestamp() + 1);
            Batch rows = new Batch(3);
            delta.forEach((key, count) -> rows.appendRow(new long[] {key.group(), toWord(key.member()), count}, 1));
            getTable().appendRows(rows.getColumns(), rows.getRowCount());
            pool.sweep();
        }

        long toWord(long member) {
            return member % 10 == 0 ? TextWords.fromString("00000000" + member, pool) : member;
        }

        void addContent(Map<Key, Long> content) {
            DeltaTable table = getTable();
            for (long group = 0; group < GROUP_COUNT; group++) {
                IntArrayList rows = new IntArrayList();
                if (table.isSplitDue(new long[] {group})) {
                    table.splitBucket(new long[] {group});
                }
                table.findRows(new long[] {group}, new IntArrayList(), rows::addAll);
                for (int row : rows) {
                    long word = Memory.getWord(table.getAddress(row), 1);
                    long member = word >= 0 ? word : Long.parseLong(TextWords.toString(word, pool));
                    addCount(content, new Key(group, member), Memory.getWord(table.getAddress(row), 2));
                }
                table.clearFoundRows();
            }
        }

        private int consolidateRows(long[] words, int from, int to) {
            Map<Key, Long> sums = new LinkedHashMap<>();
            for (int offset = from; offset < to; offset += 3) {
                addCount(sums, new Key(words[offset], words[offset + 1]), words[offset + 2]);
                pool.release(words[offset + 1]);
            }
            int end = from;
            for (Map.Entry<Key, Long> sum : sums.entrySet()) {
                pool.retain(sum.getKey().member());
                words[end++] = sum.getKey().group();
                words[end++] = sum.getKey().member();
                words[end++] = sum.getValue();
            }
            return end;
        }

        @Override
        public void close() {
            store.close();
        }
    }

    @Test
    void loadsALargeGroupThatIsLookedUpOften() {
        try (Replica replica = new Replica()) {
            long[] members = LongStream.range(1, 100_001).toArray();
            long[] groupKey = {0};
            DeltaTable table = replica.store.openDeltaTable("rows", LAYOUT);
            table.appendRows(new long[][] {new long[members.length], members, members}, members.length);
            writeCheckpoint(replica, new ShardRange(0, 1), null);
            assertThat(table.isOffloaded()).isTrue();
            IntArrayList found = new IntArrayList();
            for (int count = 0; count < 20; count++) {
                table.clearFoundRows();
                found.clear();
                if (table.isSplitDue(groupKey)) {
                    table.splitBucket(groupKey);
                }
                table.findRows(groupKey, new IntArrayList(), found::addAll);
            }

            assertThat(table.getFoundRowCount())
                    .as("the rows that were read from runs")
                    .isZero();
            assertThat(found.intStream()
                            .mapToLong(row -> Memory.getWord(table.getAddress(row), 2))
                            .sum())
                    .isEqualTo(LongStream.of(members).sum());
        }
    }

    @Test
    void keepsAGroupConsolidatedThatEveryStepReads() {
        try (Replica replica = new Replica()) {
            Random random = new Random(0);
            IntArrayList found = new IntArrayList();
            for (int step = 0; step < 500; step++) {
                Map<Key, Long> delta = new HashMap<>();
                random.longs(step == 0 ? 50_000 : 200, 0, 5_000).forEach(member -> delta.put(new Key(0, member), 1L));
                replica.applyStep(delta);
                found.clear();
                replica.getTable().findRows(new long[] {0}, new IntArrayList(), found::addAll);
                assertThat(found.size()).as("the rows at step=%d", step).isLessThan(8_000);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,false", "1,true", "3,true"})
    void restoresIncrementsThatAlternatingReplicasWriteDuringChanges(int shardCount, boolean isOffloaded) {
        minOffloadBytes = isOffloaded ? 1 : Long.MAX_VALUE;
        Random random = new Random(shardCount);
        Map<Key, Long> expected = new HashMap<>();
        try (Replica first = new Replica();
                Replica second = new Replica()) {
            List<Replica> replicas = List.of(first, second);
            applyRandomStep(replicas, expected, random, 20_000);
            CheckpointManifest manifest = null;
            for (int round = 0; round < 6; round++) {
                Map<Key, Long> expectedAtMark = new HashMap<>(expected);
                CheckpointWriter writer = new CheckpointWriter(
                        replicas.get(round % 2).store, new ShardRange(0, 1), manifest, new byte[0]);
                replicas.get(1 - round % 2).store.markCheckpoint();
                if (round == 2) {
                    applyRandomStep(replicas, expected, random, 4_000);
                    writer.close();
                    continue;
                }
                manifest = parts.writeCheckpoint(writer, () -> applyRandomStep(replicas, expected, random, 4_000));
                second.store.confirmCheckpoint(manifest);
                assertThat(readCheckpoint(manifest, shardCount)).isEqualTo(expectedAtMark);
                // Only one replica is read, so their buckets split differently.
                Map<Key, Long> content = new HashMap<>();
                first.addContent(content);
                assertThat(content).isEqualTo(expected);
            }
        }
    }

    @Test
    void offloadsCheckpointedRowsOfALargeTableAndStillFindsCancelsAndRestoresThem() {
        Random random = new Random(1);
        Map<Key, Long> expected = new HashMap<>();
        try (Replica replica = new Replica()) {
            CheckpointManifest manifest = null;
            Map<Key, Long> expectedAtMark = Map.of();
            for (int round = 0; round < 16; round++) {
                applyWideStep(replica, expected, random, 100_000);
                boolean isFull = round == 13;
                expectedAtMark = round == 15 ? new HashMap<>(expected) : expectedAtMark;
                manifest = parts.writeCheckpoint(
                        new CheckpointWriter(
                                replica.store, new ShardRange(0, 1), isFull ? null : manifest, new byte[0]),
                        () -> applyWideStep(replica, expected, random, 500));
                replica.store.confirmCheckpoint(manifest);
                parts.retainParts(List.of(manifest));
            }

            assertThat((long) replica.getTable().getSummary().rowCount())
                    .isLessThan(replica.getTable().getRowCount() / 2);
            assertThat(readCheckpoint(manifest, 1).equals(expectedAtMark)).isTrue();
            Map<Key, Long> content = new HashMap<>();
            replica.addContent(content);
            assertThat(content.equals(expected)).isTrue();

            // Enough lookups to load the runs back into memory.
            for (int count = 0; count < 2_000; count++) {
                replica.getTable().findRows(new long[] {1}, new IntArrayList(), _ -> {});
                replica.getTable().clearFoundRows();
            }
            IntStream.range(0, 5).forEach(_ -> replica.addContent(new HashMap<>()));
            int readCount = parts.getReadCount();
            content.clear();
            replica.addContent(content);
            assertThat(content.equals(expected)).isTrue();
            assertThat(parts.getReadCount()).isEqualTo(readCount);
            replica.store.dropDeltaTable("rows");
            for (int step = 0; step < 100; step++) {
                replica.store.beginStep(replica.store.getTimestamp() + 1);
            }
            replica.pool.sweep();
            assertThat(replica.pool.getValueCount()).isZero();
        }
    }

    @Test
    void mergesRunsAcrossCheckpointsOfAlternatingAndLaggingReplicas() {
        minOffloadBytes = 16_000;
        Random random = new Random(1);
        Map<Key, Long> expected = new HashMap<>();
        try (Replica first = new Replica();
                Replica second = new Replica()) {
            List<Replica> replicas = new ArrayList<>(List.of(first, second));
            CheckpointManifest manifest = null;
            int openMergeCount = 0;
            for (int round = 0; round < 70; round++) {
                applyRandomStep(replicas, expected, random, 1_000);
                Collections.shuffle(replicas, random);
                replicas.getLast().store.markCheckpoint();
                manifest = writeCheckpoint(replicas.getFirst(), new ShardRange(0, 1), manifest);
                if (random.nextInt(4) > 0) {
                    replicas.getLast().store.confirmCheckpoint(manifest);
                }
                RunSet runs = manifest.tables().getFirst().runs();
                openMergeCount += runs.merges().size();
                assertThat(runs.listRuns()).hasSizeLessThan(24);
                if (round % 7 == 0) {
                    Map<Key, Long> content = new HashMap<>();
                    replicas.getLast().addContent(content);
                    assertThat(content.equals(expected)
                                    && readCheckpoint(manifest, 2).equals(expected))
                            .isTrue();
                }
            }
            assertThat(openMergeCount).isPositive();
        }
    }

    @Test
    void readsTheInputsOfAMergeInFewLargePieces() {
        minOffloadBytes = 16_000;
        Random random = new Random(1);
        try (Replica replica = new Replica()) {
            CheckpointManifest manifest = null;
            for (int round = 0; round < 8; round++) {
                Map<Key, Long> delta = new HashMap<>();
                while (delta.size() < 50_000) {
                    delta.put(new Key(random.nextInt(GROUP_COUNT), 10 * random.nextLong(1L << 40) + 1), 1L);
                }
                replica.applyStep(delta);
                manifest = writeCheckpoint(replica, new ShardRange(0, 1), manifest);
                replica.store.confirmCheckpoint(manifest);
            }
            RunSet.Merge merge = manifest.tables().getFirst().runs().merges().getFirst();

            assertThat(merge.output().getRowCount()).isGreaterThan(90_000);
            assertThat(parts.getReadCount())
                    .isLessThanOrEqualTo(3 * merge.inputs().size());
        }
    }

    @Test
    void releasesAllPartsOnceAllRowsAreRetracted() {
        Map<Key, Long> expected = new HashMap<>();
        try (Replica replica = new Replica()) {
            applyWideStep(replica, expected, new Random(1), 50_000);
            CheckpointManifest manifest = writeCheckpoint(replica, new ShardRange(0, 1), null);
            assertThat(manifest.listRunParts()).isNotEmpty();
            replica.applyStep(Maps.transformValues(expected, count -> -count));
            for (int round = 0; round < 3; round++) {
                manifest = writeCheckpoint(replica, new ShardRange(0, 1), manifest);
                replica.applyStep(Map.of());
            }
            assertThat(manifest.getParts()).isEmpty();
        }
    }

    @Test
    void writesTheRemainingRowsInsteadOfMoreRetractions() {
        Random random = new Random(1);
        Map<Key, Long> expected = new HashMap<>();
        ShardRange range = new ShardRange(0, 1);
        try (Replica replica = new Replica()) {
            CheckpointManifest base = null;
            for (int round = 0; round < 3; round++) {
                applyWideStep(replica, expected, random, 50_000);
                base = writeCheckpoint(replica, range, base);
            }
            Map<Key, Long> retracted = Maps.filterKeys(expected, key -> key.member() % 11 != 0);
            replica.applyStep(Maps.transformValues(retracted, count -> -count));
            retracted.clear();
            applyWideStep(replica, expected, random, 1_000);
            Map<Key, Long> expectedAtMark = new HashMap<>(expected);

            CheckpointManifest manifest = parts.writeCheckpoint(
                    new CheckpointWriter(replica.store, range, base, new byte[0]),
                    () -> applyWideStep(replica, expected, random, 500));

            assertThat(Part.sumBytes(manifest.getParts())).isLessThan(Part.sumBytes(base.getParts()) / 5);
            assertThat(readCheckpoint(manifest, 2).equals(expectedAtMark)).isTrue();
        }
    }

    @Test
    void extendsTheLeasedCheckpointAfterAMissedConfirmation() {
        minOffloadBytes = 1;
        Random random = new Random(1);
        Map<Key, Long> expected = new HashMap<>();
        ShardRange range = new ShardRange(0, 1);
        try (Replica replica = new Replica()) {
            applyWideStep(replica, expected, random, 100);
            replica.store.openTable("keyed", TableLayout.of(1, 0)).findOrInsertAll(new long[][] {{7}}, 1, new int[1]);
            CheckpointManifest leased = writeCheckpoint(replica, range, null);
            applyWideStep(replica, expected, random, 100);
            CheckpointManifest missed =
                    parts.writeCheckpoint(new CheckpointWriter(replica.store, range, leased, new byte[0]), () -> {});
            applyWideStep(replica, expected, random, 100);
            replica.store.markCheckpoint();
            applyWideStep(replica, expected, random, 100);

            CheckpointWriter writer = new CheckpointWriter(replica.store, range, missed, new byte[0]);
            CheckpointManifest manifest = parts.writeCheckpoint(writer, () -> {});

            assertThat(writer.getReusedTimestamp()).isEqualTo(leased.timestamp());
            assertThat(manifest.listChainParts()).extracting(Part::timestamp).containsExactly(leased.timestamp());
            assertThat(readCheckpoint(manifest, 1)).isEqualTo(expected);
        }
    }

    @Test
    void returnsTheMemoryOfABurstOnceItIsOffloaded() {
        try (Replica replica = new Replica()) {
            long[] keys = LongStream.range(0, 1_500_000).toArray();
            DeltaTable table = replica.store.openDeltaTable("rows", LAYOUT);
            table.appendRows(new long[][] {keys, keys, keys}, keys.length);
            CheckpointManifest manifest = null;
            for (int round = 0; round < 2; round++) {
                manifest = writeCheckpoint(replica, new ShardRange(0, 1), manifest);
                table.appendRows(new long[][] {keys, keys, keys}, 100);
                for (int step = 0; step < 500; step++) {
                    replica.store.beginStep(replica.store.getTimestamp() + 1);
                }
            }
            table.appendRows(new long[][] {keys, keys, keys}, 100);
            IntArrayList rows = new IntArrayList();
            table.findRows(new long[] {7}, new IntArrayList(), rows::addAll);

            assertThat(table.getMemoryBytes()).isLessThan(1 << 20);
            assertThat(replica.store.getAllocator().getBudget().getHeap().getBucketBytes())
                    .isLessThan(2_000);
            assertThat(rows.intStream().mapToLong(row -> Memory.getWord(table.getAddress(row), 2)))
                    .containsExactly(7L, 7L, 7L, 7L);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rescalesRepeatedlyWithoutRewritingRuns(int partitionColumn) {
        layout = LAYOUT.withPartitioning(Partitioning.byColumns(partitionColumn));
        Map<Key, Long> expected = new HashMap<>();
        List<CheckpointManifest> manifests;
        try (Replica replica = new Replica()) {
            applyWideStep(replica, expected, new Random(1), 50_000);
            manifests = List.of(writeCheckpoint(replica, new ShardRange(0, 1), null));
        }
        int partCount = parts.getParts().size();
        for (int shardCount : new int[] {3, 2, 5, 1}) {
            List<CheckpointManifest> sources = manifests;
            Map<Key, Long> content = new HashMap<>();
            manifests = new ArrayList<>();
            for (int index = 0; index < shardCount; index++) {
                ShardRange range = new ShardRange(index, shardCount);
                try (Replica shard = new Replica(range)) {
                    assertThat(new CheckpointRestorer(shard.store, range, sources).isComplete())
                            .isTrue();
                    shard.applyStep(Map.of());
                    shard.addContent(content);
                    manifests.add(writeCheckpoint(shard, range, sources.getFirst()));
                }
            }
            assertThat(content.equals(expected)).isTrue();
        }
        assertThat(parts.getParts()).hasSize(partCount);
    }

    @Test
    void movesOnlyThePartsOfItsOwnHashesToANewShard() {
        CheckpointManifest manifest;
        try (Replica replica = new Replica()) {
            long[] keys = new Random(1).longs(500_000, 1, 1L << 60).toArray();
            replica.store.openDeltaTable("rows", layout).appendRows(new long[][] {keys, keys, keys}, keys.length);
            manifest = writeCheckpoint(replica, new ShardRange(0, 1), null);
        }
        ShardRange range = new ShardRange(2, 4);
        try (Replica shard = new Replica(range)) {
            parts.restoreCheckpoint(shard.store, range, List.of(manifest));

            assertThat(shard.getTable().getRowCount()).isBetween(120_000L, 130_000L);
            assertThat(manifest.listRunParts()).hasSizeGreaterThan(10);
            assertThat(writeCheckpoint(shard, range, null).listRunParts()).hasSizeLessThan(6);
        }
    }

    @Test
    void refusesToCompleteAMergeThatChangesTheSum() {
        minOffloadBytes = 1;
        try (Replica replica = new Replica()) {
            CheckpointManifest manifest = null;
            for (long member = 1; member <= 7; member++) {
                replica.applyStep(Map.of(new Key(1, member), 1L));
                manifest = writeCheckpoint(replica, new ShardRange(0, 1), manifest);
            }
            replica.applyStep(Map.of());
            replica.getTable().setConsolidator((_, from, to) -> Math.max(from, to - 3));
            CheckpointManifest base = manifest;

            assertThatThrownBy(() -> writeCheckpoint(replica, new ShardRange(0, 1), base))
                    .hasMessageContaining("has changed digest=");
        }
    }

    @Test
    void convertsAChainToRunsAfterAnAbandonedAttempt() {
        ShardRange range = new ShardRange(0, 1);
        Map<Key, Long> expected = new HashMap<>();
        CheckpointManifest chain;
        minOffloadBytes = Long.MAX_VALUE;
        try (Replica replica = new Replica()) {
            applyWideStep(replica, expected, new Random(1), 50_000);
            chain = writeCheckpoint(replica, range, null);
        }
        minOffloadBytes = 1 << 20;
        try (Replica replica = new Replica()) {
            parts.restoreCheckpoint(replica.store, range, List.of(chain));
            replica.applyStep(Map.of());
            try (CheckpointWriter abandoned = new CheckpointWriter(replica.store, range, chain, new byte[0])) {
                abandoned.writeSlice();
            }
            applyWideStep(replica, expected, new Random(2), 1_000);
            CheckpointManifest converted = writeCheckpoint(replica, range, chain);
            parts.retainParts(List.of(converted));

            assertThat(converted.listRunParts()).isNotEmpty();
            assertThat(readCheckpoint(converted, 1).equals(expected)).isTrue();
        }
    }

    private CheckpointManifest writeCheckpoint(Replica replica, ShardRange range, CheckpointManifest base) {
        CheckpointManifest manifest =
                parts.writeCheckpoint(new CheckpointWriter(replica.store, range, base, new byte[0]), () -> {});
        replica.store.confirmCheckpoint(manifest);
        return manifest;
    }

    @Test
    void staysSmallUnderRepeatedChangesAndReleasesHandlesWhenDropped() {
        try (Replica replica = new Replica()) {
            for (int step = 0; step < 200; step++) {
                Map<Key, Long> delta = new HashMap<>();
                for (long member = 0; member < 1_000; member++) {
                    delta.put(new Key(member % GROUP_COUNT, member), 1L);
                }
                replica.applyStep(delta);
            }
            assertThat(replica.getTable().getRowCount()).isLessThan(6_000);
            replica.store.dropDeltaTable("rows");
            replica.store.beginStep(replica.store.getTimestamp() + 1);
            replica.pool.sweep();
            assertThat(replica.pool.getValueCount()).isZero();
        }
    }

    private static void applyRandomStep(List<Replica> replicas, Map<Key, Long> expected, Random random, int rowCount) {
        Map<Key, Long> delta = new HashMap<>();
        for (int index = 0; index < rowCount; index++) {
            Key key = random.nextBoolean()
                    ? new Key(0, random.nextInt(15_000))
                    : new Key(random.nextInt(GROUP_COUNT), random.nextInt(60));
            delta.put(key, expected.containsKey(key) && random.nextBoolean() ? -expected.get(key) : 1);
        }
        delta.forEach((key, count) -> addCount(expected, key, count));
        replicas.forEach(replica -> replica.applyStep(delta));
    }

    /** Inserts or retracts keys of a domain that is large enough for most of them to be new. */
    private static void applyWideStep(Replica replica, Map<Key, Long> expected, Random random, int rowCount) {
        Map<Key, Long> delta = new HashMap<>();
        for (int index = 0; index < rowCount; index++) {
            Key key = new Key(random.nextInt(GROUP_COUNT), 307L * random.nextInt(20_000));
            delta.put(key, expected.containsKey(key) ? -expected.get(key) : 1);
        }
        delta.forEach((key, count) -> addCount(expected, key, count));
        replica.applyStep(delta);
    }

    private Map<Key, Long> readCheckpoint(CheckpointManifest manifest, int shardCount) {
        Map<Key, Long> content = new HashMap<>();
        for (int index = 0; index < shardCount; index++) {
            try (Replica restored = new Replica(new ShardRange(index, shardCount))) {
                CheckpointRestorer restorer =
                        new CheckpointRestorer(restored.store, new ShardRange(index, shardCount), List.of(manifest));
                restorer.getParts().forEach(part -> restorer.acceptPart(parts.readPart(part)));
                restored.addContent(content);
            }
        }
        return content;
    }

    private static void addCount(Map<Key, Long> content, Key key, long count) {
        content.merge(key, count, (sum, addend) -> sum + addend == 0 ? null : sum + addend);
    }
}
