package dev.lockstep.dataflow.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.CountingSort;
import dev.lockstep.dataflow.runtime.Scratch;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class PayloadTest {
    private static final int SHARD_COUNT = 12;

    private final Random random = new Random(1);
    private final ValuePool senderPool = new ValuePool();
    private final Outbox outbox = new Outbox(SHARD_COUNT, senderPool);
    private final Map<List<Long>, BigInteger> sentWeights = new HashMap<>();

    @Test
    void deliversColumnsOfEveryEncodingDirectlyAndThroughRelay() {
        PayloadCombiner combiner = new PayloadCombiner(SHARD_COUNT);
        for (int iteration = 0; iteration < 60; iteration++) {
            sentWeights.clear();
            for (int channel = random.nextInt(12); channel >= 0; channel--) {
                LongSupplier[] columns = new LongSupplier[random.nextInt(9)];
                Arrays.setAll(columns, _ -> createColumnGenerator());
                int rowCount = 1 + random.nextInt(random.nextBoolean() ? 8 : Scratch.CHUNK_ROWS);
                sendRows(channel, rowCount, () -> random.nextInt(5) - 2L, columns);
            }
            Routes routes = createRandomRoutes();
            byte[][] payloads = outbox.takePayloads(routes);
            assertThat(receiveRows(payloads, routes)).isEqualTo(sentWeights);

            Routes relayRoutes = createRandomRoutes();
            byte[][] combined = combiner.combinePayloads(listPayloads(payloads), relayRoutes);
            assertThat(receiveRows(combined, relayRoutes)).isEqualTo(sentWeights);
        }
    }

    @Test
    void relayForwardsWeightsWhoseSumOverflows() {
        sendRows(0, 100, () -> Long.MAX_VALUE, () -> 7);
        Routes routes = Routes.createShared(SHARD_COUNT);

        byte[][] combined =
                new PayloadCombiner(SHARD_COUNT).combinePayloads(listPayloads(outbox.takePayloads(routes)), routes);

        assertThat(receiveRows(combined, routes)).isEqualTo(sentWeights);
    }

    @Test
    void writesRepeatedTextOncePerPayload() {
        for (int channel = 0; channel < 20; channel++) {
            sendRows(channel, 500, () -> 1, () -> internText(random.nextInt(16), 40), () -> random.nextInt(4096));
        }

        assertThat(outbox.takePayloads(Routes.createShared(SHARD_COUNT))[0]).hasSizeLessThan(22_000);
    }

    private LongSupplier createColumnGenerator() {
        int shift = random.nextInt(Long.SIZE);
        int distinctCount = 1 << random.nextInt(9);
        int textLength = random.nextBoolean() ? 10 : 80;
        long constant = random.nextLong() >> 1;
        LongSupplier values = switch (random.nextInt(4)) {
            case 0 -> () -> Math.max(Words.MIN_INLINE, random.nextLong() >> shift);
            case 1 -> () -> constant + ((long) random.nextInt(distinctCount) << 50);
            case 2 -> () -> internText(random.nextInt(distinctCount), textLength);
            default -> () -> random.nextInt(distinctCount);
        };
        return random.nextInt(4) > 0 ? values : () -> random.nextInt(5) == 0 ? Words.NULL : values.getAsLong();
    }

    private long internText(int number, int length) {
        byte[] bytes = ("x".repeat(length) + number).getBytes(UTF_8);
        return senderPool.intern(bytes, 0, bytes.length);
    }

    private Routes createRandomRoutes() {
        int routeCount = 1 + random.nextInt(SHARD_COUNT);
        return new Routes(SHARD_COUNT, routeCount, _ -> random.nextInt(routeCount));
    }

    private void sendRows(int channel, int rowCount, LongSupplier weights, LongSupplier... columns) {
        Batch rows = new Batch(columns.length);
        int[] destinations = random.ints(rowCount, 0, SHARD_COUNT).toArray();
        for (int row = 0; row < rowCount; row++) {
            rows.appendRow(
                    Arrays.stream(columns).mapToLong(LongSupplier::getAsLong).toArray(), weights.getAsLong());
            addWeight(sentWeights, destinations[row], channel, rows, row, senderPool);
        }
        int[] ends = new int[SHARD_COUNT];
        int[] sortedRows = new int[rowCount];
        CountingSort.sortIndexes(destinations, rowCount, ends, sortedRows);
        outbox.packRows(rows, sortedRows, new Scratch());
        outbox.addRuns(channel, columns.length, 0, ends, -1);
    }

    private static Map<List<Long>, BigInteger> receiveRows(byte[][] payloads, Routes routes) {
        Map<List<Long>, BigInteger> weights = new HashMap<>();
        ValuePool pool = new ValuePool();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            List<PackedRun> runs = new ArrayList<>();
            new PayloadReader(shard, pool, (_, _) -> {}, runs::add)
                    .readPayload(Objects.requireNonNullElse(payloads[routes.getRoute(shard)], new byte[0]));
            for (PackedRun run : runs) {
                Batch rows = new Batch(run.getValueCount(), run.getRowCount());
                run.appendTo(rows, new ColumnCodec(), pool);
                for (int row = 0; row < rows.getRowCount(); row++) {
                    addWeight(weights, shard, run.getChannel(), rows, row, pool);
                }
            }
        }
        return weights;
    }

    private static void addWeight(
            Map<List<Long>, BigInteger> weights, long shard, long channel, Batch rows, int row, ValuePool pool) {
        List<Long> key = new ArrayList<>(List.of(shard, channel));
        Arrays.stream(rows.copyRow(row)).map(pool::hash).forEach(key::add);
        weights.merge(key, BigInteger.valueOf(rows.getWeight(row)), BigInteger::add);
        weights.remove(key, BigInteger.ZERO);
    }

    private static List<byte[]> listPayloads(byte[][] payloads) {
        return Arrays.stream(payloads).filter(Objects::nonNull).toList();
    }
}
