package dev.lockstep.worker.output;

import java.util.ArrayDeque;
import java.util.Queue;

/** Live output that waits on a gateway, within an {@link OutputBudget}. A full queue skips its oldest timestamp. Not thread-safe. */
public final class OutputQueue {
    private final Queue<CompletedTimestamp> outputs = new ArrayDeque<>();
    private final OutputBudget budget = new OutputBudget();
    private final int maxCount;

    public OutputQueue(int maxCount) {
        this.maxCount = maxCount;
    }

    public boolean isEmpty() {
        return outputs.isEmpty();
    }

    public void addOutput(CompletedTimestamp output) {
        if (outputs.size() == maxCount) {
            removeFirst();
        }
        outputs.add(budget.reserveOutput(output));
    }

    public CompletedTimestamp getFirst() {
        return outputs.element();
    }

    public CompletedTimestamp removeFirst() {
        budget.releaseOutput(outputs.element());
        return outputs.remove();
    }

    public void clear() {
        outputs.forEach(budget::releaseOutput);
        outputs.clear();
    }
}
