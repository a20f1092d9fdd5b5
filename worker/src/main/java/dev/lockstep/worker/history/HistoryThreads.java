package dev.lockstep.worker.history;

import dev.lockstep.transport.Environment;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.DeltaSplitter;
import dev.lockstep.worker.output.ViewSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The threads that encode and decode history, so that neither a full chunk nor a reconnection storm delays a step. */
public final class HistoryThreads {
    private final Environment environment;
    private final List<Executor> executors;
    private final Executor encoder;
    private int taskCount;

    public HistoryThreads(Environment environment, int threadCount) {
        // The temporary directory may be full by the time of the first use.
        CompressionLibrary.tryLoadLibrary();
        this.environment = environment;
        this.encoder = environment.createComputeExecutor("history-encoder");
        this.executors = IntStream.range(0, threadCount)
                .mapToObj(index -> environment.createComputeExecutor("history-" + index))
                .toList();
    }

    /** Runs {@code task} on a thread that no reader uses, and passes its result to {@code receiver} on the event loop. */
    <T> void runEncoder(Supplier<T> task, Consumer<T> receiver) {
        encoder.execute(() -> {
            T result = task.get();
            environment.getScheduler().execute(() -> receiver.accept(result));
        });
    }

    /** Returns, on the event loop, the selected rows of the decoder's page until they reach {@code maxBytes}. */
    CompletableFuture<HistoryPage> selectRows(Supplier<HistoryPage> decoder, ViewSelection selection, long maxBytes) {
        Executor executor = executors.get(Math.floorMod(taskCount++, executors.size()));
        return CompletableFuture.supplyAsync(() -> cutPage(decoder.get(), selection, maxBytes), executor)
                .whenCompleteAsync((_, _) -> {}, environment.getScheduler());
    }

    private static HistoryPage cutPage(HistoryPage page, ViewSelection selection, long maxBytes) {
        DeltaSplitter splitter = new DeltaSplitter(List.of(selection));
        List<CompletedTimestamp> selected = new ArrayList<>();
        long sizeBytes = 0;
        for (CompletedTimestamp completed : page.timestamps()) {
            if (!selected.isEmpty() && sizeBytes >= maxBytes) {
                return new HistoryPage(selected.getLast().timestamp(), selected);
            }
            selected.add(completed.withDeltas(
                    0, splitter.splitDeltas(completed.deltas()).getFirst()));
            sizeBytes += selected.getLast().getSizeBytes();
        }
        return new HistoryPage(page.throughTimestamp(), selected);
    }
}
