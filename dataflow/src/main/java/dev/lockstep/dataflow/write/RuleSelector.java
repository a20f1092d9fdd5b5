package dev.lockstep.dataflow.write;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.table.RowSelector;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the rows of one scan for which a rule's predicate is true or fails. All batches must share a pool. */
final class RuleSelector implements AutoCloseable {
    private final long scanRowCount;
    private final Map<ChangeShape, RowSelector> selectors = new HashMap<>();

    RuleSelector(long scanRowCount) {
        this.scanRowCount = scanRowCount;
    }

    /** Adds the indexes of the rows that the rule of {@code shape} selects to {@code selection}. */
    void selectRows(ChangeShape shape, Batch rows, ValuePool pool, BitSet selection) {
        RowSelector selector = selectors.computeIfAbsent(
                shape, _ -> new RowSelector(shape.getRule().predicate(), scanRowCount, pool));
        selector.selectRows(rows);
        for (Batch selected : List.of(selector.getMatches(), selector.getErrors())) {
            for (int index = 0; index < selected.getRowCount(); index++) {
                selection.set((int) selected.getWeight(index));
            }
        }
    }

    @Override
    public void close() {
        selectors.values().forEach(RowSelector::close);
    }
}
