package dev.lockstep.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeltaSplitterTest {
    private static final int COLUMN_COUNT = 3;
    private static final int VIEW_ID = 7;

    private final ValuePool pool = new ValuePool();

    @Test
    void keepsEverySelectedRowOnceAndFewOthersInEveryColumnEncoding() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            long[][] domains = Stream.generate(() -> createDomain(random))
                    .limit(COLUMN_COUNT)
                    .toArray(long[][]::new);
            List<ViewDelta> deltas =
                    Stream.generate(() -> createDelta(random, domains)).limit(3).toList();
            List<ViewSelection> selections = Stream.generate(() -> createSelection(random, domains))
                    .limit(1 + random.nextInt(4))
                    .toList();

            List<List<ViewDelta>> results = new DeltaSplitter(selections).splitDeltas(deltas);

            for (int index = 0; index < selections.size(); index++) {
                ViewSelection.Keys keys = selections.get(index).keysByView().get(VIEW_ID);
                Predicate<List<Long>> isSelected =
                        row -> Arrays.binarySearch(keys.hashes(), pool.hash(row.get(keys.columnIndex()))) >= 0;
                List<List<Long>> expected = listRows(deltas).filter(isSelected).toList();
                assertThat(listRows(results.get(index)).filter(isSelected).toList())
                        .as("seed=%d", seed)
                        .hasSameSizeAs(expected)
                        .containsAll(expected);
                assertThat(listRows(results.get(index)).count()).isLessThanOrEqualTo(2L * expected.size());
            }
        }
    }

    @Test
    void selectsNoRowByAColumnThatTheDeltaLacks() {
        Random random = new Random(1);
        long[][] domains = {{1}, {2}, {3}};
        DeltaSplitter splitter = new DeltaSplitter(List.of(
                new ViewSelection.Builder()
                        .addKeys(VIEW_ID, COLUMN_COUNT, pool.hash(2))
                        .build(),
                new ViewSelection.Builder().addKeys(VIEW_ID, 1, pool.hash(2)).build()));

        for (int step = 0; step < 2; step++) {
            ViewDelta delta = createDelta(random, domains);
            List<List<ViewDelta>> results = splitter.splitDeltas(List.of(delta));

            assertThat(results.getFirst()).isEmpty();
            assertThat(listRows(results.getLast()))
                    .hasSize(delta.decodeRows(pool).getRowCount());
        }
    }

    @Test
    void selectsAViewWholeIfItsKeysAreInTwoColumns() {
        ViewSelection first =
                new ViewSelection.Builder().addKeys(1, 0, 5).addKeys(2, 0, 5).build();
        ViewSelection second =
                new ViewSelection.Builder().addKeys(1, 0, 3).addKeys(2, 1, 5).build();
        assertThat(ViewSelection.unite(List.of(first, second)))
                .isEqualTo(new ViewSelection.Builder()
                        .addKeys(1, 0, 3, 5)
                        .addView(2)
                        .build());
    }

    /** Returns few or many values: narrow, wide, or mixed with handles and NULL. */
    private long[] createDomain(Random random) {
        int kind = random.nextInt(3);
        return LongStream.generate(() -> switch (kind == 2 ? random.nextInt(4) : kind) {
                    case 0 -> random.nextInt(1000);
                    case 1 -> random.nextLong() >> 2;
                    case 2 -> TextWords.fromString("a value that is not inline " + random.nextInt(), pool);
                    default -> Words.NULL;
                })
                .limit(1 + random.nextInt(random.nextBoolean() ? 4 : 200))
                .toArray();
    }

    private ViewDelta createDelta(Random random, long[][] domains) {
        Batch rows = new Batch(COLUMN_COUNT);
        int firstChangedColumn = random.nextInt(COLUMN_COUNT);
        for (int remaining = 1 + random.nextInt(80); remaining > 0; remaining--) {
            long[] row = Arrays.stream(domains)
                    .mapToLong(domain -> domain[random.nextInt(domain.length)])
                    .toArray();
            boolean isUpdate = random.nextBoolean();
            rows.appendRow(row, isUpdate ? -1 : 2);
            if (isUpdate) {
                for (int column = firstChangedColumn; column < COLUMN_COUNT; column++) {
                    row[column] = domains[column][random.nextInt(domains[column].length)];
                }
                rows.appendRow(row, 1);
            }
        }
        ByteWriter writer = new ByteWriter();
        new DeltaCodec().encode(rows, pool, writer);
        return new ViewDelta(VIEW_ID, rows.getRowCount(), 0, writer.toByteArray());
    }

    private ViewSelection createSelection(Random random, long[][] domains) {
        int column = random.nextInt(COLUMN_COUNT);
        long[] hashes = Arrays.stream(domains[column])
                .filter(_ -> random.nextInt(8) == 0)
                .map(pool::hash)
                .toArray();
        return new ViewSelection.Builder().addKeys(VIEW_ID, column, hashes).build();
    }

    /** Returns each row's words followed by its weight. */
    private Stream<List<Long>> listRows(List<ViewDelta> deltas) {
        return deltas.stream()
                .map(delta -> delta.decodeRows(pool))
                .flatMap(rows -> IntStream.range(0, rows.getRowCount())
                        .mapToObj(row -> LongStream.concat(
                                        Arrays.stream(rows.copyRow(row)), LongStream.of(rows.getWeight(row)))
                                .boxed()
                                .toList()));
    }
}
