package dev.lockstep.conformance.database;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.conformance.database.QueryResult.Succeeded;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.plan.catalog.CatalogView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks that a view's published deltas add up to the difference between two reads of the view. */
final class FeedChecker {
    private final Map<Integer, List<ViewDelta>> pendingDeltas = new HashMap<>();
    private final Map<Integer, Multiset<List<String>>> previousRows = new HashMap<>();

    private final Map<Integer, List<Column>> previousColumns = new HashMap<>();

    void recordStep(List<StepOutput> outputs) {
        for (StepOutput output : outputs) {
            output.deltas()
                    .forEach(delta -> pendingDeltas
                            .computeIfAbsent(delta.viewId(), _ -> new ArrayList<>())
                            .add(delta));
        }
    }

    /** Returns whether the deltas since the previous call for {@code view} lead to {@code contents}. */
    boolean matchesDeltas(CatalogView view, Succeeded contents) {
        Multiset<List<String>> rows = HashMultiset.create(contents.rows());
        Multiset<List<String>> previous = previousRows.put(view.id(), rows);
        List<ViewDelta> deltas = Objects.requireNonNullElse(pendingDeltas.remove(view.id()), List.of());
        List<Column> columns = previousColumns.put(view.id(), view.columns());
        // A replacement with other columns ends the feeds.
        if (previous == null || columns == null || !Column.haveSameWords(columns, view.columns())) {
            return true;
        }
        // previous + insertions = current + retractions
        Multiset<List<String>> current = HashMultiset.create(rows);
        ValuePool pool = new ValuePool();
        for (ViewDelta delta : deltas) {
            Batch batch = DeltaCodec.decode(delta.bytes(), pool);
            for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
                int weight = Math.toIntExact(batch.getWeight(rowIndex));
                (weight > 0 ? previous : current)
                        .add(LockstepDatabase.formatRow(batch, rowIndex, view.columns(), pool), Math.abs(weight));
            }
        }
        return previous.equals(current);
    }
}
