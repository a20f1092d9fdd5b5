package dev.lockstep.dataflow.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.expression.Expressions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewRewinderTest {
    private static final List<Column> COLUMNS =
            List.of(new Column("id", DataType.BIGINT, false), new Column("label", DataType.TEXT, false));
    private static final ReadRequest LABELS = new ReadRequest(1, 10, Expressions.TRUE, List.of(1), ReadRequest.START);

    private final ValuePool pool = new ValuePool();

    @Test
    void subtractsDeltasInAnyOrderFromRowsWithDuplicates() {
        ViewRewinder rewinder = new ViewRewinder(LABELS, COLUMNS, 1 << 20);
        rewinder.addDeltas(List.of(encodeDelta(Map.of("added and removed", -1, "added twice more", 2))));
        rewinder.addDeltas(
                List.of(encodeDelta(Map.of("added and removed", 1, "removed later on", -3, "added later on", 1))));

        Multiset<String> labels = HashMultiset.create();
        addLabels(rewinder.rewindPage(encodePage(Map.of("added twice more", 1, "never changed", 2))), labels);
        addLabels(rewinder.rewindPage(encodePage(Map.of("added twice more", 2, "added later on", 1))), labels);
        for (ReadPage page; (page = rewinder.pollRemovedRows()) != null; ) {
            addLabels(page, labels);
        }

        assertThat(labels)
                .isEqualTo(ImmutableMultiset.<String>builder()
                        .add("added twice more")
                        .addCopies("never changed", 2)
                        .addCopies("removed later on", 3)
                        .build());
    }

    /** The limits are below one row, below the entries, and below the entries with their texts. */
    @ParameterizedTest
    @ValueSource(ints = {10, 5_000, 50_000})
    void derivesMoreChangedRowsThanFitItsHeapShareInSeveralPasses(int maxSizeBytes) {
        Map<String, Integer> earlier = createLabels(0, 300, 2);
        Map<String, Integer> later = createLabels(100, 400, 3);
        ViewRewinder rewinder = new ViewRewinder(LABELS, COLUMNS, maxSizeBytes);

        Multiset<String> labels = HashMultiset.create();
        int passCount = 0;
        do {
            rewinder.addDeltas(List.of(encodeDelta(later)));
            rewinder.addDeltas(List.of(encodeDelta(Maps.transformValues(earlier, weight -> -weight))));
            addLabels(rewinder.rewindPage(encodePage(later)), labels);
            for (ReadPage page; (page = rewinder.pollRemovedRows()) != null; ) {
                addLabels(page, labels);
            }
            passCount++;
        } while (rewinder.startNextPass());

        assertThat(Maps.toMap(labels.elementSet(), labels::count)).isEqualTo(earlier);
        assertThat(passCount).isBetween(2, Math.min(1_000, 500_000 / maxSizeBytes));
    }

    private static Map<String, Integer> createLabels(int fromNumber, int toNumber, int weight) {
        return Maps.toMap(
                IntStream.range(fromNumber, toNumber)
                        .mapToObj("%200d"::formatted)
                        .toList(),
                _ -> weight);
    }

    private Batch createRows(Map<String, Integer> weightsByLabel) {
        Batch rows = new Batch(COLUMNS.size());
        weightsByLabel.forEach((label, weight) ->
                rows.appendRow(new long[] {7, pool.intern(label.getBytes(StandardCharsets.UTF_8))}, weight));
        return rows;
    }

    private ViewDelta encodeDelta(Map<String, Integer> weightsByLabel) {
        ByteWriter writer = new ByteWriter();
        new DeltaCodec().encode(createRows(weightsByLabel), pool, writer);
        return new ViewDelta(LABELS.relationId(), weightsByLabel.size(), 0, writer.toByteArray());
    }

    private ReadPage encodePage(Map<String, Integer> weightsByLabel) {
        return ReadPage.of(createRows(weightsByLabel), pool, ReadPage.END, List.of());
    }

    private void addLabels(ReadPage page, Multiset<String> labels) {
        Batch rows = new Batch(1);
        page.appendTo(rows, pool);
        for (int row = 0; row < rows.getRowCount(); row++) {
            labels.add(
                    new String(pool.getBytes(rows.getWord(0, row)), StandardCharsets.UTF_8), (int) rows.getWeight(row));
        }
    }
}
