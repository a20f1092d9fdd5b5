package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.chunk.Chunk;
import dev.lockstep.state.chunk.ChunkEncoder;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.chunk.ColumnBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A chunk holds one number, which is also its bounds, and 0 stands for an empty chunk. */
final class ChunkLogTest {
    private static final ShardRange WHOLE = new ShardRange(0, 1);
    private static final long STEP_MILLIS = 7_000;

    private final PartStore parts = new PartStore();
    private final NavigableMap<Long, CheckpointManifest> checkpoints = new TreeMap<>();

    private static final class NumberEncoder implements ChunkEncoder {
        private LongSummaryStatistics numbers = new LongSummaryStatistics();

        @Override
        public byte[] encodeChunk(byte[] bytes) {
            numbers.accept(Longs.fromByteArray(bytes));
            return bytes;
        }

        @Override
        public ColumnBounds takeBounds() {
            ColumnBounds.Builder builder = new ColumnBounds.Builder();
            builder.addColumn(0, numbers.getMin(), numbers.getMax(), false);
            numbers = new LongSummaryStatistics();
            return builder.buildBounds();
        }
    }

    /** The thresholds select earlier versions by reference, by copy, and a log that stays in memory. */
    @ParameterizedTest
    @CsvSource({"1,1", "2,1", "3,100000", "4,3000000", "5,1000000000"})
    void readsEveryReadableTimestampFromLeasedPartsOnly(long seed, long minOffloadBytes) {
        Random random = new Random(seed);
        List<StateStore> replicas =
                Arrays.asList(parts.createStore(WHOLE, minOffloadBytes), parts.createStore(WHOLE, minOffloadBytes));
        NavigableMap<Long, List<Long>> history = new TreeMap<>();
        List<Long> numbers = new ArrayList<>();
        for (long timestamp = STEP_MILLIS; timestamp <= 200 * STEP_MILLIS; timestamp += STEP_MILLIS) {
            applyRandomStep(replicas, timestamp, numbers, random);
            history.put(timestamp, List.copyOf(numbers));
            Collections.shuffle(replicas, random);
            if (random.nextInt(3) == 0) {
                runRandomCheckpoint(replicas, minOffloadBytes, random);
            }
            StateStore reader = replicas.getLast();
            long readTimestamp = history.ceilingKey(random.nextLong(reader.getHorizon(), timestamp + 1));
            long minimum = random.nextBoolean() ? 1 : random.nextLong(1, timestamp);
            assertThat(scanNumbers(openLog(reader), readTimestamp, minimum))
                    .isEqualTo(history.get(readTimestamp).stream()
                            .filter(number -> number >= minimum)
                            .toList());
            assertThat(openLog(reader).getRowCount())
                    .isEqualTo(numbers.stream().filter(number -> number > 0).count());
        }
        replicas.forEach(StateStore::close);
    }

    @Test
    void keepsItsMemoryFlatAndRestoresWithoutReading() {
        try (StateStore store = parts.createStore(WHOLE, 1 << 20)) {
            ChunkLog log = openLog(store);
            for (long timestamp = 1; timestamp <= 50; timestamp++) {
                store.beginStep(timestamp);
                log.append(createChunk(timestamp, 1 << 20));
                assertThat(log.getMemoryBytes()).isLessThan(2 << 20);
                store.confirmCheckpoint(writeCheckpoint(store));
            }
        }
        try (StateStore restored = parts.createStore(WHOLE, 1 << 20)) {
            assertThat(new CheckpointRestorer(
                                    restored,
                                    WHOLE,
                                    List.of(checkpoints.lastEntry().getValue()))
                            .isComplete())
                    .isTrue();
            assertThat(scanNumbers(openLog(restored), 50, 49)).containsExactly(49L, 50L);
            assertThat(parts.getReadCount()).isEqualTo(2);
        }
    }

    @Test
    void leasesTheRunsOfAMassDeleteAndOfADropUntilTheyAreUnreadable() {
        try (StateStore store = parts.createStore(WHOLE, 1 << 16)) {
            store.beginStep(1);
            ChunkLog log = openLog(store);
            LongStream.rangeClosed(1, 40).forEach(number -> log.append(createChunk(number, 1 << 20)));
            store.confirmCheckpoint(writeCheckpoint(store));
            store.beginStep(2);
            LongStream.range(1, 40).forEach(sequence -> log.replace(sequence, Chunk.EMPTY));
            store.confirmCheckpoint(writeCheckpoint(store));

            assertThat(log.getMemoryBytes()).isLessThan(4 << 20);
            assertThat(scanNumbers(log, 1, 1)).hasSize(40);
            assertThat(store.getLeasedTimestamp()).isEqualTo(1);

            passHistoryWindow(store);
            store.dropLog(log.getName());
            store.confirmCheckpoint(writeCheckpoint(store));
            assertThat(store.getLeasedTimestamp()).isEqualTo(2);

            passHistoryWindow(store);
            assertThat(store.getLeasedTimestamp()).isEqualTo(ChunkLog.NO_LEASE);
        }
    }

    /** The thresholds select earlier versions by reference, and a log that stays in memory. */
    @ParameterizedTest
    @ValueSource(longs = {1, Long.MAX_VALUE})
    void replacesManySmallChunksWithoutHeapForEach(long minOffloadBytes) {
        int chunkCount = 400_000;
        try (StateStore store = parts.createStore(WHOLE, minOffloadBytes)) {
            store.beginStep(1);
            ChunkLog log = openLog(store);
            LongStream.rangeClosed(1, chunkCount).forEach(number -> log.append(createChunk(number, Long.BYTES)));
            store.confirmCheckpoint(writeCheckpoint(store));
            LongStream.range(2, 100).forEach(store::beginStep);
            long liveBytes = measureLiveBytes();

            LongStream.range(1, chunkCount).forEach(sequence -> log.replace(sequence, Chunk.EMPTY));
            store.markCheckpoint();

            assertThat(measureLiveBytes() - liveBytes).isLessThan(16L * chunkCount);
            store.beginStep(100);
            store.confirmCheckpoint(writeCheckpoint(store));
            assertThat(scanNumbers(log, 1, 1)).hasSize(chunkCount);
            passHistoryWindow(store);
            assertThat(scanNumbers(log, store.getTimestamp(), 1)).containsExactly(1L);
            assertThat(log.getMemoryBytes()).isLessThan(100);
        }
    }

    @Test
    void cachesPartsOfSmallChunksWithoutAnObjectForEach() {
        int chunkCount = 400_000;
        try (StateStore store = parts.createStore(WHOLE, 1)) {
            store.beginStep(1);
            ChunkLog log = openLog(store);
            LongStream.rangeClosed(1, chunkCount).forEach(number -> log.append(createChunk(number, Long.BYTES)));
            store.confirmCheckpoint(writeCheckpoint(store));
            LongStream.range(2, 200).forEach(store::beginStep);
            long liveBytes = measureLiveBytes();

            assertThat(scanNumbers(log, 199, 1)).hasSize(chunkCount);

            assertThat(measureLiveBytes() - liveBytes).isLessThan(3 * log.getSizeBytes());
        }
    }

    private static long measureLiveBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    @Test
    void countsRescalesAndSummarizesTheRunsOfAnOlderFormat() {
        try (StateStore store = parts.createStore(WHOLE, Long.MAX_VALUE)) {
            store.beginStep(1);
            LongStream.rangeClosed(1, 10).forEach(number -> openLog(store).append(createChunk(number, 1 << 20)));
            List<ChunkRun> runs = writeCheckpoint(store).logs().getFirst().runs().stream()
                    .map(run -> run.withSummary(0, ColumnBounds.NONE))
                    .toList();
            checkpoints.put(
                    1L,
                    new CheckpointManifest(
                            1,
                            WHOLE,
                            List.of(),
                            List.of(),
                            List.of(new CheckpointManifest.Log("log", 10, 10, runs)),
                            new byte[0]));
        }
        for (ShardRange range : List.of(new ShardRange(0, 2), new ShardRange(1, 2))) {
            try (StateStore half =
                    parts.restoreCheckpoint(parts.createStore(range, 1), range, List.of(checkpoints.get(1L)))) {
                assertThat(openLog(half).getRowCount())
                        .isPositive()
                        .isEqualTo(scanNumbers(openLog(half), 1, 1).size());
            }
        }
        try (StateStore store =
                parts.restoreCheckpoint(parts.createStore(WHOLE, 1), WHOLE, List.of(checkpoints.get(1L)))) {
            ChunkLog log = openLog(store);
            store.beginStep(2);
            store.confirmCheckpoint(writeCheckpoint(store));

            assertThat(parts.getParts()).hasSize(10);
            assertThat(log.seekChunk(0, bounds -> bounds.getMaximum(0) >= 8)).isEqualTo(7);
        }
    }

    @Test
    void readsASingleChunkWithoutTheRestOfItsPart() {
        try (StateStore store = parts.createStore(WHOLE, 1)) {
            store.beginStep(1);
            ChunkLog log = openLog(store);
            LongStream.rangeClosed(1, 3_000).forEach(number -> log.append(createChunk(number, 1_000)));
            LongStream.range(0, 1_000).forEach(index -> log.replace(3 * index, Chunk.EMPTY));
            store.confirmCheckpoint(writeCheckpoint(store));
            passHistoryWindow(store);

            for (long sequence : new Random(1).longs(200, 0, 3_000).toArray()) {
                assertThat(log.getSortKey(sequence)).isEqualTo(sequence % 3 == 0 ? Long.MAX_VALUE : sequence + 1);
            }
            assertThat(parts.getMaxReadBytes()).isBetween(1, 6_000);
        }
    }

    private static void passHistoryWindow(StateStore store) {
        for (int step = 0; step < 11; step++) {
            store.beginStep(store.getTimestamp() + STEP_MILLIS);
        }
    }

    private static void applyRandomStep(List<StateStore> replicas, long timestamp, List<Long> numbers, Random random) {
        replicas.forEach(store -> store.beginStep(timestamp));
        for (int count = random.nextInt(4); count > 0; count--) {
            int sequence = numbers.isEmpty() || random.nextInt(3) > 0 ? numbers.size() : random.nextInt(numbers.size());
            long number = sequence < numbers.size() && random.nextBoolean() ? 0 : timestamp + count;
            Chunk chunk = number == 0 ? Chunk.EMPTY : createChunk(number, random.nextInt(8, 300_000));
            if (sequence == numbers.size()) {
                numbers.add(number);
                replicas.forEach(store -> openLog(store).append(chunk));
            } else if (numbers.get(sequence) != 0) {
                numbers.set(sequence, number);
                replicas.forEach(store -> openLog(store).replace(sequence, chunk));
            }
        }
    }

    /** The first replica writes or abandons a checkpoint, and the second confirms it, misses it or restarts from it. */
    private void runRandomCheckpoint(List<StateStore> replicas, long minOffloadBytes, Random random) {
        replicas.getLast().markCheckpoint();
        if (random.nextInt(5) == 0) {
            replicas.getFirst().markCheckpoint();
            return;
        }
        CheckpointManifest manifest = writeCheckpoint(replicas.getFirst());
        int choice = random.nextInt(10);
        if (choice == 0) {
            replicas.getLast().close();
            replicas.set(
                    1, parts.restoreCheckpoint(parts.createStore(WHOLE, minOffloadBytes), WHOLE, List.of(manifest)));
        } else if (choice > 2) {
            replicas.getLast().confirmCheckpoint(manifest);
        }
        long leasedTimestamp =
                replicas.stream().mapToLong(StateStore::getLeasedTimestamp).reduce(manifest.timestamp(), Math::min);
        parts.retainParts(checkpoints.tailMap(leasedTimestamp).values());
    }

    private CheckpointManifest writeCheckpoint(StateStore store) {
        CheckpointManifest base = Iterables.getLast(checkpoints.values(), null);
        CheckpointManifest manifest =
                parts.writeCheckpoint(new CheckpointWriter(store, WHOLE, base, new byte[0]), () -> {});
        checkpoints.put(manifest.timestamp(), manifest);
        return manifest;
    }

    private static List<Long> scanNumbers(ChunkLog log, long timestamp, long minimum) {
        Predicate<ColumnBounds> mayMatch = bounds -> !bounds.hasColumn(0) || bounds.getMaximum(0) >= minimum;
        return LongStream.iterate(
                        log.seekChunk(log.getFirstSequence(), mayMatch),
                        sequence -> sequence < log.getSequenceLimitAt(timestamp),
                        sequence -> log.seekChunk(sequence + 1, mayMatch))
                .mapToObj(sequence -> log.read(sequence, timestamp))
                .filter(chunk -> !chunk.isEmpty())
                .map(chunk -> Longs.fromByteArray(chunk.bytes()))
                .filter(number -> number >= minimum)
                .toList();
    }

    private static ChunkLog openLog(StateStore store) {
        ChunkLog log = store.openLog("log");
        log.setEncoderFactory(NumberEncoder::new);
        return log;
    }

    private static Chunk createChunk(long number, int sizeBytes) {
        return new Chunk(1, number, Arrays.copyOf(Longs.toByteArray(number), sizeBytes));
    }
}
