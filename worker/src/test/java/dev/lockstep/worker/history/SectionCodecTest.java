package dev.lockstep.worker.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.worker.history.SectionCodec.EncodedSection;
import dev.lockstep.worker.history.SectionCodec.Header;
import dev.lockstep.worker.output.CompletedTimestamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SectionCodecTest {
    private static final int VIEW_ID = 7;
    private static final int BLOCK_ROW_COUNT = 1001;

    private final ValuePool pool = new ValuePool();
    private final BlockCompressor compressor = new BlockCompressor();
    private final Random random = new Random(1);
    private final List<LongSupplier> wordGenerators = List.of(
            () -> 5,
            () -> random.nextLong(3),
            () -> random.nextLong(1 << 20) * 32 + 2,
            () -> random.nextLong() >> random.nextInt(11, 64),
            () -> random.nextLong() >> random.nextInt(1, 64),
            () -> random.nextInt(50) == 0 ? random.nextLong(1L << 52) : 0,
            () -> random.nextBoolean() ? Words.INFINITY : Words.NEGATIVE_INFINITY,
            () -> random.nextBoolean() ? 1L << 62 : -(1L << 62),
            () -> random.nextInt(9) == 0 ? Words.NULL : random.nextInt(),
            () -> pool.intern(("a text of some length " + random.nextInt(300)).getBytes(UTF_8)));

    @Test
    void restoresEachTimestampOfRandomDeltas() {
        for (int trial = 0; trial < 300; trial++) {
            List<LongSupplier> columns = random.ints(trial % 6, 0, wordGenerators.size())
                    .mapToObj(wordGenerators::get)
                    .toList();
            checkRoundTrip(
                    generateHistory(columns, 1 + random.nextInt(500), 1 + random.nextInt(12), 1 + random.nextInt(400)));
        }
    }

    @Test
    void restoresMoreRowsAndMoreTextThanTheDictionaryHolds() {
        checkRoundTrip(generateHistory(List.of(random::nextInt, random::nextInt), 100_000, 3, 80_000));
        LongSupplier text =
                () -> pool.intern("%9d".formatted(random.nextInt()).repeat(200).getBytes(UTF_8));
        checkRoundTrip(generateHistory(List.of(random::nextInt, text), 3_000, 6, 2_000));
    }

    @Test
    void restoresAViewWhoseColumnCountChanges() {
        checkRoundTrip(Stream.of(2, 3)
                .flatMap(columnCount -> generateHistory(wordGenerators.subList(0, columnCount), 9, 3, 9).stream())
                .toList());
    }

    @Test
    void storesUpdatesOfHotRowsWithoutTheirOldValues() {
        List<LongSupplier> columns = Collections.nCopies(6, () -> random.nextInt(1 << 30));
        List<CompletedTimestamp> history = generateHistory(columns, 100, 200, 100);
        assertThat(checkRoundTrip(history).bytes().length)
                .isLessThan(SectionCodec.encode(history).bytes().length / 3);
    }

    /** Changes {@code changeCount} random rows of a view with up to {@code keyCount} at each timestamp. */
    private List<CompletedTimestamp> generateHistory(
            List<LongSupplier> columns, int keyCount, int timestampCount, int changeCount) {
        long[][] rowsByKey = new long[keyCount][];
        List<CompletedTimestamp> history = new ArrayList<>();
        for (int timestamp = 1; timestamp <= timestampCount; timestamp++) {
            Batch rows = new Batch(columns.size());
            random.ints(timestamp % 5 == 4 ? 0 : changeCount, 0, keyCount)
                    .forEach(key -> rowsByKey[key] = changeRow(rowsByKey[key], columns, rows));
            history.add(new CompletedTimestamp(
                    timestamp,
                    timestamp - 1,
                    1,
                    1,
                    new OutputChecksum(1, timestamp),
                    0,
                    encodeDeltas(rows),
                    List.of()));
        }
        return history;
    }

    private long[] changeRow(long[] oldRow, List<LongSupplier> columns, Batch rows) {
        long weight = random.nextInt(20) == 0 ? 2 + random.nextInt(5) : 1;
        long[] newRow = columns.stream().mapToLong(LongSupplier::getAsLong).toArray();
        if (oldRow != null) {
            rows.appendRow(oldRow, -weight);
            if (random.nextInt(20) == 0) {
                return null;
            }
            int changedIndex = random.nextInt(newRow.length + 1);
            Arrays.setAll(newRow, index -> index == changedIndex ? newRow[index] : oldRow[index]);
        }
        rows.appendRow(newRow, weight);
        return newRow;
    }

    private List<ViewDelta> encodeDeltas(Batch rows) {
        List<ViewDelta> deltas = new ArrayList<>();
        int[] allRows = IntStream.range(0, rows.getRowCount()).toArray();
        for (int from = 0; from < allRows.length; from += BLOCK_ROW_COUNT) {
            int to = Math.min(allRows.length, from + BLOCK_ROW_COUNT);
            ByteWriter writer = new ByteWriter();
            new DeltaCodec().encode(rows, allRows, from, to, pool, writer);
            deltas.add(new ViewDelta(VIEW_ID, to - from, 0, writer.toByteArray()));
        }
        return deltas;
    }

    private EncodedSection checkRoundTrip(List<CompletedTimestamp> history) {
        EncodedSection section = SectionCodec.compress(
                Lists.transform(Lists.partition(history, 2), SectionCodec::encode), _ -> true, compressor);
        Header header = SectionCodec.decodeHeader(new ByteReader(section.bytes(), 0, section.headerBytes()));
        SectionCodec.Block block = Iterables.getOnlyElement(header.blocks());
        int startIndex = random.nextInt(2);
        SectionCodec.decodeBlocks(
                header,
                Map.of(VIEW_ID, new ByteReader(section.bytes(), block.offset(), block.length())),
                header.timestamps(),
                startIndex);

        assertThat(header.timestamps()).hasSameSizeAs(history);
        for (int index = 0; index < history.size(); index++) {
            CompletedTimestamp actual = header.timestamps().get(index);
            assertThat(actual.withDeltas(0, List.of()))
                    .isEqualTo(history.get(index).withDeltas(0, List.of()));
            assertThat(hashRows(actual.deltas()))
                    .isEqualTo(hashRows(
                            index < startIndex ? List.of() : history.get(index).deltas()));
        }
        return section;
    }

    /** Returns a hash of each weighted row, in ascending order. */
    private long[] hashRows(List<ViewDelta> deltas) {
        LongArrayList hashes = new LongArrayList();
        for (ViewDelta delta : deltas) {
            Batch rows = delta.decodeRows(pool);
            assertThat(rows.getRowCount()).isEqualTo(delta.rowCount());
            for (int row = 0; row < rows.getRowCount(); row++) {
                hashes.add(Arrays.stream(rows.copyRow(row))
                        .reduce(Hashing.combine(Hashing.SEED, rows.getWeight(row)), Hashing::combine));
            }
        }
        return hashes.longStream().sorted().toArray();
    }
}
