package dev.lockstep.gateway.pool;

import dev.lockstep.dataflow.output.MovingViews;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Merges the outputs of several pools into one for each timestamp that all of them have computed. It has all their deltas since the
 * previous such timestamp.
 *
 * <p>If an output is missing, or those that wait for a slower pool exceed a limit, the next merged one has no deltas and shows a gap.
 */
final class TimestampMerger {
    private static final long MAX_HELD_BYTES = Runtime.getRuntime().maxMemory() / 32;

    /** The outputs of one pool after the last merged timestamp. */
    private static final class PoolQueue {
        /** Those that another pool has skipped. */
        final List<CompletedTimestamp> skipped = new ArrayList<>();

        final Deque<CompletedTimestamp> undecided = new ArrayDeque<>();
        long sizeBytes;

        CompletedTimestamp getHead() {
            return undecided.element();
        }

        /** Removes the head and all earlier outputs. */
        List<CompletedTimestamp> takeThroughHead() {
            List<CompletedTimestamp> taken = new ArrayList<>(skipped);
            taken.add(undecided.remove());
            skipped.clear();
            sizeBytes -=
                    taken.stream().mapToLong(CompletedTimestamp::getSizeBytes).sum();
            return taken;
        }
    }

    private final List<PoolQueue> queues;
    private final Consumer<CompletedTimestamp> receiver;
    private final long maxHeldBytes;
    private long position;

    /** {@code position} is a timestamp of all pools, or 0. */
    TimestampMerger(int poolCount, long position, Consumer<CompletedTimestamp> receiver) {
        this(poolCount, position, MAX_HELD_BYTES, receiver);
    }

    TimestampMerger(int poolCount, long position, long maxHeldBytes, Consumer<CompletedTimestamp> receiver) {
        this.queues = Stream.generate(PoolQueue::new).limit(poolCount).toList();
        this.position = position;
        this.maxHeldBytes = maxHeldBytes;
        this.receiver = receiver;
    }

    /** Adds a pool's next output. */
    void addOutput(int poolIndex, CompletedTimestamp output) {
        PoolQueue own = queues.get(poolIndex);
        if (own.sizeBytes > maxHeldBytes) {
            discardDeltas(own);
        }
        own.undecided.add(output);
        own.sizeBytes += output.getSizeBytes();
        while (queues.stream().noneMatch(queue -> queue.undecided.isEmpty())) {
            PoolQueue earliest = Collections.min(
                    queues, Comparator.comparingLong(queue -> queue.getHead().timestamp()));
            if (queues.stream()
                    .allMatch(queue ->
                            queue.getHead().timestamp() == earliest.getHead().timestamp())) {
                mergeOutputs(queues.stream().map(PoolQueue::takeThroughHead).toList());
            } else {
                earliest.skipped.add(earliest.undecided.remove());
            }
        }
    }

    /** Keeps the newest timestamps themselves, so that a pool which trails by more than the limit still finds its own among them. */
    private void discardDeltas(PoolQueue queue) {
        List<CompletedTimestamp> outputs = List.copyOf(queue.undecided).reversed();
        queue.skipped.clear();
        queue.undecided.clear();
        queue.sizeBytes = 0;
        for (int index = 0; index < outputs.size() && queue.sizeBytes < maxHeldBytes / 2; index++) {
            queue.undecided.addFirst(markGap(outputs.get(index)));
            queue.sizeBytes += queue.getHead().getSizeBytes();
        }
    }

    /** Returns {@code output} without deltas, and with a previous timestamp that follows no other. */
    private static CompletedTimestamp markGap(CompletedTimestamp output) {
        return createOutput(output, -1, 0, List.of(), output.errors());
    }

    private void mergeOutputs(List<List<CompletedTimestamp>> outputsByPool) {
        List<CompletedTimestamp> outputs =
                outputsByPool.stream().flatMap(List::stream).toList();
        CompletedTimestamp last = outputs.getLast();
        List<ViewError> errors = ViewError.combine(outputsByPool.stream()
                .flatMap(poolOutputs -> mergeErrors(poolOutputs).stream())
                .toList());
        CompletedTimestamp merged = outputsByPool.stream().allMatch(this::isContiguous)
                ? createOutput(
                        last,
                        position,
                        outputs.stream()
                                .mapToLong(CompletedTimestamp::selectionVersion)
                                .min()
                                .orElseThrow(),
                        outputs.stream()
                                .flatMap(output -> output.deltas().stream())
                                .toList(),
                        errors)
                : createOutput(last, last.timestamp() - 1, 0, List.of(), errors);
        position = merged.timestamp();
        receiver.accept(merged);
    }

    private boolean isContiguous(List<CompletedTimestamp> outputs) {
        return IntStream.range(0, outputs.size())
                .allMatch(index -> outputs.get(index).previousTimestamp()
                        == (index == 0 ? position : outputs.get(index - 1).timestamp()));
    }

    /** A view loses its rows when it fails. If the last output no longer shows that, or that it reached back, the view's feeds must end. */
    private static List<ViewError> mergeErrors(List<CompletedTimestamp> outputs) {
        List<ViewError> lastErrors =
                MovingViews.removeForeignErrors(outputs.getLast().errors());
        Set<Integer> failedViewIds = ViewError.listFailures(lastErrors).keySet();
        Map<Integer, ViewError> hiddenFailures = new TreeMap<>();
        for (CompletedTimestamp output : outputs) {
            for (ViewError error : MovingViews.removeForeignErrors(output.errors())) {
                if (error.failure() != null
                        && (error.failure().isRetroactive() || !failedViewIds.contains(error.viewId()))) {
                    hiddenFailures.put(
                            error.viewId(),
                            new ViewError(
                                    error.viewId(),
                                    error.code(),
                                    1,
                                    error.failure().withRetroactive(true)));
                }
            }
        }
        return Stream.concat(hiddenFailures.values().stream(), lastErrors.stream())
                .toList();
    }

    private static CompletedTimestamp createOutput(
            CompletedTimestamp last,
            long previousTimestamp,
            long selectionVersion,
            List<ViewDelta> deltas,
            List<ViewError> errors) {
        return new CompletedTimestamp(
                last.timestamp(),
                previousTimestamp,
                last.activeCatalogVersion(),
                last.backfillProgress(),
                OutputChecksum.UNKNOWN,
                selectionVersion,
                deltas,
                errors);
    }
}
