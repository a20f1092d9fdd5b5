package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.MemoryBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row is (group, member, count). Group 0 is large, and every tenth member is text in the pool. */
final class DeltaTableTest {
    private static final TableLayout LAYOUT =
            TableLayout.of(2, 1).withGroupWidth(1).withPartitioning(Partitioning.byColumns(0));
    private static final int GROUP_COUNT = 300;

    private final PartStore parts = new PartStore();

    private record Key(long group, long member) {}

    private static final class Replica implements AutoCloseable {
        final ValuePool pool = new ValuePool();
        final StateStore store = new StateStore(pool, MemoryBudget.createUnlimited());

        DeltaTable getTable() {
            DeltaTable table = store.openDeltaTable("rows", LAYOUT);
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

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void restoresIncrementsThatAlternatingReplicasWriteDuringChanges(int shardCount) {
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
                second.store.confirmCheckpoint(manifest.timestamp());
                assertThat(readCheckpoint(manifest, shardCount)).isEqualTo(expectedAtMark);
                // Only one replica is read, so their buckets split differently.
                Map<Key, Long> content = new HashMap<>();
                first.addContent(content);
                assertThat(content).isEqualTo(expected);
            }
        }
    }

    @Test
    void packsCheckpointedRowsOfALargeTableAndStillFindsCancelsAndRestoresThem() {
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
                replica.store.confirmCheckpoint(manifest.timestamp());
            }

            assertThat(replica.getTable().getPackedRowCount())
                    .isGreaterThan(replica.getTable().getRowCount() / 2);
            assertThat(readCheckpoint(manifest, 1).equals(expectedAtMark)).isTrue();
            // Enough lookups to split the packed buckets.
            for (int count = 0; count < 100; count++) {
                replica.getTable().findRows(new long[] {1}, new IntArrayList(), _ -> {});
            }
            Map<Key, Long> content = new HashMap<>();
            replica.addContent(content);
            assertThat(content.equals(expected)).isTrue();
            replica.store.dropDeltaTable("rows");
            for (int step = 0; step < 100; step++) {
                replica.store.beginStep(replica.store.getTimestamp() + 1);
            }
            replica.pool.sweep();
            assertThat(replica.pool.getValueCount()).isZero();
        }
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
            try (Replica restored = new Replica()) {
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
